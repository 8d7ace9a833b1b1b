package overload

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestADrainEndsThoughWritersOutrunItsTarget(t *testing.T) {
	const size = 16 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, size>>20, 1)
		for _, name := range s.Besides("s", s.A, s.B) {
			s.Net.Throttle(name, narrowLink/4)
		}
		writers := startHeavyLoad(s, size, c.Write)
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		for began := time.Now(); s.Unit().Copies[1] == s.B; time.Sleep(time.Second) {
			if time.Since(began) > 30*time.Second {
				s.Error("the drain has not ended")
				break
			}
		}
		writers.stop()
		s.Whole()
	})
}

func TestAResyncFreesRoomBeforeItTakesAny(t *testing.T) {
	const data = 40 << 20
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: 2 * data, UnitSize: 2 * data}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		for at := int64(data); at < 2*data; at += 1 << 20 {
			s.Must(c.Write(bytes.Repeat([]byte{1}, 1<<20), at))
		}
		time.Sleep(time.Second)
		s.Must(s.Kill(s.B))
		for at := int64(data); at < 2*data; at += 1 << 20 {
			s.Must(c.Zero(at+4096, 1<<20-4096)) // no chunk goes whole
		}
		s.Fill(c, data>>20, 2)
		s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + data/2)
		s.Must(s.Start(s.B))
		s.AwaitWithin(30*time.Second, "the resync", func() bool { return !s.Unit().Degraded })
		s.Must(s.CompareCopies())
	})
}

// Each write takes the link twice as long as a copy may usually finish nothing.
func TestAResyncEndsBehindACrawlingLink(t *testing.T) {
	const size = 12 << 20
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Kill(s.B))
		s.Fill(c, size>>20, 1)
		s.Net.Throttle(s.B, 512<<10)
		s.Must(s.Start(s.B))
		for n, began := int64(0), time.Now(); s.Decided("rejoin") == 0; n++ {
			if time.Since(began) > 100*time.Second {
				s.Fatalf("the resync has sent %d bytes, and has not ended", s.Copied(s.A))
			}
			s.Must(c.Write(bytes.Repeat([]byte{byte(n)}, 1<<20), n<<20%size))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// The writers have more in flight than the stale copy's link carries in two minutes.
func TestAnOnlyCopyFailsNoWriteForAStaleCopyBehindANarrowPort(t *testing.T) {
	const units, depth = 12, 8
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
		var clients []*nbdclient.Client
		for i := range units {
			name := fmt.Sprint("v", i)
			s.Create(admin.NewVolume{Name: name, Size: 2 * depth << 20})
			c, err := s.OpenExport(s.Dial("w1", "g1"), name+"/w1")
			s.Must(err)
			clients = append(clients, c)
		}
		s.Must(s.Kill(s.B))
		for _, c := range clients {
			s.Fill(c, 1, 1)
		}
		s.Net.Throttle(s.B, 512<<10)
		s.Must(s.Start(s.B))
		time.Sleep(3 * time.Second)
		var writers sync.WaitGroup
		for i := range int64(units * depth) {
			writers.Go(func() {
				for round := range int64(3) {
					if err := clients[i%units].Write(sim.ChunkOf(i), (i/units+round%2*depth)<<20); err != nil {
						s.Errorf("a write failed: %v", err)
						return
					}
					time.Sleep(time.Second)
				}
			})
		}
		writers.Wait()
	})
}

// Most of its units were not written while the server was away, so those copies are current at once. No third server shows that its port is the slow one.
func TestOneOfTwoServersReturnsBehindANarrowPortAndFailsNoWrite(t *testing.T) {
	const volumes, depth = 4, 60
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
		var clients []*nbdclient.Client
		for i := range volumes {
			name := fmt.Sprint("v", i)
			_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: name, Size: depth << 20, UnitSize: 16 << 20})
			s.Must(err)
			c, err := s.OpenExport(s.Dial("w1", "g1"), name+"/w1")
			s.Must(err)
			clients = append(clients, c)
		}
		s.Must(s.Kill(s.B))
		for _, c := range clients {
			s.Fill(c, 1, 1)
		}
		s.Net.Throttle(s.B, 1<<20)
		s.Must(s.Start(s.B))
		time.Sleep(3 * time.Second)
		var writers sync.WaitGroup
		var failed atomic.Int64
		for i := range int64(volumes * depth) {
			writers.Go(func() {
				time.Sleep(time.Duration(i/volumes) * 50 * time.Millisecond)
				for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(3 * time.Second) {
					if clients[i%volumes].Write(sim.ChunkOf(i), i/volumes<<20) != nil {
						failed.Add(1)
					}
				}
			})
		}
		writers.Wait()
		if n := failed.Load(); n > 0 {
			s.Errorf("%d writes failed", n)
		}
	})
}
