package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// A connection from "w1+b" to the socket of "w1" is another process's.

func TestASecondProcessOnOneSocketIsReadOnly(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		early, first := s.Connect("w1+c", "w1"), s.Open(dial)
		s.Write(first, '1')
		s.ExpectRefused(early)
		second := s.Open(dial)
		expectReadOnly(s, s.Connect("w1+b", "w1"))
		s.EachManager(s.Kill)
		s.Write(second, '2')
		if _, err := s.OpenExport(s.Dial("w1+d", "w1"), "v"); err == nil {
			s.Error("a client was given the volume's size with no leader to confirm it")
		}
		s.Write(first, '3')
	})
}

func TestAProcessThatAnotherFollowedNeverWritesAgain(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		lost := s.Open(dial)
		s.Write(lost, '1')
		lost.Close()
		s.Connect("w1+b", "w1").Disconnect(s.Context())
		expectOwner(s, "w1") // a clean disconnect from one that only looked frees nothing
		s.Release(true)
		next := s.Connect("w1+c", "w1")
		s.Write(next, '2')
		next.Disconnect(s.Context())
		expectOwner(s, "")
		for range 2 { // QEMU disconnects cleanly to a read-only export, and tries again
			again := s.Open(dial)
			expectReadOnly(s, again)
			again.Disconnect(s.Context())
		}
	})
}

func TestARestartedAttachWritesOnlyIfNobodyCameBetween(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]bool{"nobody": false, "another owner": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				dial, detach := s.Socket("w1")
				s.Write(s.Open(dial), '1')
				s.Net.Host("w1").Kill()
				detach()
				expectOwner(s, "w1")
				if between {
					s.Release(true)
					other := s.Connect("w2", "g2")
					s.Write(other, '2')
					other.Disconnect(s.Context())
				}
				dial, detach = s.Socket("w1")
				defer detach()
				if between {
					expectReadOnly(s, s.Open(dial))
					s.Write(s.Connect("w1+b", "w1"), '3') // a new program has no cache
					return
				}
				c := s.Open(dial)
				s.Write(c, '3') // with the same number as the first write had
				s.Expect(c, '3')
				c.Disconnect(s.Context())
				expectOwner(s, "")
			})
		})
	}
}

func TestAStoppingAttachFinishesAGoodbye(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		c := s.Open(dial)
		s.Write(c, '1')
		go c.Disconnect(s.Context())
		time.Sleep(200 * time.Microsecond)
		detach()
		expectOwner(s, "")
	})
}

func TestAnAttachIsAliveWhicheverGatewayItUses(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		rival, detachRival := s.Socket("w1+b")
		defer detachRival()
		s.Write(c, '1')
		s.Must(s.Kill("g1"))
		expectReadOnly(s, s.Open(rival))
		s.Write(c, '2')
	})
}

// One of its identity looked while it was cut off, and so fenced it.
func TestAnAttachThatWasFencedForNothingCarriesOn(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		rival, detachRival := s.Socket("w1+b")
		defer detachRival()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		s.ExpectAttachFencedBy(func() {
			looker := s.Open(rival)
			s.Expect(looker, '1')
			looker.Disconnect(s.Context())
		})
		s.Isolate(false, "w1")
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

func TestARunningAttachFollowsTheDeadline(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "1m"})
		s.Must(err)
		time.Sleep(time.Second)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		time.AfterFunc(40*time.Second, func() {
			s.Must(s.Start(s.A))
			s.Must(s.Start(s.B))
		})
		s.Write(c, '2')
	})
}

func TestAttachFailsAtOnceOnADeletedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
		s.Must(err)
		_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20})
		s.Must(err)
		s.Within(time.Second, "the error", func() {
			s.ExpectUnavailable(c)
			s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
		})
	})
}
