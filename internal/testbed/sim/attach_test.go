package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
)

// A connection from "w1+b" to the socket of "w1" is another process's.

func TestASecondProcessOnOneSocketIsReadOnly(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		early, first := s.connect("w1+c", "w1"), s.open(dial)
		s.write(first, '1')
		s.expectRefused(early)
		second := s.open(dial)
		s.expectReadOnly(s.connect("w1+b", "w1"))
		s.eachManager(s.kill)
		s.write(second, '2')
		if _, err := s.openExport(s.Dial("w1+d", "w1"), "v"); err == nil {
			s.Error("a client was given the volume's size with no leader to confirm it")
		}
		s.write(first, '3')
	})
}

func TestAProcessThatAnotherFollowedNeverWritesAgain(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		lost := s.open(dial)
		s.write(lost, '1')
		lost.Close()
		s.connect("w1+b", "w1").Disconnect(s.Context())
		s.expectOwner("w1") // a goodbye from one that only looked frees nothing
		next := s.connect("w1+c", "w1")
		s.write(next, '2')
		next.Disconnect(s.Context())
		s.expectOwner("")
		for range 2 { // QEMU says goodbye to a read-only export, and tries again
			again := s.open(dial)
			s.expectReadOnly(again)
			again.Disconnect(s.Context())
		}
	})
}

func TestARestartedAttachWritesOnlyIfNobodyCameBetween(t *testing.T) {
	for name, between := range map[string]bool{"nobody": false, "another owner": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				dial, detach := s.socket("w1")
				s.write(s.open(dial), '1')
				s.Net.Host("w1").Kill()
				detach()
				s.expectOwner("w1")
				if between {
					s.release(true)
					other := s.connect("w2", "g2")
					s.write(other, '2')
					other.Disconnect(s.Context())
				}
				dial, detach = s.socket("w1")
				defer detach()
				if between {
					s.expectReadOnly(s.open(dial))
					s.write(s.connect("w1+b", "w1"), '3') // a new program has no cache
					return
				}
				c := s.open(dial)
				s.write(c, '3') // with the same number as the first write had
				s.expect(c, '3')
				c.Disconnect(s.Context())
				s.expectOwner("")
			})
		})
	}
}

func TestAStoppingAttachFinishesAGoodbye(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		c := s.open(dial)
		s.write(c, '1')
		go c.Disconnect(s.Context())
		time.Sleep(200 * time.Microsecond)
		detach()
		s.expectOwner("")
	})
}

func TestAnAttachIsAliveWhicheverGatewayItUses(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		rival, detachRival := s.socket("w1+b")
		defer detachRival()
		s.write(c, '1')
		s.must(s.kill("g1"))
		s.expectReadOnly(s.open(rival))
		s.write(c, '2')
	})
}

// One of its identity looked while it was cut off, and so fenced it.
func TestAnAttachThatWasFencedForNothingCarriesOn(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		rival, detachRival := s.socket("w1+b")
		defer detachRival()
		s.write(c, '1')
		s.isolate(true, "w1")
		looker := s.open(rival)
		s.expect(looker, '1')
		if looker.Disconnect(s.Context()); looker.Info().ReadOnly {
			s.Fatal("the attach was not fenced, so this test shows nothing")
		}
		s.isolate(false, "w1")
		s.write(c, '2')
		s.expect(c, '2')
	})
}

func TestARunningAttachFollowsTheDeadline(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "1m"})
		s.must(err)
		time.Sleep(time.Second)
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		time.AfterFunc(40*time.Second, func() {
			s.must(s.Start(s.a))
			s.must(s.Start(s.b))
		})
		s.write(c, '2')
	})
}

func TestAttachFailsAtOnceOnADeletedVolume(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true})
		s.must(err)
		_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20})
		s.must(err)
		s.within(time.Second, "the error", func() {
			s.expectUnavailable(c)
			s.expectError("a write", c.Write(blockOf('2'), 0), nbd.EIO)
		})
	})
}
