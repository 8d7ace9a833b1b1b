package writes

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// The old connection stays open and answers every probe, as it does behind a proxy.
func TestAWriteOfAnEarlierConnectionNeverLandsOnALaterOnes(t *testing.T) {
	t.Parallel()
	for _, front := range []string{"g1", "w1"} { // attach cannot tell the processes of w9 apart, as on a port
		for _, hasWritten := range []bool{true, false} {
			t.Run(fmt.Sprintf("through %s, has written: %v", front, hasWritten), func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
					_, detach := s.Socket("w1")
					defer detach()
					old, conn := s.SlowConnect("w9", front)
					if hasWritten {
						s.Write(old, '1')
					}
					conn.Latency = 5 * time.Second
					late := s.Begin(old, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('x')})
					time.Sleep(time.Millisecond)
					next := s.Connect("w9", front)
					s.Within(100*time.Millisecond, "the first write", func() { s.Write(next, '2') })
					next.Disconnect(s.Context())
					if !hasWritten {
						s.ExpectHungUpOn(old, late())
						s.Expect(s.Connect("w9", front), '2')
						return
					}
					s.ExpectError("the late write", late(), nbd.EPERM)
					s.ExpectRefused(old)
					s.Expect(old, '2')
				})
			})
		}
	}
}

func TestAnAttachReplacesAnEarlierConnectionOfItsIdentity(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		onPort, tagged := s.Untagged(s.Dial("w9", "w1")), s.Tagged(s.Dial("w9", "w1"), "other")
		first, second := s.Open(dial), s.Open(dial)
		s.Write(onPort, '1')
		s.Write(first, '2')
		s.Write(second, '3')
		s.ExpectRefused(onPort)
		s.Write(tagged, '4')
		s.Write(first, '5')
	})
}

func TestAGuestMigratesWithOneTag(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		source := s.OpenToOwn(s.Dial("w1", "g1"))
		target := s.OpenToOwn(s.Dial("w2", "g2"))
		s.Write(source, '1')
		s.Write(source, '2')
		target = s.TakeOver(target, '3')
		s.ExpectRefused(source)
		s.Write(target, '4')
	})
}

// The source's new connection is later than the target's. QEMU repeats a request whose connection ends, but not one that fails.
func TestAMigrationsTargetIsHungUpOnIfItsSourceHasReconnected(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		source := s.OpenToOwn(s.Dial("w1", "g1"))
		target := s.OpenToOwn(s.Dial("w2", "g2"))
		source.Close()
		s.Write(s.OpenToOwn(s.Dial("w1", "g1")), '1')
		if _, answered := target.Write(sim.BlockOf('2'), 0).(nbd.Errno); answered {
			s.Fatal("the guest got an error")
		}
		<-target.Closed()
		s.Write(s.OpenToOwn(s.Dial("w2", "g2")), '2')
	})
}

func TestHundredsOfConnectionsOfOneIdentityAreAnsweredAtOnce(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		var clients []*nbdclient.Client
		for i := range 300 {
			clients = append(clients, s.Connect("w1", s.Named("g")[i%2]))
		}
		before := s.Net.Sent("g1", "g2")
		took, errs := sim.Flood(len(clients), func(i int) error { return clients[i].Write(sim.BlockOf('1'), int64(i)*4096) })
		for i, err := range errs {
			if _, answered := err.(nbd.Errno); answered && err != nbd.EPERM || took[i] > 2*time.Second {
				s.Fatalf("connection %d got %v after %v", i, err, took[i])
			}
		}
		last := len(clients) - 1
		if errs[last] != nil { // it opened beside too many to ask
			s.ExpectHungUpOn(clients[last], errs[last])
		}
		next := s.Reopen(clients[last])
		s.Within(2*time.Second-took[last], "the last one's repeat", func() { errs[last] = next.Write(sim.BlockOf('1'), int64(last)*4096) })
		s.Must(errs[last])
		for i, err := range errs {
			if err == nil {
				s.ExpectAt(next, map[int64]byte{int64(i) * 4096: '1'})
			}
		}
		s.Write(s.Connect("w1", "g1"), '2')
		if sent := s.Net.Sent("g1", "g2") - before; sent > 100<<10 {
			s.Errorf("one gateway sent the other %d bytes", sent)
		}
	})
}
