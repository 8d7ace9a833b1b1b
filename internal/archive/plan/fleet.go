// Package plan decides, for the managers' leader, where shards go and what work their sets need.
// It has no locks, clocks or I/O. No right answer rests on it, and it deletes nothing.
package plan

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Server is what the leader knows of one that has not been removed.
type Server struct {
	cluster.Node
	// Takes means that the log lets it be given new copies.
	Takes bool
	// Maintenance is its own, or the cluster's. Approved is for its rack's evacuation.
	DiskLost, Maintenance, Approved bool
	// Shunned means that a server verdict or a slow one names it, and no ambiguous one does.
	Shunned bool
	// Braked means that more servers are failing with it than one fault explains.
	Braked bool
	// Failing is how long it has been down, shunned or hung.
	Failing time.Duration
	// Units counts its copies of units, and UnitMoves those that it is sending or receiving.
	Units, UnitMoves int
	// Status is nil unless it has reported lately.
	Status *wire.Status
}

// Fleet is the leader's view at one moment.
type Fleet struct {
	Settings cluster.Settings
	// Salvages is set from cluster.SalvageLevel.
	Salvages bool
	Level    cluster.Level
	// Clock is the log's.
	Clock time.Duration
	// Cooled is the last epoch whose moves have served their cooldown.
	Cooled                   cluster.Epoch
	MovesPaused, Rebalancing bool
	// Gateways counts those that can work on sets.
	Gateways int

	servers []*server // by NodeID
	// racks has the servers that take shards, the emptiest of each rack first.
	racks [][]*server
	// A plan walks every shard, so it compares racks and machines by number.
	rackNumbers    map[string]int
	machineNumbers map[cluster.Machine]int
	troubles       map[placed]Condition
	// surplus has the servers that keep each shard beside its own.
	surplus map[cluster.UnitID][]spareShard
}

type server struct {
	Server
	rack, machine int
	// reserved is the room of the shards that it has yet to build.
	reserved int64
	// calm means that it has reported all its shards whole, and has no reason to give any up.
	calm bool
}

type placed struct {
	server cluster.NodeID
	shard  cluster.UnitID
}

type spareShard struct {
	server cluster.NodeID
	digest cluster.Digest
}

// Add takes a server.
func (f *Fleet) Add(s Server) {
	if short := int(s.ID) + 1 - len(f.servers); short > 0 {
		f.servers = append(f.servers, make([]*server, short)...)
	}
	if f.troubles == nil {
		f.troubles, f.surplus = map[placed]Condition{}, map[cluster.UnitID][]spareShard{}
		f.rackNumbers, f.machineNumbers = map[string]int{}, map[cluster.Machine]int{}
	}
	added := &server{Server: s, rack: number(f.rackNumbers, s.Rack), machine: number(f.machineNumbers, s.Machine())}
	f.servers[s.ID] = added
	if added.rack == len(f.racks) {
		f.racks = append(f.racks, nil)
	}
	if added.takes() {
		f.racks[added.rack] = append(f.racks[added.rack], added)
		f.reserve(added, 0)
	}
	if s.Status == nil || s.Status.Shards == nil {
		return
	}
	report := s.Status.Shards
	added.calm = added.works() && !s.Draining && !s.Shunned && len(report.Lacking)+len(report.Damaged) == 0
	for _, id := range report.Lacking {
		f.troubles[placed{s.ID, id}] = Lacking
	}
	for _, id := range report.Damaged {
		f.troubles[placed{s.ID, id}] = Damaged
	}
	for _, ref := range report.Surplus {
		f.surplus[ref.Unit] = append(f.surplus[ref.Unit], spareShard{s.ID, ref.Digest})
	}
}

// number returns a key's place in the order of first sight.
func number[K comparable](numbers map[K]int, key K) int {
	if _, seen := numbers[key]; !seen {
		numbers[key] = len(numbers)
	}
	return numbers[key]
}

