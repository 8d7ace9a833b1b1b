package plan

import (
	"slices"

	"causeway/internal/cluster"
)

// A set that lacks only one shard waits lonePatience times rebuild-after. It still has two to spare, and a rebuild reads k shards for one.
const lonePatience = 6

// Change is one step in a set's life, which the log takes only if the set is still of that Epoch.
type Change struct {
	Set   cluster.SetID
	Epoch cluster.Epoch
	// Digests, Data and Stored end its encoding.
	Digests      []cluster.Digest `cbor:",omitempty"`
	Data, Stored int64            `cbor:",omitempty"`
	Checked      bool             `cbor:",omitempty"`
	// Finish and Cancel end the moves of some shards.
	Finish, Cancel []int               `cbor:",omitempty"`
	Start          []cluster.ShardMove `cbor:",omitempty"`
}

// ChangeOf returns one that changes nothing yet.
func ChangeOf(set *cluster.ShardSet) Change { return Change{Set: set.ID, Epoch: set.Epoch} }

// departure says why a server should give up a shard, whatever its state, and whether that is due. Until then, a move that runs goes on.
func (f *Fleet) departure(s *server, h Health) (_ cluster.ShardCause, due bool) {
	patience := f.Settings.RebuildAfter
	if h.Spare() >= cluster.Parity-1 {
		patience *= lonePatience
	}
	switch hung := s != nil && s.Status != nil && s.Status.DiskHung; {
	case s == nil || s.DiskLost:
		return cluster.ShardLost, true
	case s.Draining:
		return cluster.ShardDrain, true
	case s.Maintenance:
		return "", false
	case s.Approved && (s.Down || s.Shunned):
		return cluster.ShardApproved, s.Failing >= f.Settings.EvacuateAfter
	case s.Down || hung:
		// The brakes let a set that has nothing to spare get one shard back.
		return cluster.ShardRebuild, s.Failing >= patience && (!s.Braked || h.Spare() <= 0)
	case s.Shunned:
		return cluster.ShardEvacuate, s.Failing >= f.Settings.EvacuateAfter && !s.Braked && s.Units == 0
	}
	return "", false
}

// cramped reports whether a server refuses to build a shard. It is the keeper's own rule.
func (f *Fleet) cramped(s *server, inPlace bool) bool {
	percent := f.Settings.FullPercent
	if inPlace {
		percent = 100
	}
	return s.works() && s.Status.Spare(percent) < cluster.ChunkSize
}

// needless returns the shards whose moves should be given up: the cause has passed, or the target will not do.
func (f *Fleet) needless(set *cluster.ShardSet, h Health) (shards []int) {
	for _, m := range set.Moves {
		target, source := f.server(m.Server), f.server(set.Servers[m.Shard])
		_, targetLeaves := f.departure(target, Health{Away: cluster.Parity})
		cause, _ := f.departure(source, h)
		healed := cause == "" && f.Condition(set, m.Shard).Readable()
		var lapsed bool
		switch m.Cause {
		case cluster.ShardFound:
			lapsed = healed || !target.works()
		case cluster.ShardSpread: // it has no cooldown, so another server's flap must not end it
			lapsed = targetLeaves || f.cramped(target, false) || !h.Serves()
		case cluster.ShardRebalance:
			lapsed = targetLeaves || f.cramped(target, false) || h.Unreadable() > 0
		default:
			lapsed = healed || targetLeaves || f.cramped(target, false)
		}
		targetRests := target.Maintenance && !target.Takes // the whole cluster's maintenance leaves Takes set
		if lapsed || targetRests && !m.Cause.Loss() {
			shards = append(shards, m.Shard)
		}
	}
	return shards
}

// wanted returns why a shard that is not moving should move now, if so.
func (f *Fleet) wanted(set *cluster.ShardSet, shard int, h Health) cluster.ShardCause {
	s := f.server(set.Servers[shard])
	if cause, due := f.departure(s, h); due {
		return cause
	}
	switch {
	case f.Condition(set, shard) == Lacking && f.cramped(s, set.Checked):
		return cluster.ShardCramped
	case h[Whole] < len(set.Servers) || !set.Checked || s.Maintenance:
		return ""
	case f.crowds(set, shard):
		return cluster.ShardSpread
	}
	return ""
}

