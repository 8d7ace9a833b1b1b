package links

import (
	"causeway/internal/testbed/sim"
)

// become cuts and heals the links between nodes to match the graph.
func become(s *sim.Story, g sim.Graph) {
	for _, a := range g.Nodes {
		for _, b := range g.Nodes {
			s.Must(s.Cut([][2]string{{a, b}}, g.Cut[[2]string{a, b}]))
		}
	}
}
