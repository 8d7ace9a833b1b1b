package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// drainOnlyCopy leaves a write on a alone, drains a, and wipes the target as soon as the move has finished.
func (s *story) drainOnlyCopy(dead ...string) *nbdclient.Client {
	c := s.connect("w1", "g1")
	s.fill(c, 4, '1')
	for _, name := range dead {
		s.must(s.kill(name))
	}
	s.write(c, '2')
	time.Sleep(10 * time.Second)
	target := s.moveSlowly(s.a)
	s.await("the move's end", func() bool { return s.decided("finish-move") > 0 })
	s.must(s.kill(target))
	s.must(s.Wipe(target))
	time.Sleep(5 * time.Second)
	s.must(s.Start(target))
	time.Sleep(5 * time.Second)
	return c
}

func TestDrainOfAnOnlyCopySurvivesItsTargetsLoss(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.drainOnlyCopy(s.b)
		s.expect(c, '2')
		s.await("the drain", func() bool { return !slices.Contains(s.unit().Copies, s.a) })
		s.expect(c, '2')
	})
}

func TestSpareServesWhenAMoveWithinARackLosesItsTarget(t *testing.T) {
	tellOn(t, shapes[2], admin.NewVolume{}, func(s *story) {
		nodes, err := s.Admin().Nodes(s.Context())
		s.must(err)
		b := nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == s.b })]
		var rack []string
		for _, n := range nodes {
			if n.Role == b.Role && n.Rack == b.Rack {
				rack = append(rack, n.Name)
			}
		}
		c := s.drainOnlyCopy(rack...)
		if w := s.status().Waits; len(w) != 1 || w[0].Command != "causeway node accept-loss "+s.a {
			s.Fatalf("status offers %+v", w)
		}
		s.acceptLoss(s.a)
		s.expect(c, '2')
	})
}
