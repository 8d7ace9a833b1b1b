package sim

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

func TestAGoodbyeFailsNoWriteThatWaitsBehindOtherVolumes(t *testing.T) {
	const size = 8 * mib
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *story) {
		open := func(export string) *nbdclient.Client {
			c, err := s.tryExport("w1", "g1", export)
			s.must(err)
			s.write(c, '1')
			return c
		}
		var others []*nbdclient.Client
		for i := range 6 {
			name := fmt.Sprint("other", i)
			s.create(admin.NewVolume{Name: name, Size: size, UnitSize: size})
			others = append(others, open(name+"/desk"))
			defer others[i].Close()
		}
		c := open("v/desk/wait")
		defer c.Close()
		s.Net.Throttle(s.a, 2*mib)
		s.Net.Throttle(s.b, 2*mib)
		for _, other := range others {
			s.beginWrite(other, 0, size, 'o')
		}
		time.Sleep(time.Second)
		began := time.Now()
		outcome := s.beginWrite(c, 0, mib, '2')
		c.Disconnect(s.Context())
		s.must(outcome())
		if took := time.Since(began); took < deadline+2*time.Second {
			s.Errorf("the write waited only %v, which shows nothing", took)
		}
	})
}

// Disks that are this far behind refuse the write again and again, while they work through another volume's.
func TestAGoodbyeFailsNoWriteThatASlowDiskPutsOff(t *testing.T) {
	const size, piece = 32 * mib, 128 << 10
	for name, open := range map[string]func(*story) (*nbdclient.Client, func()){
		"plain": func(s *story) (*nbdclient.Client, func()) {
			c, err := s.tryExport("w1", "g1", "v/desk/wait")
			s.must(err)
			return c, c.Close
		},
		"attach": func(s *story) (*nbdclient.Client, func()) {
			c, _, detach := s.attachWatched(time.Hour)
			return c, detach
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *story) {
				s.create(admin.NewVolume{Name: "other", Size: size, UnitSize: mib})
				other, err := s.tryExport("w2", "g1", "other/desk/wait")
				s.must(err)
				defer other.Close()
				c, end := open(s)
				defer end()
				s.write(other, '1')
				s.write(c, '1')
				s.slowDisks(1200 * time.Millisecond)
				defer s.slowDisks(0)
				for i := range int64(size / piece) {
					s.beginWrite(other, i*piece, piece, 'o')
				}
				time.Sleep(3 * time.Second)
				s.slowDisks(1900 * time.Millisecond)
				time.Sleep(9 * time.Second)
				began := time.Now()
				outcome := s.beginWrite(c, 0, mib, '2')
				c.Disconnect(s.Context())
				s.must(outcome())
				if took := time.Since(began); took < deadline+2*time.Second {
					s.Errorf("the write waited only %v, which shows nothing", took)
				}
			})
		})
	}
}
