package admin

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// otherCuts lists each bad link that the matrix has no cell for, under the end that has more of them.
func otherCuts(e evidence) []Cuts {
	links, counts := otherBadLinks(e.Matrix), map[string]int{}
	for _, ends := range links {
		counts[ends[0]]++
		counts[ends[1]]++
	}
	from := map[string][]string{}
	for _, ends := range links {
		node, other := ends[0], ends[1]
		if cmp.Or(counts[other]-counts[node], compareNames(node, other)) > 0 {
			node, other = other, node
		}
		from[node] = append(from[node], other)
	}
	nodes := slices.SortedFunc(maps.Keys(from), func(a, b string) int { return cmp.Or(len(from[b])-len(from[a]), compareNames(a, b)) })
	return each(first(nodes), func(n string) Cuts { return Cuts{n, slices.SortedFunc(slices.Values(from[n]), compareNames)} })
}

func otherBadLinks(m *matrix.Matrix) (links [][2]string) {
	reporting := func(side matrix.Side) []*matrix.Node {
		return slices.DeleteFunc(slices.Clone(m.Side(side)), func(n *matrix.Node) bool { return !m.Fresh(n.ID) })
	}
	misses := func(a, b *matrix.Node) bool {
		cell := a.Report.Cells.At(b.ID)
		return cell == cluster.Cut || cell == cluster.Impaired
	}
	servers := reporting(matrix.Servers)
	for i, a := range servers {
		for _, b := range servers[i+1:] {
			if misses(a, b) || misses(b, a) {
				links = append(links, [2]string{a.Name, b.Name})
			}
		}
	}
	for _, n := range slices.Concat(servers, reporting(matrix.Gateways)) {
		for _, manager := range n.Report.CutManagers {
			links = append(links, [2]string{n.Name, manager})
		}
	}
	return links
}
