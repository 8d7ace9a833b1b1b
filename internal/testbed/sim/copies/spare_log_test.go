package copies

import (
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// moveAloneAfterADismissal has an only copy move within its rack. The former deputy has logged '2', and is left dead.
func moveAloneAfterADismissal(s *sim.Story, beforeLogging func()) (deputy string) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	beforeLogging()
	s.Must(s.Kill(s.B))
	s.Write(c, '2')
	deputy = s.Deputy()
	s.Must(s.Kill(deputy))
	s.Write(c, '3')
	c.Disconnect(s.Context())
	_, err := s.Admin().Drain(s.Context(), s.A, true)
	s.Must(err)
	s.Await("the move", func() bool { return !slices.Contains(s.Unit().Copies, s.A) })
	return deputy
}

// moveAloneBesideAClosedLog has an only copy move within its rack after its deputy's dismissal, and then loses the new copy.
// The former deputy keeps its log. Its two functions run before the deputy's term, and just after the move.
func moveAloneBesideAClosedLog(s *sim.Story, beforeLogging, moved func()) {
	deputy := moveAloneAfterADismissal(s, beforeLogging)
	moved()
	s.ChangeDisk(s.Unit().Copies[0], nil)
	s.Must(s.Start(deputy))
	time.Sleep(10 * time.Second)
	if len(s.Record().Closed) == 0 {
		s.Fatal("the unit has no closed log")
	}
}

var twoRacks = sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}

func TestASpareIsAcceptedBesideAClosedLogThatItWroteItself(t *testing.T) {
	sim.TellOn(t, twoRacks, sim.OneUnit, func(s *sim.Story) {
		moveAloneBesideAClosedLog(s, func() {}, func() {})
		s.AcceptLoss(s.A)
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}

func TestASpareOnAnOldDiskIsNotAcceptedBesideAClosedLog(t *testing.T) {
	sim.TellOn(t, twoRacks, sim.OneUnit, func(s *sim.Story) {
		var revert func()
		moveAloneBesideAClosedLog(s, func() { revert = s.Snapshot(s.A) }, func() { revert() })
		_, err := s.Admin().Stuck(s.Context(), s.A)
		s.ExpectRefusal(err, "can still take the latest writes")
	})
}

func TestAnEmptySpareIsNotOfferedOverAWholeCopy(t *testing.T) {
	sim.TellOn(t, twoRacks, sim.OneUnit, func(s *sim.Story) {
		deputy := moveAloneAfterADismissal(s, func() {})
		s.ChangeDisk(s.Unit().Copies[0], nil)
		s.ChangeDisk(s.A, nil)
		s.Must(errors.Join(s.Start(deputy), s.Start(s.B)))
		time.Sleep(sim.Recovery)
		acceptOfferedCopy(s, s.B)
	})
}

// acceptOfferedCopy requires that status offers a server's copy, and that this has the logged write.
func acceptOfferedCopy(s *sim.Story, server string) {
	s.Helper()
	if waits := s.Status().Waits; len(waits) != 1 || waits[0].Command != "causeway node accept-loss "+server {
		s.Fatalf("the waits are %+v", waits)
	}
	s.AcceptLoss(server)
	s.ExpectIn("v", map[int64]byte{0: '2'})
}

// b's disk is from before the log, so b salvages that. A spare that was reverted has only the log's first write.
func TestASpareIsOfferedOverACopyThatHasSalvagedOnlyIfItHasAllOfTheLog(t *testing.T) {
	t.Parallel()
	for name, isReverted := range map[string]bool{"a reverted spare": true, "a sound spare": false} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, twoRacks, sim.OneUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '0')
				putBack := s.OutdateLater(s.B, func() { s.Write(c, '1') })
				s.Must(s.Kill(s.B))
				putBack()
				s.Write(c, 'x')
				revert, deputy := s.Snapshot(s.A), s.Deputy()
				s.Write(c, '2')
				s.Must(s.Kill(deputy))
				s.Must(c.Write(sim.BlockOf('3'), 4096))
				c.Disconnect(s.Context())
				_, err := s.Admin().Drain(s.Context(), s.A, true)
				s.Must(err)
				s.Await("the move", func() bool { return !slices.Contains(s.Unit().Copies, s.A) })
				best := s.A
				if isReverted {
					revert()
					best = s.B
				}
				s.ChangeDisk(s.Unit().Copies[0], nil)
				s.Must(errors.Join(s.Start(deputy), s.Start(s.B)))
				time.Sleep(sim.Recovery)
				acceptOfferedCopy(s, best)
			})
		})
	}
}

func TestASpareOnAnOldDiskIsNotOfferedOverACopyThatHasTakenTheLog(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *sim.Story, successor string){
		"the new copy is empty": func(s *sim.Story, successor string) { s.ChangeDisk(successor, nil) },
		"it is dead":            func(s *sim.Story, successor string) { s.Must(s.Kill(successor)) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, twoRacks, sim.OneUnit, func(s *sim.Story) {
				var revert func()
				deputy := moveAloneAfterADismissal(s, func() { revert = s.Snapshot(s.A) })
				revert()
				lose(s, s.Unit().Copies[0])
				s.Must(errors.Join(s.Start(deputy), s.Start(s.B)))
				time.Sleep(sim.Recovery)
				acceptOfferedCopy(s, s.B)
			})
		})
	}
}

// The unit has changed again by the time that its former deputy reports, and that server is told nothing of that.
func TestTheLogOfAnEmptiedDeputyIsUnlistedThoughItsUnitHasChangedSince(t *testing.T) {
	sim.TellOn(t, twoRacks, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		c.Disconnect(s.Context())
		deputy := s.Deputy()
		time.Sleep(5 * time.Second)                                                // the verdict on b is news for every server
		_, err := s.Admin().DrainServers(s.Context(), []string{deputy, s.A}, true) // so that the move stays in its rack
		s.Must(err)
		s.Await("the move's pause", func() bool { return s.Unit().Paused })
		s.Must(errors.Join(s.Kill(deputy), s.Wipe(deputy), s.Start(deputy)))
		for end := time.Now().Add(sim.Recovery); slices.Contains(s.Unit().Copies, s.A) && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
		s.ChangeDisk(s.Unit().Copies[0], nil)
		if closed := s.Record().Closed; len(closed) > 0 {
			s.Errorf("the unit still lists %+v", closed)
		}
	})
}
