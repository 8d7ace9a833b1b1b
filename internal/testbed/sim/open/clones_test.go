package open

import (
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func takeSnapshot(s *sim.Story) {
	_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "s"})
	s.Must(err)
}
