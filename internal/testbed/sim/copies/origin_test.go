package copies

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Once the other two have quarantined their empty copies, the absent server is the only place for a second copy.
func TestCopyFromBeforeAnAcceptedLossIsNotOverwritten(t *testing.T) {
	t.Parallel()
	for how, away := range map[string]func(s *sim.Story, on bool){
		"cut off": func(s *sim.Story, on bool) { s.Isolate(on, s.A) },
		"stopped": func(s *sim.Story, on bool) {
			if s.Must(s.Kill(s.A)); !on {
				s.Must(s.Start(s.A))
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
				successors := s.ReplaceAway(func() { away(s, true) })
				s.Must(s.Kill(successors[1]))
				s.ChangeDisk(successors[0], nil)
				s.ChangeDisk(successors[1], nil)
				s.AcceptLoss(s.Unit().Copies[0])
				time.Sleep(11 * time.Minute) // the cooldown
				away(s, false)
				time.Sleep(time.Minute)
				s.ExpectQuarantinedOn(s.A, '1')
			})
		})
	}
}

func TestMendedDiskIsSetAsideAtItsSecondStart(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Kill(s.B))
		s.Must(s.Wipe(s.B))
		repaired := s.ChangeDisk(s.A, nil)
		s.Restart(s.B)
		others := s.Besides("s", s.A, s.B)
		for _, name := range others {
			s.Must(s.Kill(name))
		}
		s.AcceptLoss(s.A)
		repaired = s.ChangeDisk(s.A, s.ChangeDisk(s.A, repaired)) // while it has the only current copy
		s.Restart(others...)
		s.Whole()
		s.ChangeDisk(s.A, repaired)
		s.ExpectQuarantinedOn(s.A, '1')
	})
}

func TestReplacedCopyStaysWhileItsSuccessorsAreDown(t *testing.T) {
	t.Parallel()
	for outcome, lost := range map[string]bool{"they return": false, "they are lost": true} {
		t.Run(outcome, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				successors := s.ReplaceAway(func() { s.Must(s.Kill(s.A)) })
				for _, name := range successors {
					s.Must(s.Kill(name))
				}
				s.Restart(s.A)
				time.Sleep(time.Minute)
				if !s.HasData(s.A) {
					s.Fatal("the only copy in reach was deleted")
				}
				if lost {
					s.GiveUpDisk(successors[0])
					s.GiveUpDisk(successors[1])
					time.Sleep(10 * time.Second)
					s.AcceptLoss(s.A)
					s.ExpectIn("v", map[int64]byte{0: '1'})
					return
				}
				s.Restart(successors...)
				time.Sleep(time.Minute)
				if s.HasData(s.A) || len(s.Unit().Aside) > 0 {
					s.Errorf("the copy was kept, and the unit is %+v", s.Unit())
				}
			})
		})
	}
}

func TestUnitStopsWhenARemovedServerTurnsUpAhead(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.GoOnWithAnOldDisk(s.B, s.A)
		s.AwaitRebuild(s.A)
		_, err := s.Admin().Remove(s.Context(), s.A)
		s.Must(err)
		s.Restart(s.A)
		s.ExpectStoppedFor(s.A)
	})
}

// The partner was running and trusted when it went on alone, so whatever else the server has was never acknowledged.
func TestDiskThatWasStaleBeforeItWasDeclaredLostStopsNothing(t *testing.T) {
	tellOfAnUnsentWrite(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CutBetween(true, []string{s.A}, s.Besides("", s.A, "g1"))
		outcome := s.Begin(c, nbdclient.Request{Command: proto.CmdWrite, Data: sim.BlockOf('2')})
		time.Sleep(10 * time.Millisecond)
		s.Must(s.Kill(s.A))
		s.CutBetween(false, []string{s.A}, s.Besides("", s.A, "g1"))
		s.Must(outcome())
		s.GiveUpDisk(s.A)
		s.AwaitRebuild(s.A)
		s.ChangeDisk(s.A, s.ChangeDisk(s.A, nil))
		if waits := s.Status().Waits; len(waits) > 0 {
			s.Errorf("the waits are %+v", waits)
		}
		s.Expect(c, '2')
	})
}