// crowds reports whether a shard shares its machine with an earlier one, or its rack with too many. Servers can change both.
func (f *Fleet) crowds(set *cluster.ShardSet, shard int) bool {
	own, inRack := f.server(set.Servers[shard]), 0
	for _, id := range set.Servers[:shard] {
		if other := f.server(id); other.rack == own.rack {
			if inRack++; inRack == cluster.Parity || other.machine == own.machine {
				return true
			}
		}
	}
	return false
}

// found returns a server that still has a shard which cannot be read where it is placed.
func (f *Fleet) found(set *cluster.ShardSet, shard int, h Health) *server {
	if !set.Encoded() || f.Condition(set, shard).Readable() {
		return nil
	}
	for _, kept := range f.surplus[set.ID.Shard(shard)] {
		s, others := f.server(kept.server), f.spreadWithout(set, shard)
		if kept.digest != set.Digests[shard] || !s.works() || s.ID == set.Servers[shard] {
			continue
		}
		// A set that cannot be read takes it wherever it is.
		if !h.Serves() || f.Condition(set, shard) != Away && s.Takes && others.admits(s) {
			return s
		}
	}
	return nil
}

// starts returns the moves that a set should begin, and what holds any others back. It reserves their room.
func (f *Fleet) starts(in Input, h Health) (moves []cluster.ShardMove, wait Wait) {
	set := new(*in.Set)
	set.Moves = slices.Clone(set.Moves)
	for shard := range set.Servers {
		if _, moving := set.MoveOf(shard); moving {
			continue
		}
		target, cause := f.found(set, shard, h), cluster.ShardFound
		if target == nil {
			var held Wait
			target, cause, held = f.rebuildElsewhere(in, set, shard, h)
			wait = max(wait, held)
		}
		if target != nil {
			move := cluster.ShardMove{ShardAt: cluster.ShardAt{Shard: shard, Server: target.ID}, Cause: cause}
			moves, set.Moves = append(moves, move), append(set.Moves, move)
			f.reserve(target, set.Room())
		}
	}
	return moves, wait
}

func (f *Fleet) rebuildElsewhere(in Input, set *cluster.ShardSet, shard int, h Health) (*server, cluster.ShardCause, Wait) {
	source, cause := f.server(set.Servers[shard]), f.wanted(set, shard, h)
	if cause == "" && source.Braked && !source.Maintenance {
		return nil, "", Braked
	} else if cause == "" {
		return nil, "", Nothing
	}
	if !f.Condition(set, shard).Readable() && cause == cluster.ShardDrain {
		cause = cluster.ShardLost
	}
	switch {
	case !cause.Loss() && len(set.Moves) > 0, cause == cluster.ShardRebuild && source.Braked && len(set.Moves) > 0:
		return nil, "", Nothing
	case !h.Serves() && !in.HasSnapshot && !f.Condition(set, shard).Readable():
		return nil, "", TooFewShards
	case f.MovesPaused:
		return nil, "", Paused
	case cause.Cools(f.Level) && set.Moved > f.Cooled:
		return nil, "", Cooldown
	}
	if target := f.target(set, shard, nil); target != nil {
		return target, cause, Nothing
	}
	// Surplus is deleted only once the set is whole. So until then, to wait for a server that keeps none could be to wait for good.
	if h[Whole] < len(set.Servers) {
		holds := func(s *server) bool { return slices.Contains(set.Servers, s.ID) }
		if target := f.choose(f.spreadWithout(set, shard), set.Room(), holds); target != nil {
			return target, cause, Nothing
		}
	}
	return nil, "", NoPlace
}

// target leaves out the servers that keep another of the set's shards, which could not take it back if it were needed.
func (f *Fleet) target(set *cluster.ShardSet, shard int, unless func(*server) bool) *server {
	others := f.spreadWithout(set, shard)
	return f.choose(others, set.Room(), func(s *server) bool {
		if unless != nil && unless(s) {
			return true
		}
		for i, id := range set.Servers {
			if id == s.ID || i != shard && f.keepsSurplus(s.ID, set, i) {
				return true
			}
		}
		return false
	})
}
