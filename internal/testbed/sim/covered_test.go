package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of a connection that has never written, while a later one with its tag writes and leaves.

func (s *story) openBesideAWriter(dial load.Dialer, between func()) *nbdclient.Client {
	s.Helper()
	idle := s.tagged(dial, "desk")
	between()
	c := s.tagged(dial, "desk")
	s.write(c, '1')
	c.Disconnect(s.Context())
	return idle
}

func TestAnotherClientsWriteOutdatesAConnectionThatIsStillOpen(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		idle := s.openBesideAWriter(dial, func() {})
		s.takeTurn('2')
		idle.Close()
		time.Sleep(time.Second)
		s.expectReadOnly(s.tagged(dial, "desk"))
	})
}

func TestAConnectionThatEndedUnheardOutdatesNobody(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.openBesideAWriter(dial, restart)
		s.takeTurn('2')
		s.write(s.tagged(dial, "desk"), '3')
	})
}
