package plan

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// budget counts tasks as moves. One that decodes counts at all its sources.
type budget struct {
	*Fleet
	// left is how many more the gateways and moves-cluster allow.
	left int
	// Units' moves are counted apart, since a set with nothing to spare goes ahead of them.
	tasks, units load
}

type load struct {
	machines map[cluster.Machine]int
	racks    map[string]int
	all      int
}

func newLoad() load { return load{machines: map[cluster.Machine]int{}, racks: map[string]int{}} }

func (f *Fleet) newBudget() *budget {
	b := &budget{Fleet: f, left: min(f.Settings.MovesCluster, tasksPerGateway*f.Gateways), tasks: newLoad(), units: newLoad()}
	for _, s := range f.servers {
		if s != nil && s.UnitMoves > 0 {
			b.units.machines[s.Machine()] += s.UnitMoves
			b.units.racks[s.Rack] += s.UnitMoves
			b.units.all += s.UnitMoves
		}
	}
	b.units.all /= 2 // each has two ends
	return b
}

// parties returns the servers that a task reads or writes.
func (b *budget) parties(t Task) (servers []*server) {
	copies := t.Work == wire.Rebuild && !slices.ContainsFunc(t.Targets, func(at cluster.ShardAt) bool {
		return b.Condition(t.Set, at.Shard) != Whole
	})
	for shard, id := range t.Set.Servers {
		isTarget := slices.ContainsFunc(t.Targets, func(at cluster.ShardAt) bool { return at.Shard == shard })
		if s := b.server(id); s.works() && (!copies || isTarget) {
			servers = append(servers, s)
		}
	}
	for _, at := range t.Targets {
		if s := b.server(at.Server); !slices.Contains(servers, s) {
			servers = append(servers, s)
		}
	}
	return servers
}

// admit counts a task, if there is room for it.
func (b *budget) admit(t Task, afterUnits bool) bool {
	units := load{}
	if afterUnits {
		units = b.units
	}
	if b.left == 0 || b.tasks.all+units.all >= b.Settings.MovesCluster {
		return false
	}
	parties, racks := b.parties(t), map[string]bool{}
	for _, s := range parties {
		machineFull := b.tasks.machines[s.Machine()]+units.machines[s.Machine()] >= b.Settings.MovesServer
		if machineFull || b.tasks.racks[s.Rack]+units.racks[s.Rack] >= b.Settings.MovesRack {
			return false
		}
		racks[s.Rack] = true
	}
	for _, s := range parties {
		b.tasks.machines[s.Machine()]++
	}
	for rack := range racks {
		b.tasks.racks[rack]++
	}
	b.left, b.tasks.all = b.left-1, b.tasks.all+1
	return true
}
