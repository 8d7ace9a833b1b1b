package sim

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

func (s *story) awaitWithin(limit time.Duration, what string, done func() bool) {
	s.Helper()
	s.within(limit, what, func() { s.await(what, done) })
}

func TestADrainEndsThoughWritersOutrunItsTarget(t *testing.T) {
	const size = 16 << 20
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, size>>20, 1)
		for _, name := range s.besides("s", s.a, s.b) {
			s.Net.Throttle(name, narrowLink/4)
		}
		writers := startHeavyLoad(s, size, c.Write)
		_, err := s.Admin().Drain(s.Context(), s.b, true)
		s.must(err)
		for began := time.Now(); s.unit().Copies[1] == s.b; time.Sleep(time.Second) {
			if time.Since(began) > 30*time.Second {
				s.Error("the drain has not ended")
				break
			}
		}
		writers.stop()
		s.whole()
	})
}

func TestAResyncFreesRoomBeforeItTakesAny(t *testing.T) {
	const data = 40 << 20
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: 2 * data, UnitSize: 2 * data}, func(s *story) {
		c := s.connect("w1", "g1")
		for at := int64(data); at < 2*data; at += 1 << 20 {
			s.must(c.Write(bytes.Repeat([]byte{1}, 1<<20), at))
		}
		time.Sleep(time.Second)
		s.must(s.kill(s.b))
		for at := int64(data); at < 2*data; at += 1 << 20 {
			s.must(c.Zero(at+4096, 1<<20-4096)) // no chunk goes whole
		}
		s.fill(c, data>>20, 2)
		s.Disk(s.b).SetCapacity(s.Disk(s.b).Used() + data/2)
		s.must(s.Start(s.b))
		s.awaitWithin(30*time.Second, "the resync", func() bool { return !s.unit().Degraded })
		s.must(s.CompareCopies())
	})
}

// Each write takes the link twice as long as a copy may usually finish nothing.
func TestAResyncEndsBehindACrawlingLink(t *testing.T) {
	const size = 12 << 20
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.kill(s.b))
		s.fill(c, size>>20, 1)
		s.Net.Throttle(s.b, 512<<10)
		s.must(s.Start(s.b))
		for n, began := int64(0), time.Now(); s.decided("rejoin") == 0; n++ {
			if time.Since(began) > 100*time.Second {
				s.Fatalf("the resync has sent %d bytes, and has not ended", s.copied(s.a))
			}
			s.must(c.Write(bytes.Repeat([]byte{byte(n)}, 1<<20), n<<20%size))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// The writers have more in flight than the stale copy's link carries in two minutes.
func TestAnOnlyCopyFailsNoWriteForAStaleCopyBehindANarrowPort(t *testing.T) {
	const units, depth = 12, 8
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *story) {
		var clients []*nbdclient.Client
		for i := range units {
			name := fmt.Sprint("v", i)
			_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: name, Size: 2 * depth << 20})
			s.must(err)
			c, err := s.openExport(s.Dial("w1", "g1"), name+"/w1")
			s.must(err)
			clients = append(clients, c)
		}
		s.must(s.kill(s.b))
		for _, c := range clients {
			s.fill(c, 1, 1)
		}
		s.Net.Throttle(s.b, 512<<10)
		s.must(s.Start(s.b))
		time.Sleep(3 * time.Second)
		var writers sync.WaitGroup
		for i := range int64(units * depth) {
			writers.Go(func() {
				for round := range int64(3) {
					if err := clients[i%units].Write(chunkOf(i), (i/units+round%2*depth)<<20); err != nil {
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
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *story) {
		var clients []*nbdclient.Client
		for i := range volumes {
			name := fmt.Sprint("v", i)
			_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: name, Size: depth << 20, UnitSize: 16 << 20})
			s.must(err)
			c, err := s.openExport(s.Dial("w1", "g1"), name+"/w1")
			s.must(err)
			clients = append(clients, c)
		}
		s.must(s.kill(s.b))
		for _, c := range clients {
			s.fill(c, 1, 1)
		}
		s.Net.Throttle(s.b, 1<<20)
		s.must(s.Start(s.b))
		time.Sleep(3 * time.Second)
		var writers sync.WaitGroup
		var failed atomic.Int64
		for i := range int64(volumes * depth) {
			writers.Go(func() {
				time.Sleep(time.Duration(i/volumes) * 50 * time.Millisecond)
				for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(3 * time.Second) {
					if clients[i%volumes].Write(chunkOf(i), i/volumes<<20) != nil {
						failed.Add(1)
					}
				}
			})
		}
		writers.Wait()
		known.Bug(s.T, known.Sometimes, failed.Load() > 0, fmt.Sprint(failed.Load(), " writes failed"))
	})
}
