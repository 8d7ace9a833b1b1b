package writes

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are open bugs. In each, a client sends just what another would that must be served.

// A migration's source and target send the same.
func TestAWriteGivenUpOnALaterConnectionNeverLandsOnAnEarlierOnes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		earlier := s.Connect("w1", "g1")
		later, conn := s.SlowConnect("w1", "g1")
		conn.Latency = 5 * time.Second
		late := s.Begin(later, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('x')})
		time.Sleep(time.Second)
		s.Write(earlier, '1')
		known.Bug(s.T, known.Always, late() == nil, "a first write that was given up landed on the later write of an earlier connection")
	})
}

// The first guest's own return sends the same.
func TestASecondGuestWithNoStartNeverTakesTheVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.OpenToOwn(s.Dial("w1", "g1")), '1')
		s.Restart("g1")
		known.Bug(s.T, known.Always, !s.OpenToOwn(s.Dial("w2", "g2")).Info().ReadOnly, "a second guest with the same tag got a writable export")
	})
}

// A program that is run twice sends the same.
func TestAClientThatKeepsItsCachePastAGoodbyeIsOutdated(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		c.Disconnect(s.Context())
		s.TakeTurn('2')
		known.Bug(s.T, known.Always, !s.Open(dial).Info().ReadOnly, "a client that did not open with /own got a writable export after another had written")
	})
}

// A new program sends the same.
func TestAClientBehindAForkingRelayIsKnownAgain(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		s.Connect("w1+b", "w1").Close()
		s.TakeTurn('1')
		known.Bug(s.T, known.Always, !s.Connect("w1+c", "w1").Info().ReadOnly, "an outdated client got a writable export through a new process of its relay")
	})
}

// Another host's tool sends the same, beside a reader that is still there.
func TestAnUntaggedClientThatMovesBehindAProxyIsKnownAgain(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Untagged(s.Dial("w1", "g1"))
		s.TakeTurn('1')
		known.Bug(s.T, known.Always, !s.Untagged(s.Dial("w3", "g1")).Info().ReadOnly, "an outdated client got a writable export at a new address, while its old connection still answered")
	})
}

// One guest that is booted three times sends the same.
func TestASavedGuestIsOutdatedByAnotherWithItsTag(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		for _, start := range []string{"saved", "other"} {
			c := s.Boot(s.Dial("w1", "g1"), start)
			s.Write(c, '1')
			c.Disconnect(s.Context())
		}
		known.Bug(s.T, known.Always, !s.Boot(s.Dial("w1", "g1"), "resumed").Info().ReadOnly, "a saved guest got a writable export after another with its tag had written")
	})
}
