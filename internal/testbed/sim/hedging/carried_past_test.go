package hedging

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// forgetAWitnessedWrite writes '2' over '1', and reverts all the current copies, the primary first, to before that.
// The managers have that write's counts and floor. It returns a client of g2 that has written, and g1 is stopped.
func forgetAWitnessedWrite(s *sim.Story, copies []string) (other *nbdclient.Client) {
	managers := s.Named("m")
	idle := s.Besides("", append([]string{"g1"}, managers...)...)
	editor, other := s.Connect("w1", "g1"), s.Connect("w2", "g2")
	s.Must(other.Write(sim.BlockOf('x'), 1<<20))
	s.Write(editor, '1')
	time.Sleep(3 * time.Second)

	var forks []*link.Node
	for _, name := range copies {
		fork, revert := s.SnapshotMemory(name, idle...)
		forks = append(forks, fork)
		defer revert()
	}
	var floor wire.Floor
	forks[0].Handle(wire.KindIO, func(r *link.Request) {
		reply := sim.AcknowledgeWrite(r.Header)
		head := wire.ParseReceipt(reply).Head
		floor = wire.Floor{Unit: s.Record().ID, Epoch: head.Epoch, Seq: head.Seq}
		r.Reply(wire.OK, reply, buf.Buf{})
	})
	s.Write(editor, '2')
	for _, manager := range managers {
		question := wire.Remember{Floors: []wire.Floor{floor}}
		_, err := link.Ask[wire.Remember, wire.Remembered](s.Context(), forks[0].Peer(manager, link.Main), wire.KindRemember, question)
		s.Must(err)
	}
	for _, fork := range forks[1:] {
		sim.BeSeenBy(fork, managers...)
	}
	s.Must(s.Stop("g1", true))
	return other
}

// eachNumberOfCopies gives a script the current copies of a shared unit.
func eachNumberOfCopies(t *testing.T, script func(s *sim.Story, copies []string)) {
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) { script(s, s.CurrentCopies(s.Connect("w4", "g1"), alone)) })
	t.Run("three copies", func(t *testing.T) {
		sim.TellOfThree(t, sim.Shapes[0], sharedUnit, func(s *sim.Story) { script(s, s.Unit().Copies) })
	})
}

// A write reaches every disk before any process is found out, and takes the forgotten write's head.
func TestAWriteCarriesNoRevertedCopyPastItsFloor(t *testing.T) {
	t.Parallel()
	eachNumberOfCopies(t, func(s *sim.Story, copies []string) {
		other := forgetAWitnessedWrite(s, copies)
		outcome := s.BeginWrite(other, 1<<20, 4096, 'y')
		time.Sleep(time.Second)
		s.Must(s.Start("g1"))
		time.Sleep(10 * time.Second)
		got := make([]byte, 4096)
		if !s.GaveEIO(other.Read(got, 0)) {
			s.Fatalf("the read gave %q", got[0])
		}
		if !s.GaveEIO(outcome()) {
			s.Errorf("the write was acknowledged")
		}
		s.AcceptLoss(s.Unit().Copies[0])
		s.Expect(s.Connect("w5", "g1"), '1')
	})
}

// carryPast has the reverted copies take some writes in turn, while nobody who remembers is in reach.
func carryPast(s *sim.Story, writes int) (other *nbdclient.Client) {
	copies := []string{s.A, s.B}
	other = forgetAWitnessedWrite(s, copies)
	s.CutBetween(true, []string{s.A, s.B, "g2"}, s.Besides("", s.A, s.B, "g2"))
	for range writes {
		s.Must(other.Write(sim.BlockOf('y'), 1<<20))
	}
	return other
}

// The disks no longer have the salt of the write that took the forgotten one's head.
func TestRevertedCopiesThatAreFoundOutLateGiveUpTheirHeads(t *testing.T) {
	atEachLevel(t, func(s *sim.Story) {
		other := carryPast(s, 5)
		s.CutBetween(false, s.Besides(""), s.Besides(""))
		s.Must(s.Start("g1"))
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(other)
	})
}

// readAfterAKill kills the reverted copies after some writes, and reads the block of the forgotten one.
func readAfterAKill(s *sim.Story, writes int) byte {
	other := carryPast(s, writes)
	s.Restart(s.A, s.B)
	s.CutBetween(false, s.Besides(""), s.Besides(""))
	s.Must(s.Start("g1"))
	time.Sleep(10 * time.Second)
	return s.ByteAt(other, 0)
}

func TestRevertedCopiesTakeSeveralWritesAndAreKilledBeforeTheyAreFoundOut(t *testing.T) {
	t.Parallel()
	for _, writes := range []int{5, 600} {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			atEachLevel(t, func(s *sim.Story) {
				if got := readAfterAKill(s, writes); got != sim.Failing {
					s.Errorf("the read gave %q", got)
				}
			})
		})
	}
}

