package open

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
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

func TestAReturnedOwnersGoodbyeFreesTheVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(open(s, "w1", "g1", "v/first"), '1')
		s.Restart("g1")
		time.Sleep(5 * time.Second)
		returned := open(s, "w1", "g1", "v/first")
		s.Expect(returned, '1')
		returned.Disconnect(s.Context())
		time.Sleep(15 * time.Second)
		known.Bug(s, known.Always, open(s, "w2", "g2", "v/next").Info().ReadOnly, "the next client can only read")
	})
}

func TestAViewersGoodbyeFailsNoWriteToASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		viewer := open(s, "w1", "g2", "v")
		s.Expect(viewer, 0)
		writer := open(s, "w1", "g1", "v")
		viewer.Disconnect(s.Context())
		time.Sleep(time.Second)
		known.Bug(s, known.Always, writer.Write(sim.BlockOf('1'), 0) != nil, "the only writer was hung up on")
	})
}
