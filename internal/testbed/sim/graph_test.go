package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// graph is a steady pattern: the set of links that work both ways.
type graph struct {
	nodes, managers []string
	cut             map[[2]string]bool // from, to
}

func (c *Cluster) wholeGraph() graph {
	return graph{nodes: c.names, managers: c.Fleet().Managers, cut: map[[2]string]bool{}}
}

// drawGraph cuts between 55% and 90% of the links, and a fifth of those one way only.
// A wide cluster needs 85% to 96% cut before a route is hard to find.
func (c *Cluster) drawGraph(random *rand.Rand) graph {
	least, span := 0.55, 0.35
	if len(c.names) > 20 {
		least, span = 0.85, 0.11
	}
	g, share := c.wholeGraph(), least+span*random.Float64()
	for i, a := range g.nodes {
		for _, b := range g.nodes[:i] {
			if random.Float64() < share {
				way := random.IntN(10)
				g.cut[[2]string{a, b}], g.cut[[2]string{b, a}] = way != 0, way != 1
			}
		}
	}
	return g
}

// sever cuts a node from all others but those kept.
func (g graph) sever(node string, kept ...string) {
	for _, other := range g.nodes {
		if other != node && !slices.Contains(kept, other) {
			g.cut[[2]string{node, other}], g.cut[[2]string{other, node}] = true, true
		}
	}
}

// become cuts and heals the links between nodes to match the graph.
func (s *story) become(g graph) {
	for _, a := range g.nodes {
		for _, b := range g.nodes {
			s.must(s.Cut([][2]string{{a, b}}, g.cut[[2]string{a, b}]))
		}
	}
}

func (g graph) linked(a, b string) bool { return !g.cut[[2]string{a, b}] && !g.cut[[2]string{b, a}] }

// reached returns the nodes to which a path of working links leads, from included.
func (g graph) reached(from string) []string {
	found := []string{from}
	for i := 0; i < len(found); i++ {
		for _, next := range g.nodes {
			if g.linked(found[i], next) && !slices.Contains(found, next) {
				found = append(found, next)
			}
		}
	}
	return found
}

func (g graph) reaches(from, to string) bool { return slices.Contains(g.reached(from), to) }

func (g graph) reachesMostManagers(from string) bool {
	return 2*g.countReached(from, g.managers) > len(g.managers)
}

func (g graph) countReached(from string, nodes []string) (n int) {
	for _, node := range nodes {
		if g.reaches(from, node) {
			n++
		}
	}
	return n
}

// allows is P4 as a rule on the graph.
//
// A gateway can serve a unit if a path of working links, of any length, leads to
// all of its current copies, or to one of them and to most of the managers. A
// writer that does not yet own its volume needs most of the managers in either case.
func (g graph) allows(gateway string, copies []string, newWriter bool) bool {
	n := g.countReached(gateway, copies)
	return n > 0 && g.reachesMostManagers(gateway) || n == len(copies) && !newWriter
}

func (g graph) String() string {
	var links []string
	for i, a := range g.nodes {
		for _, b := range g.nodes[i+1:] {
			switch {
			case g.linked(a, b):
				links = append(links, fmt.Sprintf("%s-%s", a, b))
			case !g.cut[[2]string{a, b}]:
				links = append(links, fmt.Sprintf("%s>%s", a, b))
			case !g.cut[[2]string{b, a}]:
				links = append(links, fmt.Sprintf("%s>%s", b, a))
			}
		}
	}
	return strings.Join(links, " ")
}
