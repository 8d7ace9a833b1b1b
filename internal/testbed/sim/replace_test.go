package sim

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of a later connection that replaces those of its identity on a shared volume.

// expectHungUpOn checks that a request ended with its connection, and had no answer.
func (s *story) expectHungUpOn(c *nbdclient.Client, outcome error) {
	s.Helper()
	if _, answered := outcome.(nbd.Errno); answered || outcome == nil {
		s.Fatalf("the request was answered: %v", outcome)
	}
	<-c.Closed()
}

// The old connection stays open and answers every probe, as it does behind a proxy.
func TestAWriteOfAnEarlierConnectionNeverLandsOnALaterOnes(t *testing.T) {
	for _, front := range []string{"g1", "w1"} { // attach cannot tell the processes of w9 apart, as on a port
		for _, hasWritten := range []bool{true, false} {
			t.Run(fmt.Sprintf("through %s, has written: %v", front, hasWritten), func(t *testing.T) {
				tell(t, admin.NewVolume{Shared: true}, func(s *story) {
					_, detach := s.socket("w1")
					defer detach()
					old, conn := s.slowConnect("w9", front)
					if hasWritten {
						s.write(old, '1')
					}
					conn.latency = 5 * time.Second
					late := s.begin(old, nbdclient.Request{Command: load.Write, Data: blockOf('x')})
					time.Sleep(time.Millisecond)
					next := s.connect("w9", front)
					s.within(100*time.Millisecond, "the first write", func() { s.write(next, '2') })
					next.Disconnect(s.Context())
					if !hasWritten {
						s.expectHungUpOn(old, late())
						s.expect(s.connect("w9", front), '2')
						return
					}
					s.expectError("the late write", late(), nbd.EPERM)
					s.expectRefused(old)
					s.expect(old, '2')
				})
			})
		}
	}
}

func TestAnAttachReplacesAnEarlierConnectionOfItsIdentity(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		onPort, tagged := s.untagged(s.Dial("w9", "w1")), s.tagged(s.Dial("w9", "w1"), "other")
		first, second := s.open(dial), s.open(dial)
		s.write(onPort, '1')
		s.write(first, '2')
		s.write(second, '3')
		s.expectRefused(onPort)
		s.write(tagged, '4')
		s.write(first, '5')
	})
}

func TestAGuestMigratesWithOneTag(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		source := s.openToOwn(s.Dial("w1", "g1"))
		target := s.openToOwn(s.Dial("w2", "g2"))
		s.write(source, '1')
		s.write(source, '2')
		s.write(target, '3')
		s.expectRefused(source)
		s.write(target, '4')
	})
}

// The source's new connection is later than the target's. QEMU repeats a request whose connection ends, but not one that fails.
func TestAMigrationsTargetIsHungUpOnIfItsSourceHasReconnected(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		source := s.openToOwn(s.Dial("w1", "g1"))
		target := s.openToOwn(s.Dial("w2", "g2"))
		source.Close()
		s.write(s.openToOwn(s.Dial("w1", "g1")), '1')
		if _, answered := target.Write(blockOf('2'), 0).(nbd.Errno); answered {
			s.Fatal("the guest got an error")
		}
		<-target.Closed()
		s.write(s.openToOwn(s.Dial("w2", "g2")), '2')
	})
}

func TestHundredsOfConnectionsOfOneIdentityAreAnsweredAtOnce(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		var clients []*nbdclient.Client
		for i := range 300 {
			clients = append(clients, s.connect("w1", s.named("g")[i%2]))
		}
		before := s.Net.Sent("g1", "g2")
		took, errs := flood(len(clients), func(i int) error { return clients[i].Write(blockOf('1'), int64(i)*4096) })
		for i, err := range errs {
			if _, answered := err.(nbd.Errno); answered && err != nbd.EPERM || err != nil && i == len(errs)-1 || took[i] > 2*time.Second {
				s.Fatalf("connection %d got %v after %v", i, err, took[i])
			}
		}
		if sent := s.Net.Sent("g1", "g2") - before; sent > 100<<10 {
			s.Errorf("one gateway sent the other %d bytes", sent)
		}
	})
}
