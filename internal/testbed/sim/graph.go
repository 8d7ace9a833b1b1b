package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Graph is a steady pattern: the set of links that work both ways.
type Graph struct {
	Nodes, Managers []string
	Cut             map[[2]string]bool // from, to
}

func (c *Cluster) WholeGraph() Graph {
	return Graph{Nodes: c.Names, Managers: c.Fleet().Managers, Cut: map[[2]string]bool{}}
}

// DrawGraph cuts between 55% and 90% of the links, and a fifth of those one way only.
// A wide cluster needs 85% to 96% cut before a route is hard to find.
func (c *Cluster) DrawGraph(random *rand.Rand) Graph {
	least, span := 0.55, 0.35
	if len(c.Names) > 20 {
		least, span = 0.85, 0.11
	}
	g, share := c.WholeGraph(), least+span*random.Float64()
	for i, a := range g.Nodes {
		for _, b := range g.Nodes[:i] {
			if random.Float64() < share {
				way := random.IntN(10)
				g.Cut[[2]string{a, b}], g.Cut[[2]string{b, a}] = way != 0, way != 1
			}
		}
	}
	return g
}

// Sever cuts a node from all others but those kept.
func (g Graph) Sever(node string, kept ...string) {
	for _, other := range g.Nodes {
		if other != node && !slices.Contains(kept, other) {
			g.Cut[[2]string{node, other}], g.Cut[[2]string{other, node}] = true, true
		}
	}
}

func (g Graph) linked(a, b string) bool { return !g.Cut[[2]string{a, b}] && !g.Cut[[2]string{b, a}] }

// reached returns the nodes to which a path of working links leads, from included.
func (g Graph) reached(from string) []string {
	found := []string{from}
	for i := 0; i < len(found); i++ {
		for _, next := range g.Nodes {
			if g.linked(found[i], next) && !slices.Contains(found, next) {
				found = append(found, next)
			}
		}
	}
	return found
}

func (g Graph) Reaches(from, to string) bool { return slices.Contains(g.reached(from), to) }

func (g Graph) ReachesMostManagers(from string) bool {
	return 2*g.CountReached(from, g.Managers) > len(g.Managers)
}

func (g Graph) CountReached(from string, nodes []string) (n int) {
	for _, node := range nodes {
		if g.Reaches(from, node) {
			n++
		}
	}
	return n
}

// Allows is P4 as a rule on the graph.
//
// A gateway can serve a unit if a path of working links, of any length, leads to
// all of its current copies, or to one of them and to most of the managers. A
// writer that does not yet own its volume needs most of the managers in either case.
func (g Graph) Allows(gateway string, copies []string, newWriter bool) bool {
	n := g.CountReached(gateway, copies)
	return n > 0 && g.ReachesMostManagers(gateway) || n == len(copies) && !newWriter
}

func (g Graph) String() string {
	var links []string
	for i, a := range g.Nodes {
		for _, b := range g.Nodes[i+1:] {
			switch {
			case g.linked(a, b):
				links = append(links, fmt.Sprintf("%s-%s", a, b))
			case !g.Cut[[2]string{a, b}]:
				links = append(links, fmt.Sprintf("%s>%s", a, b))
			case !g.Cut[[2]string{b, a}]:
				links = append(links, fmt.Sprintf("%s>%s", b, a))
			}
		}
	}
	return strings.Join(links, " ")
}
