package owners

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

func TestAGoodbyeFailsNoWriteThatWaitsBehindOtherTraffic(t *testing.T) {
	const ahead = 48 // MiB
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
		c, err := s.TryExport("w1", "g1", "v/desk/wait")
		s.Must(err)
		defer c.Close()
		s.Write(c, '1')
		for _, server := range []string{s.A, s.B} { // other volumes would wait in the gateway, and let the write pass
			s.Net.Throttle(server, 2*sim.MiB)
			for range ahead {
				s.LinksOf("g1").Peer(server, link.Main).Call(wire.KindEcho, wire.Marshal(false), buf.Buf{B: make([]byte, sim.MiB)}, nil)
			}
		}
		time.Sleep(time.Second)
		began := time.Now()
		outcome := s.BeginWrite(c, 0, sim.MiB, '2')
		c.Disconnect(s.Context())
		s.Must(outcome())
		if took := time.Since(began); took < sim.Deadline+2*time.Second {
			s.Errorf("the write waited only %v, which shows nothing", took)
		}
	})
}

// Disks that are this far behind refuse the write again and again, while they work through another volume's.
func TestAGoodbyeFailsNoWriteThatASlowDiskPutsOff(t *testing.T) {
	t.Parallel()
	const size, piece = 32 * sim.MiB, 16 << 10
	for name, open := range map[string]func(*sim.Story) (*nbdclient.Client, func()){
		"plain": func(s *sim.Story) (*nbdclient.Client, func()) {
			c, err := s.TryExport("w1", "g1", "v/desk/wait")
			s.Must(err)
			return c, c.Close
		},
		"attach": func(s *sim.Story) (*nbdclient.Client, func()) {
			c, _, detach := s.AttachWatched(time.Hour)
			return c, detach
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
				s.Create(admin.NewVolume{Name: "other", Size: size, UnitSize: sim.MiB})
				other, err := s.TryExport("w2", "g1", "other/desk/wait")
				s.Must(err)
				defer other.Close()
				c, end := open(s)
				defer end()
				s.Write(other, '1')
				s.Write(c, '1')
				s.SlowDisks(1200 * time.Millisecond)
				defer s.SlowDisks(0)
				for i := range int64(size / piece) {
					s.BeginWrite(other, i*piece, piece, 'o')
				}
				time.Sleep(3 * time.Second)
				s.SlowDisks(1900 * time.Millisecond)
				time.Sleep(9 * time.Second)
				began := time.Now()
				outcome := s.BeginWrite(c, 0, sim.MiB, '2')
				c.Disconnect(s.Context())
				s.Must(outcome())
				if took := time.Since(began); took < sim.Deadline+2*time.Second {
					s.Errorf("the write waited only %v, which shows nothing", took)
				}
			})
		})
	}
}
