package owners

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func newVolumeFor(s *sim.Story, name string, workstations ...string) (clients []*nbdclient.Client) {
	s.Helper()
	_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: name, Size: 1 << 20})
	s.Must(err)
	for _, workstation := range workstations {
		c, err := s.OpenExport(s.Dial(workstation, "g1"), name)
		s.Must(err)
		clients = append(clients, c)
	}
	return clients
}

// First writes that come together share a call to the leader. Each must get its own answer.
func TestOfRivalsThatWriteTogetherOneWinsEachVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		rivals := make([][]*nbdclient.Client, 20)
		for i := range rivals {
			rivals[i] = newVolumeFor(s, fmt.Sprint("v", i), "w1", "w2")
		}
		outcomes := make([][2]error, len(rivals))
		var writing sync.WaitGroup
		for i, pair := range rivals {
			for j, c := range pair {
				writing.Go(func() { outcomes[i][j] = c.Write(sim.BlockOf(byte(j+1)), 0) })
			}
		}
		writing.Wait()
		for i, got := range outcomes {
			winner := map[bool]int{true: 0, false: 1}[got[0] == nil]
			if got[winner] != nil || !errors.Is(got[1-winner], nbd.EPERM) {
				s.Fatalf("the writes to volume %d gave %v", i, got)
			}
			s.Expect(rivals[i][winner], byte(winner+1))
		}
	})
}

func TestAFirstWriteThatFailedClaimsNothingLater(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, failing, lasting := newVolumeFor(s, "a", "w1")[0], s.Connect("w1", "g1"), newVolumeFor(s, "b", "w1")[0]
		s.EachManager(s.Kill)
		sim.StartWrite(s, first, '1')
		time.Sleep(time.Second)
		sim.StartWrite(s, failing, '1') // it shares a call with the next, once the first has failed
		time.Sleep(sim.Deadline - 2*time.Second)
		time.AfterFunc(3*time.Second, func() { s.EachManager(s.Start) })
		s.Write(lasting, '1')
		expectOwner(s, "")
	})
}
