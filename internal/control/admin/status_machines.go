package admin

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

func (s *Status) countMachines(e evidence) {
	reporting := map[cluster.Machine]bool{}
	for _, n := range e.State.Nodes() {
		if n.Role == cluster.Server && !n.Removed {
			reporting[n.Machine()] = reporting[n.Machine()] || e.Matrix.Fresh(n.ID)
		}
	}
	s.SilentMachines = []string{}
	for machine, reports := range reporting {
		if !reports {
			s.SilentMachines = append(s.SilentMachines, machine.Name)
		}
	}
	slices.SortFunc(s.SilentMachines, compareNames)
	s.Machines = NodeCounts{Total: len(reporting), Reporting: len(reporting) - len(s.SilentMachines)}
}

// whereabouts tells an operator where to find a server.
func whereabouts(n *placement.Node) string {
	if n.MachineName == "" {
		return "rack " + n.Rack
	}
	return "machine " + n.MachineName + ", rack " + n.Rack
}
