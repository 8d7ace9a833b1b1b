package manager

import (
	"context"
	"errors"
	"slices"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// Reports may be old, and silence proves nothing. So whatever declares an archive ready, deletes a shard
// or takes a server away first asks the servers what they have.

// shardOn is one of a set's shards, on a server.
type shardOn struct {
	set cluster.SetID
	cluster.ShardAt
}

// shardStates asks the servers about some shards. One that does not answer has none.
func (m *Manager) shardStates(ctx context.Context, shards map[*cluster.ShardSet][]cluster.ShardAt) map[shardOn]wire.ShardState {
	questions, asked := map[string][]wire.ShardRef{}, map[string][]shardOn{}
	names := map[cluster.NodeID]string{}
	m.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if !n.Removed && !n.Down && !n.DiskLost {
				names[n.ID] = n.Name
			}
		}
	})
	for set, places := range shards {
		for _, at := range places {
			if name := names[at.Server]; name != "" && set.Encoded() {
				questions[name], asked[name] = append(questions[name], wire.RefOf(set, at.Shard)), append(asked[name], shardOn{set.ID, at})
			}
		}
	}
	states := map[shardOn]wire.ShardState{}
	for name, answer := range askEachWithin[[]wire.ShardRef, []wire.ShardState](ctx, m, holdingsWait, wire.KindShardStates, questions) {
		for i := range min(len(answer), len(asked[name])) {
			states[asked[name][i]] = answer[i]
		}
	}
	return states
}

// ShardStates asks the servers of some sets, and returns the state of each shard.
func (m *Manager) ShardStates(ctx context.Context, sets []*cluster.ShardSet) map[cluster.SetID][]wire.ShardState {
	places := map[*cluster.ShardSet][]cluster.ShardAt{}
	for _, set := range sets {
		for shard, id := range set.Servers {
			places[set] = append(places[set], cluster.ShardAt{Shard: shard, Server: id})
		}
	}
	states, bySet := m.shardStates(ctx, places), map[cluster.SetID][]wire.ShardState{}
	for set, all := range places {
		for _, at := range all {
			bySet[set.ID] = append(bySet[set.ID], states[shardOn{set.ID, at}])
		}
	}
	return bySet
}

// makeReady waits for every label, so that a restore of the managers finds the archive whatever the catalogs have heard.
func (k *archivist) makeReady(ctx context.Context, a ArchiveState) error {
	for _, states := range k.l.ShardStates(ctx, a.Sets) {
		if slices.Min(states) < wire.ShardLabelled {
			return errors.New("not every server has shown its shard")
		}
	}
	return k.propose(ctx, placement.ArchiveCommand{Ready: &placement.ArchiveRef{Volume: a.Volume, Archive: a.ID}})
}

// dropSurplusSoon has the shards that moves have left behind deleted, in the sets that look whole.
func (k *archivist) dropSurplusSoon(all Archives) {
	surplus := all.Surplus()
	if len(surplus) == 0 || !k.dropping.TryLock() {
		return
	}
	archives := map[cluster.VolumeID]ArchiveState{}
	for _, a := range all.List {
		archives[a.ID] = a
	}
	var sets []*cluster.ShardSet
	for unit := range surplus {
		id, _ := unit.Shard()
		if a, found := archives[id.Archive()]; found && id.Index() < len(a.Sets) {
			if set := a.Sets[id.Index()]; all.Health(set)[plan.Whole] == len(set.Servers) && set.Checked {
				sets = append(sets, set)
			}
		}
	}
	k.tasks.Go(func() {
		defer k.dropping.Unlock()
		k.dropSurplus(sets, surplus, archives)
	})
}

// dropSurplus deletes a shard only once all n servers of its set have just shown theirs, whole and labelled.
// Each new one was read back before its move ended. Package archive/keeper says why a late call does no harm.
func (k *archivist) dropSurplus(sets []*cluster.ShardSet, surplus map[cluster.UnitID][]cluster.NodeID, archives map[cluster.VolumeID]ArchiveState) {
	states, drops := k.l.ShardStates(k.l.ctx, slices.Compact(sets)), map[string][]wire.ShardDrop{}
	k.l.View(func(s *placement.State) {
		for unit, servers := range surplus {
			id, _ := unit.Shard()
			if len(states[id]) == 0 || slices.Min(states[id]) < wire.ShardLabelled {
				continue
			}
			for _, server := range servers {
				drops[s.Name(server)] = append(drops[s.Name(server)], wire.ShardDrop{Unit: unit, Key: archives[id.Archive()].Key})
			}
		}
	})
	askEachWithin[[]wire.ShardDrop, struct{}](k.l.ctx, k.l.Manager, holdingsWait, wire.KindShardDrop, drops)
}

// Measures are the answers of a volume's current copies to one wire.Usage.
type Measures struct {
	// Units has the highest answer for each.
	Units []int64
	// Silent counts the units of which no current copy answered, and SilentCopies all the copies that did not.
	Silent, SilentCopies int
}

// MeasureUnits takes a question that names no units.
func (m *Manager) MeasureUnits(ctx context.Context, id cluster.VolumeID, q wire.Usage) Measures {
	return m.askForUsage(ctx, id, q, func(_ []cluster.UnitID, answer []int64) []int64 { return answer })
}

// SampleRows returns those rows of a sample in which a volume has data. Its Measures say only who was silent.
func (m *Manager) SampleRows(ctx context.Context, id cluster.VolumeID, sample wire.RowSample) (map[int64]bool, Measures) {
	rows := map[int64]bool{}
	return rows, m.askForUsage(ctx, id, wire.Usage{Rows: &sample}, func(units []cluster.UnitID, answer []int64) []int64 {
		for _, row := range answer {
			rows[row] = true
		}
		return make([]int64, len(units))
	})
}

// askForUsage has byUnit turn each server's answer into a number for each unit that it was asked about.
func (m *Manager) askForUsage(ctx context.Context, id cluster.VolumeID, q wire.Usage, byUnit func([]cluster.UnitID, []int64) []int64) (all Measures) {
	questions := map[string]wire.Usage{}
	m.View(func(s *placement.State) {
		all.Units = slices.Repeat([]int64{-1}, len(s.UnitsOf(id)))
		for _, u := range s.UnitsOf(id) {
			for _, server := range u.CurrentCopies() {
				all.SilentCopies++
				if n := s.Node(server); !n.Down && !n.DiskLost && !u.Lost {
					q.Units = append(questions[n.Name].Units, u.ID)
					questions[n.Name] = q
				}
			}
		}
	})
	for name, answer := range askEachWithin[wire.Usage, []int64](ctx, m, holdingsWait, wire.KindUsage, questions) {
		units := questions[name].Units
		answer = byUnit(units, answer)
		for i := range min(len(answer), len(units)) {
			all.Units[units[i].Index()] = max(all.Units[units[i].Index()], answer[i])
			all.SilentCopies--
		}
	}
	for i, answer := range all.Units {
		all.Silent, all.Units[i] = all.Silent+one(answer < 0), max(answer, 0)
	}
	return all
}
