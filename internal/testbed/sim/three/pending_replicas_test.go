package three

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// leaveARequestInAHungLog goes on from startSlowMove until the primary has asked to count its learner.
// The function that it returns needs the managers stopped. It gives them working disks, which lack the request.
func leaveARequestInAHungLog(s *sim.Story) (forget func()) {
	// A primary asks only a log that has just committed something.
	for i := 0; s.Copied(s.A) < 8*sim.MiB; i++ {
		if i%50 == 0 {
			s.CopyRate("1MiB")
		}
		time.Sleep(2 * time.Millisecond)
	}
	revert := copyDisks(s, s.Named("m")...)
	s.HangLog(true)
	time.Sleep(5 * time.Second)
	return func() {
		s.HangLog(false)
		revert()
	}
}

func removeWithConsent(s *sim.Story, server string) {
	_, err := s.Admin().Remove(s.Context(), server)
	if err == nil || !strings.Contains(err.Error(), "the only copy of later writes") {
		s.Fatalf("a removal without consent gave %v", err)
	}
	s.ExpectOneWayOut(server)
	_, err = s.Admin().ForceRemove(s.Context(), server)
	s.Must(err)
}

func TestAPowerCutThatKillsANomineeNeedsOneCommand(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(s *sim.Story, target string){
		"it returns":          func(s *sim.Story, target string) { s.Must(s.Start(target)) },
		"it is given up":      (*sim.Story).DiskLost,
		"it is removed":       removeWithConsent,
		"an operator accepts": func(s *sim.Story, _ string) { s.AcceptLoss(s.A) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				target := startSlowMove(s, drain)
				s.PowerCut(target, leaveARequestInAHungLog(s))
				time.Sleep(time.Minute)
				s.ExpectOneWayOut(target)
				release(s, target)
				time.Sleep(10 * time.Second)
				s.ExpectIn("v", map[int64]byte{0: '1'})
				awaitCopies(s, 2, s.B)
			})
		})
	}
}

func TestAPowerCutThatKillsAHalfFilledTargetNeedsNobody(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		s.PowerCut(startSlowMove(s, drain), func() {})
		s.ExpectIn("v", map[int64]byte{0: '1'})
		awaitCopies(s, 2, s.B)
	})
}

func startSlowRejoin(s *sim.Story) {
	s.Must(s.Stop(s.B, true))
	startSlowMove(s, func(s *sim.Story) { s.Must(s.Start(s.B)) })
}

func TestANomineeThatDiedEarlierHoldsUpNothingAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, die := range map[string]func(s *sim.Story){
		"after it was counted": func(s *sim.Story) {
			s.Whole()
			s.Must(s.Stop(s.B, true))
		},
		"during the request": func(s *sim.Story) {
			leaveARequestInAHungLog(s)
			s.Must(s.Stop(s.B, true))
			s.HangLog(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
				startSlowRejoin(s)
				die(s)
				time.Sleep(30 * time.Second)
				s.PowerCut(s.B, func() {})
				s.ExpectIn("v", map[int64]byte{0: '1'})
			})
		})
	}
}

// The operator's word is from before the server came back, and the managers have forgotten that too.
func TestManagersThatForgetTheRejoinOfADiskDeclaredLostWaitForIt(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		startSlowRejoin(s)
		s.DiskLost(s.B)
		time.Sleep(time.Second)
		revert := copyDisks(s, s.Named("m")...)
		awaitCounted(s, s.B)
		s.Must(s.Stop(s.A, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.PowerCut(s.B, revert)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.ExpectOneWayOut(s.B)
		s.DiskLost(s.B)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}

// The secondary has the pending replica listed too, so it waits even once it is the only current copy.
func TestASecondaryThatComesToLeadWaitsForTheNominee(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], sim.OneUnit, func(s *sim.Story) {
		target := startSlowMove(s, raise)
		revert := copyDisks(s, s.Named("m")...)
		leaveTargetAlone(s, target)
		s.PowerCut(target, revert)
		s.Must(s.Stop(s.A, true))
		time.Sleep(15 * time.Second)
		s.DiskLost(s.A)
		time.Sleep(15 * time.Second)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.ExpectOneWayOut(target)
	})
}

// Once the move is paused or called off, no record says that it may have ended. Only the old copies know that.
func TestARestoreWithoutAnAwaitedNomineeServesNothing(t *testing.T) {
	t.Parallel()
	for name, copies := range map[string]int{"paused": 3, "called off": 2} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[1], sim.OneUnit, func(s *sim.Story) {
				target := startSlowMove(s, raise)
				revert := copyDisks(s, s.Named("m")...)
				leaveTargetAlone(s, target)
				s.PowerCut(target, revert)
				s.Must(s.SetCopies(s.Context(), "v", copies))
				s.Await("the move's halt", func() bool { u := s.Record(); return u.Target == 0 || copies == 3 && u.Paused })
				time.Sleep(time.Second)
				s.CrashAndRestore(s.BackUpManagers(), target)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				s.AcceptLoss(s.A)
				s.ExpectIn("v", map[int64]byte{0: '1'})
			})
		})
	}
}
