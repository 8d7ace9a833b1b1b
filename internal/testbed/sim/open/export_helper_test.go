package open

import (
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func open(s *sim.Story, host, gateway, export string) *nbdclient.Client {
	s.Helper()
	c, err := s.TryExport(host, gateway, export)
	s.Must(err)
	s.Cleanup(c.Close)
	return c
}
