package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// drainOnlyCopy leaves a write on a alone, drains a, and wipes the target as soon as the move has finished.
func drainOnlyCopy(s *sim.Story, dead ...string) *nbdclient.Client {
	c := s.Connect("w1", "g1")
	s.Fill(c, 4, '1')
	for _, name := range dead {
		s.Must(s.Kill(name))
	}
	s.Write(c, '2')
	time.Sleep(10 * time.Second)
	target := s.MoveSlowly(s.A)
	s.Await("the move's end", func() bool { return s.Decided("finish-move") > 0 })
	s.Must(s.Kill(target))
	s.Must(s.Wipe(target))
	time.Sleep(5 * time.Second)
	s.Must(s.Start(target))
	time.Sleep(5 * time.Second)
	return c
}

func TestDrainOfAnOnlyCopySurvivesItsTargetsLoss(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := drainOnlyCopy(s, s.B)
		s.Expect(c, '2')
		s.Await("the drain", func() bool { return !slices.Contains(s.Unit().Copies, s.A) })
		s.Expect(c, '2')
	})
}

func TestSpareServesWhenAMoveWithinARackLosesItsTarget(t *testing.T) {
	sim.TellOn(t, sim.Shapes[2], admin.NewVolume{}, func(s *sim.Story) {
		nodes, err := s.Admin().Nodes(s.Context())
		s.Must(err)
		b := nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == s.B })]
		var rack []string
		for _, n := range nodes {
			if n.Role == b.Role && n.Rack == b.Rack {
				rack = append(rack, n.Name)
			}
		}
		c := drainOnlyCopy(s, rack...)
		if w := s.Status().Waits; len(w) != 1 || w[0].Command != "causeway node accept-loss "+s.A {
			s.Fatalf("status offers %+v", w)
		}
		s.AcceptLoss(s.A)
		c = s.Remount(c)
		s.Expect(c, '2')
	})
}
