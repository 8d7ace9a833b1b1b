package open

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// sparseCuts parts the first node of each row from the others. The links that remain join all nodes, even without s2.
var sparseCuts = []string{
	"m1 s5 s6 g1 g3", "m2 m3 s1 s2 s3 s4 s5 g2 g3", "m3 s1 s2 s4 s5 s6 g2 g3",
	"s1 s2 s3 g1 g2 g3", "s2 s3 s4 s5 s6 g1 g3", "s3 s4 s5 s6 g3", "s4 s5 s6 g1 g2", "s5 g1 g3", "s6 g1",
	"g1 g2", "g2 g3",
}

func TestAPausedServerIsGivenUpInASparseNetwork(t *testing.T) {
	const units = 12
	shape := sim.Shape{Managers: 3, Racks: 3, Servers: 6, Gateways: 3}
	sim.TellOn(t, shape, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		write := func(unit int) error { return c.Write(sim.BlockOf('1'), int64(unit)*sim.MiB) }
		for unit := range units {
			s.Must(write(unit))
		}
		for _, row := range sparseCuts {
			nodes := strings.Fields(row)
			s.CutBetween(true, nodes[:1], nodes[1:])
		}
		time.Sleep(2600 * time.Millisecond)

		s.Must(s.Pause("s2", true))
		took, errs := sim.Flood(units, write)
		s.Must(s.Pause("s2", false))
		if failed, longest := s.CountEIO(errs), slices.Max(took); failed > 0 || longest > 5*time.Second {
			s.Errorf("%d writes got EIO, and the longest took %v", failed, longest)
		}
		for _, row := range sparseCuts {
			nodes := strings.Fields(row)
			s.CutBetween(false, nodes[:1], nodes[1:])
		}
	})
}
