package open

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestARemovedServerFailsItsHealthCheck(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		empty := s.Besides("s", s.A, s.B)[0]
		_, err := s.Admin().Drain(s.Context(), empty, true)
		s.Must(err)
		_, err = s.Admin().Remove(s.Context(), empty)
		s.Must(err)
		time.Sleep(30 * time.Second)
		running := s.Server(empty)
		known.Bug(s, known.Always, running != nil && running.Healthy() == nil, "it still passes")
	})
}
