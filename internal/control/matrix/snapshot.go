package matrix

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
)

// Snapshot is the damped matrix, for display.
type Snapshot struct {
	// Servers and Gateways are in the order of their IDs.
	Servers, Gateways []SnapshotNode
	// Rows has a string for each server, with a letter for each gateway:
	// '.' up, 'X' cut, '~' impaired, '?' unknown.
	Rows []string
}

// SnapshotNode labels a row or column.
type SnapshotNode struct {
	ID         cluster.NodeID
	Name, Rack string
	Fresh      bool
}

var letters = [...]byte{cluster.Unknown: '?', cluster.Up: '.', cluster.Cut: 'X', cluster.Impaired: '~'}

// Snapshot returns a copy of the matrix.
func (m *Matrix) Snapshot() Snapshot {
	s := Snapshot{Servers: m.labels(Servers), Gateways: m.labels(Gateways)}
	row := make([]byte, len(s.Gateways))
	for _, server := range s.Servers {
		for j, gateway := range s.Gateways {
			row[j] = letters[m.Cell(server.ID, gateway.ID)]
		}
		s.Rows = append(s.Rows, string(row))
	}
	return s
}

func (m *Matrix) labels(side Side) []SnapshotNode {
	var labels []SnapshotNode
	for _, n := range m.sides[side] {
		if !n.Removed {
			labels = append(labels, SnapshotNode{ID: n.ID, Name: n.Name, Rack: n.Rack, Fresh: m.fresh(n)})
		}
	}
	slices.SortFunc(labels, func(a, b SnapshotNode) int { return cmp.Compare(a.ID, b.ID) })
	return labels
}
