package open

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func incidents(s *sim.Story) []admin.Incident {
	all, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{})
	s.Must(err)
	return all
}

func TestAnIncidentHasTheErrorsOfAGatewayThatDied(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g2")
		s.Write(c, '1')
		s.Isolate(true, "g2")
		s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
		s.Restart("g2")
		s.Isolate(false, "g2")
		time.Sleep(20 * time.Second)
		counted := slices.ContainsFunc(incidents(s), func(i admin.Incident) bool { return i.Errors > 0 })
		known.Bug(s, known.Always, !counted, "no incident has the error")
	})
}
