package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are open bugs. In each, a client sends just what another would that must be served.

// A migration's source and target send the same.
func TestAWriteGivenUpOnALaterConnectionNeverLandsOnAnEarlierOnes(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		earlier := s.connect("w1", "g1")
		later, conn := s.slowConnect("w1", "g1")
		conn.latency = 5 * time.Second
		late := s.begin(later, nbdclient.Request{Command: load.Write, Data: blockOf('x')})
		time.Sleep(time.Second)
		s.write(earlier, '1')
		known.Bug(s.T, known.Always, late() == nil, "a first write that was given up landed on the later write of an earlier connection")
	})
}

// The first guest's own return sends the same.
func TestASecondGuestWithNoStartNeverTakesTheVolume(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.openToOwn(s.Dial("w1", "g1")), '1')
		s.restart("g1")
		known.Bug(s.T, known.Always, !s.openToOwn(s.Dial("w2", "g2")).Info().ReadOnly, "a second guest with the same tag got a writable export")
	})
}

// A program that is run twice sends the same.
func TestAClientThatKeepsItsCachePastAGoodbyeIsOutdated(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		s.write(c, '1')
		c.Disconnect(s.Context())
		s.takeTurn('2')
		known.Bug(s.T, known.Always, !s.open(dial).Info().ReadOnly, "a client that did not open with /own got a writable export after another had written")
	})
}

// A new program sends the same.
func TestAClientBehindAForkingRelayIsKnownAgain(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		_, detach := s.socket("w1")
		defer detach()
		s.connect("w1+b", "w1").Close()
		s.takeTurn('1')
		known.Bug(s.T, known.Always, !s.connect("w1+c", "w1").Info().ReadOnly, "an outdated client got a writable export through a new process of its relay")
	})
}

// Another host's tool sends the same, beside a reader that is still there.
func TestAnUntaggedClientThatMovesBehindAProxyIsKnownAgain(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.untagged(s.Dial("w1", "g1"))
		s.takeTurn('1')
		known.Bug(s.T, known.Always, !s.untagged(s.Dial("w3", "g1")).Info().ReadOnly, "an outdated client got a writable export at a new address, while its old connection still answered")
	})
}

// One guest that is booted three times sends the same.
func TestASavedGuestIsOutdatedByAnotherWithItsTag(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		for _, start := range []string{"saved", "other"} {
			c := s.boot(s.Dial("w1", "g1"), start)
			s.write(c, '1')
			c.Disconnect(s.Context())
		}
		known.Bug(s.T, known.Always, !s.boot(s.Dial("w1", "g1"), "resumed").Info().ReadOnly, "a saved guest got a writable export after another with its tag had written")
	})
}
