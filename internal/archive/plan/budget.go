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

// load has a count for each machine and each rack, by their numbers.
type load struct {
	machines, racks []int
	all             int
}

func (f *Fleet) newLoad() load {
	return load{machines: make([]int, len(f.machineNumbers)), racks: make([]int, len(f.racks))}
}

func (f *Fleet) newBudget() *budget {
	b := &budget{Fleet: f, left: min(f.Settings.MovesCluster, tasksPerGateway*f.Gateways), tasks: f.newLoad(), units: f.newLoad()}
	for _, s := range f.servers {
		if s != nil && s.UnitMoves > 0 {
			b.units.machines[s.machine] += s.UnitMoves
			b.units.racks[s.rack] += s.UnitMoves
			b.units.all += s.UnitMoves
		}
	}
	b.units.all /= 2 // each has two ends
	return b
}

// parties returns the servers that a task reads or writes.
func (b *budget) parties(t Task) []*server {
	servers := make([]*server, 0, cluster.MaxShards)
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

// fits reports whether there is room for a task.
func (b *budget) fits(t Task, afterUnits bool) bool {
	share := 0
	if afterUnits {
		share = 1
	}
	full := func(s *server) bool {
		return b.tasks.machines[s.machine]+share*b.units.machines[s.machine] >= b.Settings.MovesServer ||
			b.tasks.racks[s.rack]+share*b.units.racks[s.rack] >= b.Settings.MovesRack
	}
	return b.left > 0 && b.tasks.all+share*b.units.all < b.Settings.MovesCluster && !slices.ContainsFunc(b.parties(t), full)
}

// admit counts a task, if it fits.
func (b *budget) admit(t Task, afterUnits bool) bool {
	if !b.fits(t, afterUnits) {
		return false
	}
	parties := b.parties(t)
	for i, s := range parties {
		b.tasks.machines[s.machine]++
		if spread(parties[:i]).inRack(s.rack) == 0 {
			b.tasks.racks[s.rack]++
		}
	}
	b.left, b.tasks.all = b.left-1, b.tasks.all+1
	return true
}
