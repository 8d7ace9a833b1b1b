package admin

import (
	"cmp"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
)

// stateUp is the State of a node that needs no attention.
const stateUp = "up"

// nodeStates are the others, by the log's record and what the node last said.
var nodeStates = []struct {
	name  string
	holds func(n *placement.Node, said wire.Status, reporting bool) bool
}{
	{"down", func(n *placement.Node, _ wire.Status, _ bool) bool { return n.Down }},
	{"silent", func(n *placement.Node, _ wire.Status, reporting bool) bool { return !n.Down && !reporting }},
	{"blamed", func(n *placement.Node, _ wire.Status, _ bool) bool { return n.Blamed }},
	{"fenced", func(n *placement.Node, _ wire.Status, _ bool) bool { return n.Fenced != 0 }},
	{"disk-failed", func(n *placement.Node, said wire.Status, _ bool) bool { return n.DiskLost || said.DiskFailed }},
	{"disk-hung", func(_ *placement.Node, said wire.Status, reporting bool) bool { return reporting && said.DiskHung }},
	{"slow", func(n *placement.Node, said wire.Status, reporting bool) bool {
		return (n.Slow || reporting && said.Slow != nil) && !said.DiskHung
	}},
	{"full", func(_ *placement.Node, said wire.Status, _ bool) bool { return said.Full }},
	{"draining", func(n *placement.Node, _ wire.Status, _ bool) bool { return n.Draining }},
	{"maintenance", func(n *placement.Node, _ wire.Status, _ bool) bool { return n.Maintenance }},
}

// describeNodes returns the servers and then the gateways.
func describeNodes(e evidence) []Node {
	nodes := []Node{}
	for _, n := range e.State.Nodes() {
		if !n.Removed {
			nodes = append(nodes, describeNode(e, n))
		}
	}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Or(cmp.Compare(b.Role, a.Role), compareNames(a.Name, b.Name)) })
	return nodes
}

func describeNode(e evidence, n *placement.Node) Node {
	var said wire.Status
	if report, _ := e.Matrix.Latest(n.ID); report != nil {
		said = report.Status
	}
	reporting := e.Matrix.Fresh(n.ID)
	var states []string
	for _, s := range nodeStates {
		if s.holds(n, said, reporting) {
			states = append(states, s.name)
		}
	}
	load, declaredLost := e.State.Load(n.ID), n.DiskLost && !n.Failed
	spares := len(e.State.UnitsWith(n.ID, placement.SpareCopy))
	var machine string
	if n.Role == cluster.Server {
		machine = n.Machine().Name
	}
	return Node{Name: n.Name, Role: n.Role, Rack: n.Rack, Machine: machine, Addr: n.Addr, Version: n.Release.Version,
		State: cmp.Or(strings.Join(states, ","), stateUp), Reporting: reporting, Draining: n.Draining,
		Shards: e.State.ShardsOn(n.ID), Copies: load.Copies, Primaries: load.Primaries, Spares: spares, Aside: len(e.State.UnitsWith(n.ID, placement.QuarantinedCopy)), KeptFiles: said.Kept || n.KeptFiles,
		Logs:        len(e.State.NeededLogs(n.ID)),
		ClosedLogs:  len(e.State.KeptLogs(n.ID)),
		Undecided:   e.State.Undecided(n.ID),
		Connections: max(said.Traffic.Connections, said.Clients) * one(reporting),
		UseUnknown:  useUnknown(e.Evidence, n),
		Unheard:     n.MayBeAhead,
		GivenUp:     n.GivenUp && !declaredLost && (!reporting || !said.Bare),
		Used:        said.Used, Capacity: cmp.Or(said.Capacity, n.Capacity), Clients: said.Clients * one(reporting), LastClients: said.Clients}
}

func describeMatrix(e evidence, _ none) (Matrix, error) {
	snapshot := e.Matrix.Snapshot()
	servers, gateways := displayOrder(snapshot.Servers), displayOrder(snapshot.Gateways)
	label := func(nodes []matrix.SnapshotNode, order []int) []MatrixNode {
		return each(order, func(i int) MatrixNode { return MatrixNode{nodes[i].Name, nodes[i].Rack, nodes[i].Fresh} })
	}
	return Matrix{
		Servers:  label(snapshot.Servers, servers),
		Gateways: label(snapshot.Gateways, gateways),
		Rows: each(servers, func(s int) string {
			return string(each(gateways, func(g int) byte { return snapshot.Rows[s][g] }))
		}),
		OtherCuts:  otherCuts(e),
		Stale:      e.stale,
		Rebuilding: e.rebuilding(e.judgement()),
	}, nil
}

// displayOrder returns the nodes' indexes, sorted by rack and name.
func displayOrder(nodes []matrix.SnapshotNode) []int {
	order := make([]int, len(nodes))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int {
		return cmp.Or(compareNames(nodes[i].Rack, nodes[j].Rack), compareNames(nodes[i].Name, nodes[j].Name))
	})
	return order
}

// compareNames puts s2 before s10.
func compareNames(a, b string) int {
	stem := func(s string) string { return strings.TrimRight(s, "0123456789") }
	return cmp.Or(strings.Compare(stem(a), stem(b)), cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

func sortedNames(state *placement.State, ids []cluster.NodeID) []string {
	names := state.Names(ids)
	slices.SortFunc(names, compareNames)
	return names
}
