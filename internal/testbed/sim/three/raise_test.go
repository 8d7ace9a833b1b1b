package three

import (
	"testing"
	"time"

	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestRestoresInTheMiddleOfARaiseLoseNothing(t *testing.T) {
	sim.TellOn(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		want := map[int64]byte{}
		for chunk := range int64(8) {
			want[chunk*sim.MiB] = 'a'
		}
		c := s.Connect("w1", "g1")
		s.Fill(c, 8, 'a')
		c.Disconnect(s.Context())
		s.CopyRate("64KiB")
		ofTwo := s.BackUpManagers()
		s.Must(s.SetCopies(s.Context(), "v", 3))
		for round := range 4 {
			// A restore lists a half-filled target as a stale copy.
			s.Await("the third copy's start", func() bool { u := s.Unit(); return u.MovingTo != "" || len(u.Copies) == 3 })
			backup := s.BackUpManagers()
			if round%2 == 1 {
				backup = ofTwo
			}
			want[0] = '1' + byte(round)
			s.WriteTo("v", map[int64]byte{0: want[0]})
			if u := s.Unit(); u.Current == 3 {
				s.Fatalf("the raise was over too soon: %+v", u)
			}
			s.CrashAndRestore(backup)
			s.ExpectIn("v", want)
		}
		s.CopyRate("8MiB")
		awaitCopies(s, 3)
		s.Whole()
		s.ExpectIn("v", want)
	})
}

// startSlowMove fills the unit with '1', and returns in the middle of a move that takes some seconds.
func startSlowMove(s *sim.Story, start func(s *sim.Story)) (target string) {
	c := s.Connect("w1", "g1")
	s.Fill(c, 8, '1')
	c.Disconnect(s.Context())
	s.CopyRate("1MiB")
	start(s)
	time.Sleep(5 * time.Second)
	return s.Unit().MovingTo
}

// awaitCounted returns once any manager counts a server's copy, and before any server can have saved that.
// A sync takes at least half of SyncTime. A request to the managers can take longer, so this looks into their state.
func awaitCounted(s *sim.Story, server string) {
	for counted := false; !counted; {
		time.Sleep(sim.SyncTime / 4)
		s.View(func(state *placement.State) {
			counted = state.UnitsOf(state.VolumeNamed("v").ID)[0].Current(state.Named(server).ID)
		})
	}
}

// leaveTargetAlone stops the first two copies as soon as the log counts a move's target, and has that one take '2'.
func leaveTargetAlone(s *sim.Story, target string) {
	awaitCounted(s, target)
	s.Must(s.Stop(s.A, true))
	s.Must(s.Stop(s.B, true))
	s.WriteTo("v", map[int64]byte{0: '2'})
}

func raise(s *sim.Story) { s.Must(s.SetCopies(s.Context(), "v", 3)) }

func drain(s *sim.Story) {
	_, err := s.Admin().Drain(s.Context(), s.B, true)
	s.Must(err)
}

func TestARestoreWithoutACopyThatWasJustAddedServesNothing(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		target := startSlowMove(s, raise)
		leaveTargetAlone(s, target)
		s.CrashAndRestore(backup, target)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
	})
}

var moves = map[string]func(*sim.Story){"to a third copy": raise, "of one of two copies": drain}

// No disk in reach has saved the end of the move, and no other server could: see journal/bugs/restore/managers-forgot-the-end-of-a-move.md.
func TestManagersThatForgetTheEndOfAMoveLoseNoWrite(t *testing.T) {
	t.Parallel()
	for name, start := range moves {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[1], sim.OneUnit, func(s *sim.Story) {
				target := startSlowMove(s, start)
				revert := copyDisks(s, s.Named("m")...)
				leaveTargetAlone(s, target)
				s.PowerCut(target, revert)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				s.ExpectOneWayOut(target)
				restoreWith(s, target)
				s.ExpectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}

// The primary has run throughout, and has not asked to end the move.
func TestAMoveHoldsUpNoClientWhenOnlyItsTargetAndTheManagersLosePower(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		target := startSlowMove(s, drain)
		c := s.Connect("w1", "g1")
		s.Write(c, '2')
		s.EachManager(s.Kill)
		s.Must(s.Stop(target, true))
		s.EachManager(s.Start)
		for range 100 {
			s.Within(100*time.Millisecond, "a write", func() { s.Write(c, '3') })
			time.Sleep(100 * time.Millisecond)
		}
		var marked bool
		s.View(func(state *placement.State) { marked = state.Named(target).MayBeAhead })
		if waits := s.Status().Waits; !marked || len(waits) > 0 {
			s.Errorf("the target's mark is %v, the record %+v, and the waits %+v", marked, s.Record(), waits)
		}
	})
}

// The same as the end of a move, for a stale copy's return.
func TestManagersThatForgetARejoinLoseNoWrite(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		s.Must(s.Stop(s.B, true))
		startSlowMove(s, func(s *sim.Story) { s.Must(s.Start(s.B)) })
		revert := copyDisks(s, s.Named("m")...)
		awaitCounted(s, s.B)
		s.Must(s.Stop(s.A, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.PowerCut(s.B, revert)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.ExpectOneWayOut(s.B)
		restoreWith(s, s.B)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

// The oldest copy is accepted, and written to. The operator then goes to each of the others, and back.
func TestUseAsideGoesBetweenThreeAges(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies() // no copy is accepted while another could take a log
		copies := leaveThreeAges(s)
		s.Must(s.Start(copies[0]))
		time.Sleep(15 * time.Second)
		s.AcceptLoss(copies[0])
		s.ReadmitW1()
		s.WriteTo("v", map[int64]byte{0: '4'})
		s.Must(s.Start(copies[1]))
		s.Must(s.Start(copies[2]))
		for _, next := range []struct {
			server string
			has    byte
		}{{copies[2], '3'}, {copies[1], '2'}, {copies[0], '4'}, {copies[2], '3'}} {
			time.Sleep(30 * time.Second)
			s.Must(s.UseAside(next.server))
			s.ExpectIn("v", map[int64]byte{0: next.has})
			s.Must(s.CompareCopies())
		}
	})
}

// The primary has run throughout, but has asked to end the move, and cannot know what a lost end of the log made of that.
func TestAPrimaryThatHasAskedToEndAMoveWaitsForAnUnheardTarget(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		target := startSlowMove(s, drain)
		forget := leaveARequestInAHungLog(s)
		s.EachManager(func(name string) error { return s.Stop(name, true) })
		s.Must(s.Stop(target, true))
		forget()
		s.EachManager(s.Start)
		time.Sleep(15 * time.Second)
		if u := s.Record(); s.Unit().Copies[0] != s.A {
			s.Fatalf("the record is %+v", u)
		}
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.ExpectOneWayOut(target)
		s.Must(s.Start(target))
		awaitCopies(s, 2, s.B)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}
