package chaos

import (
	"math/rand/v2"
	"slices"
)

// widenToMachines has half of the faults that a machine can have hit all its servers. Those of disks stay with one.
func (s Schedule) widenToMachines(seed uint64, fleet Fleet) {
	r := rand.New(rand.NewPCG(seed, 12))
	for i, f := range s {
		ofMachine := f.Others != nil || f.Kind == Kill || f.Kind == PowerLoss || f.Kind == Pause
		if !ofMachine || r.IntN(2) == 0 {
			continue
		}
		s[i].Nodes = fleet.withNeighbours(f.Nodes)
		s[i].Others = fleet.withNeighbours(f.Others)
	}
}

func (f *Fleet) withNeighbours(nodes []string) []string {
	all := slices.Clone(nodes)
	for _, server := range f.Servers {
		sharesMachine := func(other string) bool { return f.Machines[other] != "" && f.Machines[other] == f.Machines[server] }
		if !slices.Contains(nodes, server) && slices.ContainsFunc(nodes, sharesMachine) {
			all = append(all, server)
		}
	}
	return all
}
