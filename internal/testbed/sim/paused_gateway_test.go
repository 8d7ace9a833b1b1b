package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of a client whose gateway pauses for a moment.

// The owner's writes overlap, and wait in the paused gateway.
func TestALookerCostsAPausedGatewaysOwnerOnlyTime(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		owner := s.connect("w1", "g1")
		s.write(owner, '1')
		s.must(s.Pause("g1", true))
		const writes = 8
		outcomes := make(chan error, writes)
		for range writes {
			s.must(owner.Start(&nbdclient.Request{Command: load.Write, Data: blockOf('2'), Done: func(err error) { outcomes <- err }}))
		}
		looker := s.connect("w1+b", "g2")
		s.expect(looker, '1')
		if looker.Disconnect(s.Context()); looker.Info().ReadOnly {
			s.Fatal("the owner was not fenced, so this test shows nothing")
		}
		s.must(s.Pause("g1", false))
		for range writes {
			s.must(<-outcomes)
		}
		s.expect(owner, '2')
		s.expectOwner("w1")
	})
}

func TestAWriteLeftInAPausedGatewayNeverLandsOnALaterOne(t *testing.T) {
	for name, c := range map[string]struct{ shared, closes bool }{
		"closed": {closes: true}, "left open": {}, "shared, closed": {true, true}, "shared, left open": {shared: true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: c.shared}, func(s *story) {
				old := s.connect("w1", "g1")
				s.write(old, '1')
				s.must(s.Pause("g1", true))
				startWrite(s, old, 'x')
				if c.closes {
					old.Close()
				}
				next := s.connect("w1+b", "g2")
				s.write(next, '2')
				s.must(s.Pause("g1", false))
				time.Sleep(5 * time.Second)
				s.expect(next, '2')
			})
		})
	}
}

// A short pause changes no gateway. In the longer one a write is held there, and must not land again on the next.
func TestAnAttachRidesOutItsGatewaysHiccup(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, log, detach := s.attachWatched(0)
		defer detach()
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		s.must(s.Pause("g1", true))
		read := s.Net.Sent("g2", "w1")
		s.within(22*time.Millisecond, "the read", func() { s.expect(c, '1') })
		s.must(s.Pause("g1", false))
		if s.Net.Sent("g2", "w1")-read < 4096 {
			s.Fatal("the spare did not serve the read")
		}
		time.Sleep(3 * time.Second)
		s.expectWarned(log, 0, "gateway")

		s.must(s.Pause("g1", true))
		s.write(c, '2')
		s.write(c, '3')
		s.must(s.Pause("g1", false))
		time.Sleep(3 * time.Second)
		s.expect(c, '3')
	})
}
