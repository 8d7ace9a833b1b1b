package owners

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

func TestAGoodbyeFailsNoWriteThatWaitsBehindOtherVolumes(t *testing.T) {
	const size = 8 * sim.MiB
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		open := func(export string) *nbdclient.Client {
			c, err := s.TryExport("w1", "g1", export)
			s.Must(err)
			s.Cleanup(c.Close)
			s.Write(c, '1')
			return c
		}
		var others []*nbdclient.Client
		for i := range 6 {
			name := fmt.Sprint("other", i)
			s.Create(admin.NewVolume{Name: name, Size: size, UnitSize: size})
			others = append(others, open(name+"/desk"))
		}
		c := open("v/desk/wait")
		s.Net.Throttle(s.A, 2*sim.MiB)
		s.Net.Throttle(s.B, 2*sim.MiB)
		for _, other := range others {
			s.BeginWrite(other, 0, size, 'o')
		}
		time.Sleep(time.Second)
		leaveBehindALongWrite(s, c, 2*size) // the gateway would let a small one pass
	})
}

// leaveBehindALongWrite checks that a write succeeds though its client disconnects cleanly, and it then waits past the deadline.
func leaveBehindALongWrite(s *sim.Story, c *nbdclient.Client, size int) {
	s.Helper()
	began := time.Now()
	outcome := s.BeginWrite(c, 0, size, '2')
	c.Disconnect(s.Context())
	s.Must(outcome())
	took := time.Since(began)
	s.Log("the write waited", took)
	if took < sim.Deadline+2*time.Second {
		s.Error("that shows nothing")
	}
}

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
		leaveBehindALongWrite(s, c, sim.MiB)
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
				leaveBehindALongWrite(s, c, sim.MiB)
			})
		})
	}
}
