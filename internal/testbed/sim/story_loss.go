package sim

import (
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
)

// Remount checks that an accepted loss has shut a connection out, and returns that of a new mount on w1.
func (s *Story) Remount(c *nbdclient.Client) *nbdclient.Client {
	s.Helper()
	s.ExpectError("a read from before the accepted loss", c.Read(BlockOf(0), 0), nbd.EIO)
	c.Disconnect(s.Context())
	c, err := s.OpenExport(s.Dial("w1", "g1"), fmt.Sprint("v/since-", s.Record().Accepted))
	s.Must(err)
	return c
}

// ReadmitW1 lets w1 write again under its usual tag, which an accepted loss has outdated.
func (s *Story) ReadmitW1() {
	s.Helper()
	s.Readmit(cluster.Tagged("", nbdclient.HostTag(simnet.Addr("w1").String())))
}
