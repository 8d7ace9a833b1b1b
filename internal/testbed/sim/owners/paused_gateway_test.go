package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of a client whose gateway pauses for a moment.

// The owner's writes overlap, and wait in the paused gateway.
func TestALookerCostsAPausedGatewaysOwnerOnlyTime(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		owner := s.Connect("w1", "g1")
		s.Write(owner, '1')
		s.Must(s.Pause("g1", true))
		const writes = 8
		outcomes := make(chan error, writes)
		for range writes {
			s.Must(owner.Start(&nbdclient.Request{Command: load.Write, Data: sim.BlockOf('2'), Done: func(err error) { outcomes <- err }}))
		}
		looker := s.Connect("w1+b", "g2")
		s.Expect(looker, '1')
		if looker.Disconnect(s.Context()); looker.Info().ReadOnly {
			s.Fatal("the owner was not fenced, so this test shows nothing")
		}
		s.Must(s.Pause("g1", false))
		for range writes {
			s.Must(<-outcomes)
		}
		s.Expect(owner, '2')
		expectOwner(s, "w1")
	})
}

func TestAWriteLeftInAPausedGatewayNeverLandsOnALaterOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ shared, closes bool }{
		"closed": {closes: true}, "left open": {}, "shared, closed": {true, true}, "shared, left open": {shared: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: c.shared}, func(s *sim.Story) {
				old := s.Connect("w1", "g1")
				s.Write(old, '1')
				s.Must(s.Pause("g1", true))
				sim.StartWrite(s, old, 'x')
				if c.closes {
					old.Close()
				}
				next := s.Connect("w1+b", "g2")
				next = s.TakeOver(next, '2')
				s.Must(s.Pause("g1", false))
				time.Sleep(5 * time.Second)
				s.Expect(next, '2')
			})
		})
	}
}

// A short pause changes no gateway. In the longer one a write is held there, and must not land again on the next.
func TestAnAttachRidesOutItsGatewaysHiccup(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, log, detach := s.AttachWatched(0)
		defer detach()
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		s.Must(s.Pause("g1", true))
		read := s.Net.Sent("g2", "w1")
		s.Within(22*time.Millisecond, "the read", func() { s.Expect(c, '1') })
		s.Must(s.Pause("g1", false))
		if s.Net.Sent("g2", "w1")-read < 4096 {
			s.Fatal("the spare did not serve the read")
		}
		time.Sleep(3 * time.Second)
		s.ExpectWarned(log, 0, "gateway")

		s.Must(s.Pause("g1", true))
		s.Write(c, '2')
		s.Write(c, '3')
		s.Must(s.Pause("g1", false))
		time.Sleep(3 * time.Second)
		s.Expect(c, '3')
	})
}