func TestRevertedCopiesTakeThousandsOfWritesAndAreKilledBeforeTheyAreFoundOut(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		known.Bug(s, known.Always, readAfterAKill(s, 2200) == '1', "the writes hide that both copies were reverted")
	})
}

// The servers end before any manager has answered them, so only the salt of their last write shows the revert.
func TestRevertedCopiesTakeAWriteAndAreKilledBeforeTheyAreFoundOut(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		copies := []string{s.A, s.B}
		other := forgetAWitnessedWrite(s, copies)
		s.CutBetween(true, copies, s.Besides("", s.A, s.B, "g2"))
		s.CutBetween(true, []string{"g2"}, s.Besides("", s.A, s.B, "g2"))
		s.BeginWrite(other, 1<<20, 4096, 'y')
		time.Sleep(sim.WithoutRounds + 20*time.Millisecond)
		s.Restart(copies...)
		s.CutBetween(false, s.Besides(""), s.Besides(""))
		s.Must(s.Start("g1"))
		time.Sleep(10 * time.Second)
		if got := s.ByteAt(other, 0); got != sim.Failing {
			s.Errorf("the read gave %q", got)
		}
	})
}

// No write is forgotten, and none follows before the processes are found out.
func TestIdleCopiesThatAreRevertedKeepTheirHeads(t *testing.T) {
	t.Parallel()
	eachNumberOfCopies(t, func(s *sim.Story, copies []string) {
		s.Write(s.Connect("w1", "g1"), '1')
		time.Sleep(time.Second)
		var reverts []func()
		for _, name := range copies {
			fork, revert := s.SnapshotMemory(name)
			sim.BeSeenBy(fork, s.Named("m")...)
			reverts = append(reverts, revert)
		}
		reverted := s.LinksOf(copies[0])
		for _, revert := range reverts {
			revert()
		}
		<-reverted.Reverted()
		time.Sleep(10 * time.Second)
		s.Expect(s.Connect("w2", "g2"), '1')
	})
}

// Writes reach the reverted primary alone. The secondary cannot take over, so the two compare their heads after a restart.
func TestARevertedPrimaryDoesNotOutbidItsSecondary(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]int{"an equal head": 1, "a higher head": 3} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sharedUnit, func(s *sim.Story) {
				witnesses := s.Besides("", s.A, "g2")
				viewer := forgetAWrite(s, witnesses)
				s.CutBetween(true, []string{s.A}, witnesses)
				s.CutBetween(true, []string{s.B}, s.Besides("", s.A, s.B)) // so that it cannot ask to take over
				s.CutBetween(true, []string{"g2"}, s.Besides("", s.A, "g2"))
				reverted := s.LinksOf(s.A)
				for range writes {
					s.BeginWrite(viewer, 1<<20, 4096, 'y')
				}
				time.Sleep(200 * time.Millisecond)
				s.Must(s.Stop("g2", true))
				s.Must(s.Stop("g1", true))
				s.Must(s.Stop(s.B, true))
				s.CutBetween(false, s.Besides(""), s.Besides(""))
				<-reverted.Reverted()
				s.EachManager(func(name string) error { return s.Pause(name, true) })
				time.Sleep(5 * time.Second)
				for _, name := range []string{s.B, "g1", "g2"} {
					s.Must(s.Start(name))
				}
				s.EachManager(func(name string) error { return s.Pause(name, false) })
				time.Sleep(20 * time.Second)
				s.Expect(s.Connect("w3", "g2"), '2')
			})
		})
	}
}

// The managers hear the reverted primary, whose receipts replace the one that would have found it out. It never hears their answers.
func TestARevertedPrimaryReplacesTheManagersReceiptAndIsKilledBeforeItWeighsThat(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		other, side := forgetAWriteOnBoth(s), []string{s.A, s.B, "g2"}
		for _, from := range s.Besides("", side...) {
			for _, to := range side {
				s.Net.Cut(from, to)
			}
		}
		for i := range int64(2) {
			s.BeginWrite(other, 1<<20+i<<12, 4096, 'y')
		}
		time.Sleep(100 * time.Millisecond)
		s.Restart(s.A, s.B)
		s.Net.HealAll()
		s.Must(s.Start("g1"))
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, s.ByteAt(other, 0) == '1', "the primary's own receipts hide that both copies were reverted")
	})
}

// No node has counted the forgotten history's messages, so only the salt of its write could show the revert.
func TestRevertedCopiesTakeMoreWritesThanTheyKeepSaltsOf(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		other := forgetAWriteOnBoth(s)
		s.Isolate(true, s.A, s.B, "g2")
		for range 600 {
			s.Must(other.Write(sim.BlockOf('y'), 1<<20))
		}
		s.Isolate(false, s.A, s.B, "g2")
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, s.ByteAt(other, 0) == '1', "the writes hide that both copies were reverted")
	})
}