// reserve promises some of a server's room, and keeps its rack in order.
func (f *Fleet) reserve(s *server, bytes int64) {
	s.reserved += bytes
	rack := f.racks[s.rack]
	if i := slices.Index(rack, s); i >= 0 {
		rack = slices.Delete(rack, i, i+1)
		i, _ = slices.BinarySearchFunc(rack, s.fullness(0), func(o *server, fullness float64) int { return cmp.Or(cmp.Compare(o.fullness(0), fullness), -1) })
		f.racks[s.rack] = slices.Insert(rack, i, s)
	}
}

// server returns nil for one that has been removed.
func (f *Fleet) server(id cluster.NodeID) *server {
	if int(id) < len(f.servers) {
		return f.servers[id]
	}
	return nil
}

// works reports whether a server is heard from, and has a disk that works.
func (s *server) works() bool {
	return s != nil && s.Status != nil && !s.Down && !s.DiskLost && !s.Status.DiskFailed && !s.Status.DiskHung
}

// Condition is a shard's.
type Condition uint8

// The conditions, from the best.
const (
	Whole Condition = iota
	// Damaged has some bad blocks.
	Damaged
	// Lacking is on a server that works, and has yet to build it.
	Lacking
	// Away is on a server that is down, or has not said that it has it.
	Away
	// Gone has lost its disk.
	Gone
)

func (c Condition) String() string {
	return [...]string{"whole", "damaged", "lacking", "away", "gone"}[c]
}

// Readable reports whether most of the shard can be read.
func (c Condition) Readable() bool { return c <= Damaged }

// Condition goes by the servers' reports. Silence never counts as a shard.
func (f *Fleet) Condition(set *cluster.ShardSet, shard int) Condition {
	s := f.server(set.Servers[shard])
	switch {
	case s == nil || s.DiskLost:
		return Gone
	case s.calm && set.Encoded() && s.Status.Shards.AsOf >= set.Dated:
		return Whole
	case !s.works():
		return Away
	case !set.Encoded():
		return Lacking
	}
	report := s.Status.Shards
	if report == nil || report.AsOf < set.Dated {
		return Away
	}
	condition, listed := f.troubles[placed{s.ID, set.ID.Shard(shard)}]
	if !listed && report.Truncated {
		return Away
	}
	return condition
}

// Health counts a set's shards by their Condition.
type Health [Gone + 1]int

// Health returns a set's.
func (f *Fleet) Health(set *cluster.ShardSet) (h Health) {
	for i := range set.Servers {
		h[f.Condition(set, i)]++
	}
	return h
}

// Unreadable counts the shards that give nothing now.
func (h Health) Unreadable() int { return h[Lacking] + h[Away] + h[Gone] }

// Serves reports whether enough shards are in reach to decode.
func (h Health) Serves() bool { return h.Unreadable() <= cluster.Parity }

// Spare returns how many more shards the set is sure to survive the loss of. It may be negative.
func (h Health) Spare() int { return cluster.Parity - h.Unreadable() - h[Damaged] }

// Surplus returns, by shard, the servers that keep one which no record places there.
func (f *Fleet) Surplus() map[cluster.UnitID][]cluster.NodeID {
	all := map[cluster.UnitID][]cluster.NodeID{}
	for id, kept := range f.surplus {
		for _, s := range kept {
			all[id] = append(all[id], s.server)
		}
	}
	return all
}

// keepsSurplus reports whether a server has one of a set's shards from before.
func (f *Fleet) keepsSurplus(id cluster.NodeID, set *cluster.ShardSet, shard int) bool {
	return slices.ContainsFunc(f.surplus[set.ID.Shard(shard)], func(s spareShard) bool { return s.server == id })
}

// Reserve sets room aside for the shards that some sets have yet to build.
func (f *Fleet) Reserve(sets []*cluster.ShardSet) {
	reserve := func(id cluster.NodeID, bytes int64) {
		if s := f.server(id); s != nil {
			f.reserve(s, bytes)
		}
	}
	for _, set := range sets {
		for _, m := range set.Moves {
			reserve(m.Server, set.Room())
			if m.Cause == cluster.ShardRebalance { // so that its server gives up no more than it should
				reserve(set.Servers[m.Shard], -set.Room())
			}
		}
		for shard, id := range set.Servers {
			if !set.Encoded() || f.Condition(set, shard) == Lacking {
				reserve(id, set.Room())
			}
		}
	}
}
