package verdict

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// machines lists each machine's servers.
//
// They share one cable, so their cuts are one piece of evidence, however many they are. Whatever counts against
// a gateway, a rack or a brake therefore counts machines. But each server is blamed for its own cuts alone:
// a rule against one port, or a few stray links, must not empty the disks beside it.
type machines [][]int

// count returns how many machines have any of the servers.
func (all machines) count(some matrix.Bits) (n int) {
	for _, machine := range all {
		if slices.ContainsFunc(machine, some.Has) {
			n++
		}
	}
	return n
}

// size returns how many gateways are in a set, or how many machines its servers are on.
func (f *fleet) size(nodes nodeSet, side matrix.Side) int {
	if side == servers {
		return f.machines.count(nodes[servers])
	}
	return nodes[gateways].Count()
}

// withNeighbours adds the servers that share a machine with any in a set.
func (f *fleet) withNeighbours(nodes nodeSet) nodeSet {
	out := nodes.clone()
	for _, machine := range f.machines {
		if len(machine) > 1 && slices.ContainsFunc(machine, nodes[servers].Has) {
			for _, i := range machine {
				out[servers].Put(i, true)
			}
		}
	}
	return out
}

// wellConnected returns the nodes that neither miss many, nor share a machine with one that does.
func (f *fleet) wellConnected(s *shape) nodeSet { return f.live.without(f.withNeighbours(s.heavy)) }

// byRack counts each rack's machines that have any of the servers.
func (f *fleet) byRack(nodes nodeSet) map[string]int {
	count := map[string]int{}
	for _, machine := range f.machines {
		if slices.ContainsFunc(machine, nodes[servers].Has) {
			count[f.nodes[servers][machine[0]].Rack]++
		}
	}
	return count
}

// ServerCount is a number of servers, and of the machines that they are on.
type ServerCount struct{ Servers, Machines int }

// OverBrake reports whether too many servers are dead or slow to have failed separately. Disks fail and so do
// machines, so they must be too many by either count.
func (failing ServerCount) OverBrake(all ServerCount, s cluster.Settings) bool {
	return failing.Servers > Brake(all.Servers, s) && failing.Machines > Brake(all.Machines, s)
}

func (f *fleet) countServers(some matrix.Bits) ServerCount {
	return ServerCount{some.Count(), f.machines.count(some)}
}
