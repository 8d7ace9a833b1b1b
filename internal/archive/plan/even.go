package plan

import (
	"math/rand/v2"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// A shard is rebalanced if its server is fuller than another by unevenBy of their capacities, even after the move.
	unevenBy = 0.1
	// eveningTries bounds the shards for which one plan looks for an emptier server, since each look is at the whole fleet.
	// They are drawn at random, so that those which can go nowhere hide no others.
	eveningTries = 512
)

// even looks at the sets that need nothing else. It moves shards during a rebalance, and off a server that is over full-percent.
func (p *planning) even(whole []candidate) {
	emptiest, tries := p.emptiest(), 0
	if !slices.ContainsFunc(p.servers, func(s *server) bool { return s.takes() && s.fullness(0)-emptiest >= unevenBy }) {
		return
	}
	for _, i := range rand.New(rand.NewPCG(uint64(p.Clock), 0)).Perm(len(whole)) {
		set := whole[i].Set
		for shard, id := range set.Servers {
			source := p.server(id)
			if !source.Takes || set.Room() == 0 || source.fullness(-set.Room())-emptiest < unevenBy {
				continue
			}
			if tries++; tries > eveningTries {
				return
			}
			if target := p.muchEmptier(set, shard); target != nil && p.startEvening(set, shard, target) {
				break
			}
		}
	}
}

// emptiest returns the lowest fullness of a server that takes shards.
func (f *Fleet) emptiest() float64 {
	least := 1.0
	for _, s := range f.servers {
		if s.takes() {
			least = min(least, s.fullness(0))
		}
	}
	return least
}

// muchEmptier returns nil unless a shard can go to such a server, and leave the racks as even as they are.
func (f *Fleet) muchEmptier(set *cluster.ShardSet, shard int) *server {
	source, others := f.server(set.Servers[shard]), f.spreadWithout(set, shard)
	return f.target(set, shard, func(s *server) bool {
		return source.fullness(-set.Room())-s.fullness(set.Room()) < unevenBy || others.inRack(s.rack) > others.inRack(source.rack)
	})
}

func (p *planning) startEvening(set *cluster.ShardSet, shard int, target *server) (started bool) {
	p.Uneven = true
	source, at := p.server(set.Servers[shard]), cluster.ShardAt{Shard: shard, Server: target.ID}
	due := (p.Rebalancing || p.spare(source) < 0) && !p.MovesPaused && set.Moved <= p.Cooled
	if !due || !p.budget.admit(Task{Set: set, Work: wire.Rebuild, Targets: []cluster.ShardAt{at}}, true) {
		return false
	}
	change := ChangeOf(set)
	change.Start = []cluster.ShardMove{{ShardAt: at, Cause: cluster.ShardRebalance}}
	p.Changes = append(p.Changes, change)
	p.reserve(source, -set.Room())
	p.reserve(target, set.Room())
	return true
}
