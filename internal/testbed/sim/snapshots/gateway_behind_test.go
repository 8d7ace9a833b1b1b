package snapshots

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// In these stories g2 is cut off, with the copies that it knows, while the volume's data is replaced. A new attach reaches both sides.

func TestAGatewayThatMissedARollbackServesNoLaterClient(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		island := []string{"g2", s.A, s.B}
		s.Isolate(true, island...)
		f.rollBackInLog(snapshot)
		expectNothingFromTheIsland(s, island)
	})
}

func TestAGatewayThatMissedAnAcceptedLossServesNoLaterClient(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.FailDeputies()
		s.WriteTo("v", map[int64]byte{0: 'a'})
		s.FailOver(s.B)
		s.WriteTo("v", map[int64]byte{0: 'b'})
		island := []string{"g2", s.A}
		s.Isolate(true, island...)
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute)
		risks, err := s.Admin().Stuck(s.Context(), s.B)
		s.Must(err)
		_, err = s.Admin().AcceptLoss(s.Context(), s.B, risks)
		s.ExpectPending(err)
		expectNothingFromTheIsland(s, island)
	})
}

func expectNothingFromTheIsland(s *sim.Story, island []string) {
	c, detach := s.ConnectByAttach("w2")
	defer detach()
	for _, g := range s.Besides("g", "g2") {
		s.Must(s.Kill(g))
	}
	s.ExpectUnavailable(c)
	s.ExpectError("a write", c.Write(sim.BlockOf('c'), sim.MiB), nbd.EIO)

	s.Isolate(false, island...)
	time.Sleep(30 * time.Second)
	s.Expect(c, 'a')
	s.Write(c, 'd')
	s.Expect(c, 'd')
}
