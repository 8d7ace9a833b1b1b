package copies

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The managers miss the last write, and every other node loses power. The deputy stays away, is given up, and then turns up.
func TestADeputyThatWasGivenUpShowsItsLogWhenItReturns(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ reverted, restarts bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			sim.TellOn(t, sim.FourRacks, admin.NewVolume{Size: 16 << 20, UnitSize: 16 << 20, Shared: true}, func(s *sim.Story) {
				client := s.Connect("w1", "g1")
				s.Write(client, '0')
				s.Must(s.Stop(s.B, true))
				s.Write(client, '1')
				time.Sleep(3 * time.Second)
				deputy, revert := s.Deputy(), s.CopyDisks(s.A)
				s.EachManager(s.Kill)
				s.Write(client, '2')
				s.Isolate(true, deputy)
				others := slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return name == deputy })
				for _, name := range others {
					_ = s.Stop(name, true) // some are stopped already
				}
				if c.reverted {
					revert()
				}
				for _, name := range others {
					s.Must(s.Start(name))
				}
				time.Sleep(5 * time.Second)
				s.GiveUpDisk(deputy)
				time.Sleep(20 * time.Second)
				if c.restarts {
					s.Must(s.Stop(deputy, true))
				}
				s.Isolate(false, deputy)
				if c.restarts {
					s.Must(s.Start(deputy))
				}
				time.Sleep(20 * time.Second)

				want := byte('2')
				if c.reverted {
					s.ExpectAt(s.Connect("w2", "g2"), map[int64]byte{0: sim.Failing})
					if want = '1'; len(s.DeputyFiles(deputy)) == 0 {
						s.Fatal("the only record of an acknowledged write is deleted")
					}
					s.AcceptLoss(s.Unit().Copies[0])
					time.Sleep(20 * time.Second)
				}
				s.ExpectAt(s.Connect("w3", "g2"), map[int64]byte{0: want})
				if files := s.DeputyFiles(deputy); len(files) > 0 {
					s.Errorf("%v are left", files)
				}
			})
		})
	}
}
