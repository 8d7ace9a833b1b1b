package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of a connection that has never written, while a later one with its tag writes and leaves.

func openBesideAWriter(s *sim.Story, dial load.Dialer, between func()) *nbdclient.Client {
	s.Helper()
	idle := s.Tagged(dial, "desk")
	between()
	c := s.Tagged(dial, "desk")
	s.Write(c, '1')
	c.Disconnect(s.Context())
	return idle
}

func TestAnotherClientsWriteOutdatesAConnectionThatIsStillOpen(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		idle := openBesideAWriter(s, dial, func() {})
		s.TakeTurn('2')
		idle.Close()
		time.Sleep(time.Second)
		expectReadOnly(s, s.Tagged(dial, "desk"))
	})
}

func TestAConnectionThatEndedUnheardOutdatesOnlyItsOwnCache(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		openBesideAWriter(s, dial, restart)
		s.TakeTurn('2')
		expectReadOnly(s, s.Tagged(dial, "desk"))
		s.Write(s.Tagged(dial, "fresh/own/only"), '3')
	})
}
