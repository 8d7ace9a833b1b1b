package links

import (
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

// Another gateway loses half of its packets, under a load of its own. No link has a queue.
func TestLossBetweenOthersPutsOffNoError(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		time.Sleep(5 * time.Second)
		s.Create(admin.NewVolume{Name: "other", Size: 4 * sim.MiB})
		conn, err := s.Dial("w2", "g2")(s.Context())
		s.Must(err)
		other, err := nbdclient.Connect(s.Context(), conn, "other/t", nbdclient.Options{})
		s.Must(err)
		var load sync.WaitGroup
		defer load.Wait()
		defer other.Close()
		for _, server := range s.Named("s") {
			s.Net.Impair("g2", server, simnet.Damage{Loss: 0.5})
		}
		load.Go(func() {
			for other.Write(make([]byte, 256<<10), 0) == nil {
				time.Sleep(50 * time.Millisecond)
			}
		})
		for range 4 {
			began := time.Now()
			s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
			if took := time.Since(began); took > cluster.DefaultSettings().Deadline+2*time.Second {
				s.Errorf("the EIO took %v", took)
			}
		}
	})
}
