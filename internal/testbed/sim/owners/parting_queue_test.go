package owners

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestAGoodbyeFailsNoWriteThatWaitsBehindOtherVolumes(t *testing.T) {
	const size = 8 * sim.MiB
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
		open := func(export string) *nbdclient.Client {
			c, err := s.TryExport("w1", "g1", export)
			s.Must(err)
			s.Write(c, '1')
			return c
		}
		var others []*nbdclient.Client
		for i := range 6 {
			name := fmt.Sprint("other", i)
			s.Create(admin.NewVolume{Name: name, Size: size, UnitSize: size})
			others = append(others, open(name+"/desk"))
			defer others[i].Close()
		}
		c := open("v/desk/wait")
		defer c.Close()
		s.Net.Throttle(s.A, 2*sim.MiB)
		s.Net.Throttle(s.B, 2*sim.MiB)
		for _, other := range others {
			s.BeginWrite(other, 0, size, 'o')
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
	const size, piece = 32 * sim.MiB, 128 << 10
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
