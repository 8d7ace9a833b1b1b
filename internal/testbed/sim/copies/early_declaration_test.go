package copies

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// After a power cut B's disk lacks the last write, and A, which has it, has just reported when its disk is declared lost.
func TestADeclarationKeepsTheCopiesOfAServerThatHasJustReported(t *testing.T) {
	t.Parallel()
	for name, laterStarts := range map[string]int{"it stays away": 0, "it keeps restarting": 5} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(3 * time.Second)
				revert, err := s.CopyDisk(s.B)
				s.Must(err)
				s.Write(c, '2')
				s.PowerCut(s.B, func() { s.Must(revert()) })
				s.Must(s.Kill(s.A))
				s.GiveUpDisk(s.A)
				s.Must(s.Start(s.B))
				for range laterStarts {
					time.Sleep(2 * time.Second)
					s.Must(s.Start(s.A))
					time.Sleep(300 * time.Millisecond)
					s.Must(s.Kill(s.A))
				}
				time.Sleep(time.Minute)

				s.Must(s.Start(s.A))
				time.Sleep(time.Minute)
				s.Release(true)
				s.ExpectStoppedFor(s.A)
				s.ExpectQuarantinedOn(s.A, '2')
			})
		})
	}
}

func TestARunningServerWhoseDiskIsDeclaredLostCanBeRemoved(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.DiskLost(s.A)
		s.Write(c, '2')
		s.AwaitRebuild(s.A)
		copies, err := s.Admin().Aside(s.Context(), s.A)
		s.Must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.A, copies)
		s.Must(err)
		_, err = s.Admin().Remove(s.Context(), s.A)
		s.Must(err)
		s.Expect(c, '2')
	})
}

// The copy that is set aside may have writes that were under way, and that its partner never took.
func TestDeclaringABusyServersDiskLostStopsNoUnit(t *testing.T) {
	t.Parallel()
	for name, place := range map[string]int{"primary": 0, "secondary": 1} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 48 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				until := time.Now().Add(40 * time.Millisecond)
				flooded := make(chan []error)
				go func() {
					_, errs := sim.Flood(48, func(unit int) (err error) {
						for err == nil && time.Now().Before(until) {
							err = c.Write(sim.BlockOf('2'), int64(unit)*sim.MiB)
						}
						return err
					})
					flooded <- errs
				}()
				time.Sleep(20 * time.Millisecond)
				s.DiskLost(s.Unit().Copies[place])
				for _, err := range <-flooded {
					s.Must(err)
				}
				s.Whole()
				s.Fill(c, 48, '3')
			})
		})
	}
}
