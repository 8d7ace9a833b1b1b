// Package matrix merges the nodes' reports into one picture of the network.
// It is pure. Every manager keeps one, leader or not. Times are monotonic
// readings from any fixed origin, such as time.Since(start).
package matrix

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// MaxAge is how long a report counts as evidence.
const MaxAge = 3 * wire.ReportEvery

// maxLead caps wire.Report.Lead, so that no node can shorten a window by much.
const maxLead = 500 * time.Millisecond

// Side is the matrix's rows or its columns.
type Side int

// The sides.
const (
	Servers Side = iota
	Gateways
)

// Other returns the opposite side.
func (s Side) Other() Side { return 1 - s }

// Node is a row or column. Only the matrix changes it.
type Node struct {
	cluster.Node
	Side Side
	// Index is the node's position on its side. A removed node keeps it.
	Index int
	// Report is the newest, or nil. It arrived at At.
	Report *wire.Report
	At     time.Duration
	// Slowness, unless nil, is what the leader has found of a server whose reports wait behind its full port.
	Slowness *wire.Slowness
	// QueuedUntil is for how long the leader takes the node to be behind a queue, which explains its silence and its cuts.
	QueuedUntil time.Duration

	// machine is a server's position in Matrix.Machines.
	machine int
	// merged is the report's cells as the rows have them.
	merged cluster.Cells
	// up and bad are a gateway's merged cells, as sets of servers.
	up, bad Bits
}

// Matrix is not safe for concurrent use.
type Matrix struct {
	now      time.Duration
	byID     []*Node
	sides    [2][]*Node
	ids      [2][]cluster.NodeID // of sides
	rows     []Row
	machines [][]int
}

// New returns a matrix with no nodes.
func New() *Matrix { return &Matrix{} }

// SetNodes gives the matrix the log's records of all servers and gateways.
// Call it whenever one changes. It copies them, and skips removed nodes.
func (m *Matrix) SetNodes(nodes []cluster.Node) {
	known := len(m.sides[Servers]) + len(m.sides[Gateways])
	for _, n := range m.byID {
		if n != nil {
			n.Removed = true
		}
	}
	for _, record := range nodes {
		n := m.find(record.ID)
		switch {
		case record.Removed || record.Role != cluster.Server && record.Role != cluster.Gateway:
			continue
		case n == nil:
			n = m.add(record)
		case n.Joined != record.Joined:
			m.Forget(n) // a restart explains the cuts so far
		}
		n.Node = record
	}
	if len(m.sides[Servers])+len(m.sides[Gateways]) > known {
		m.grow()
	}
	m.groupByMachine()
}

func (m *Matrix) add(record cluster.Node) *Node {
	n := &Node{Side: Gateways}
	if record.Role == cluster.Server {
		n.Side = Servers
	}
	n.Index = len(m.sides[n.Side])
	m.sides[n.Side] = append(m.sides[n.Side], n)
	m.ids[n.Side] = append(m.ids[n.Side], record.ID)
	m.byID = extend(m.byID, int(record.ID)+1)
	m.byID[record.ID] = n
	return n
}

func extend[S ~[]E, E any](s S, n int) S { return append(s, make(S, max(0, n-len(s)))...) }

func (m *Matrix) find(id cluster.NodeID) *Node {
	if int(id) >= len(m.byID) {
		return nil
	}
	return m.byID[id]
}

// Node returns a node, or nil if it is unknown or removed.
func (m *Matrix) Node(id cluster.NodeID) *Node {
	if n := m.find(id); n != nil && !n.Removed {
		return n
	}
	return nil
}

// Side returns one side's nodes by Index, removed ones included.
func (m *Matrix) Side(s Side) []*Node { return m.sides[s] }

// Report takes a node's report, and says whether it was the newest from a
// known node. It does no other work, so a storm of reports costs little.
func (m *Matrix) Report(now time.Duration, from cluster.NodeID, r wire.Report) bool {
	n := m.Node(from)
	if n == nil || r.Joined < n.Joined {
		return false
	}
	if old := n.Report; old != nil && cmp.Or(cmp.Compare(r.Joined, old.Joined), cmp.Compare(r.Seq, old.Seq)) <= 0 {
		return false
	}
	n.Report, n.At = &r, now
	return true
}

// SetSlowness sets a server's Slowness.
func (m *Matrix) SetSlowness(id cluster.NodeID, found *wire.Slowness) {
	if n := m.Node(id); n != nil {
		n.Slowness = found
	}
}

// SetQueued puts off a node's QueuedUntil.
func (m *Matrix) SetQueued(id cluster.NodeID, until time.Duration) {
	if n := m.Node(id); n != nil {
		n.QueuedUntil = max(n.QueuedUntil, until)
	}
}

// Latest returns a node's newest report, however old, and when it came; or nil.
func (m *Matrix) Latest(id cluster.NodeID) (*wire.Report, time.Duration) {
	if n := m.Node(id); n != nil {
		return n.Report, n.At
	}
	return nil, 0
}

// Fresh reports whether the node's newest report is younger than MaxAge.
func (m *Matrix) Fresh(id cluster.NodeID) bool {
	n := m.Node(id)
	return n != nil && m.fresh(n)
}

// AsOf has the reports' ages judged at a later time than the last Advance, until undo is called. It damps nothing, so no verdict depends on it.
func (m *Matrix) AsOf(now time.Duration) (undo func()) {
	advanced := m.now
	m.now = now
	return func() { m.now = advanced }
}

func (m *Matrix) fresh(n *Node) bool { return n.Report != nil && !n.Removed && m.now-n.At < MaxAge }

// says returns what a's fresh report says of its link to b.
func (m *Matrix) says(a, b *Node) cluster.Cell {
	if !m.fresh(a) {
		return cluster.Unknown
	}
	return a.Report.Cells.At(b.ID)
}

// Cell returns the direct link between two nodes, in either order: the worse of
// both ends' fresh reports. A server-to-gateway cell is damped: after a fault it
// is Impaired until it has been calm.
func (m *Matrix) Cell(a, b cluster.NodeID) cluster.Cell {
	x, y := m.Node(a), m.Node(b)
	if x == nil || y == nil {
		return cluster.Unknown
	}
	if x.Side == Gateways {
		x, y = y, x
	}
	one, other := m.says(x, y), m.says(y, x)
	switch {
	case one == cluster.Cut || other == cluster.Cut:
		return cluster.Cut
	case x.Side != y.Side && m.rows[x.Index].Damped.Has(y.Index):
		return cluster.Impaired
	}
	return max(one, other)
}

// Loss returns what the direct link between two nodes loses both ways, by their fresh reports.
func (m *Matrix) Loss(a, b cluster.NodeID) (loss cluster.PacketLoss) {
	for _, ends := range [][2]cluster.NodeID{{a, b}, {b, a}} {
		if m.Fresh(ends[0]) {
			loss = loss.Plus(m.byID[ends[0]].Report.Losses[ends[1]])
		}
	}
	return loss
}

// NoRoute reports whether from's fresh report says that not even a detour reaches to.
func (m *Matrix) NoRoute(from, to cluster.NodeID) bool {
	return m.Fresh(from) && slices.Contains(m.byID[from].Report.NoRoute, to)
}
