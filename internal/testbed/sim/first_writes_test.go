package sim

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

func (s *story) newVolumeFor(name string, workstations ...string) (clients []*nbdclient.Client) {
	s.Helper()
	_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: name, Size: 1 << 20})
	s.must(err)
	for _, workstation := range workstations {
		c, err := s.openExport(s.Dial(workstation, "g1"), name)
		s.must(err)
		clients = append(clients, c)
	}
	return clients
}

// First writes that come together share a call to the leader. Each must get its own answer.
func TestOfRivalsThatWriteTogetherOneWinsEachVolume(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		rivals := make([][]*nbdclient.Client, 20)
		for i := range rivals {
			rivals[i] = s.newVolumeFor(fmt.Sprint("v", i), "w1", "w2")
		}
		outcomes := make([][2]error, len(rivals))
		var writing sync.WaitGroup
		for i, pair := range rivals {
			for j, c := range pair {
				writing.Go(func() { outcomes[i][j] = c.Write(blockOf(byte(j+1)), 0) })
			}
		}
		writing.Wait()
		for i, got := range outcomes {
			winner := map[bool]int{true: 0, false: 1}[got[0] == nil]
			if got[winner] != nil || !errors.Is(got[1-winner], nbd.EPERM) {
				s.Fatalf("the writes to volume %d gave %v", i, got)
			}
			s.expect(rivals[i][winner], byte(winner+1))
		}
	})
}

func TestAFirstWriteThatFailedClaimsNothingLater(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		first, failing, lasting := s.newVolumeFor("a", "w1")[0], s.connect("w1", "g1"), s.newVolumeFor("b", "w1")[0]
		s.eachManager(s.kill)
		startWrite(s, first, '1')
		time.Sleep(time.Second)
		startWrite(s, failing, '1') // it shares a call with the next, once the first has failed
		time.Sleep(deadline - 2*time.Second)
		time.AfterFunc(3*time.Second, func() { s.eachManager(s.Start) })
		s.write(lasting, '1')
		s.expectOwner("")
	})
}
