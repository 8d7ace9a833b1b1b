package snapshots

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// The log forgets a deleted snapshot only once every unit has. But a restore gives the log an older past, and an
// accepted loss gives a unit one. The set is then Doubted until every unit's table has been compared with it.
//
// No snapshot is deleted merely because the log lacks it. That needs proof of an earlier deletion: a unit that is
// merging it, or an ID that this very log gave out. Any other is listed again. That is safe even if it never became
// ready: the units that cut it did so at one instant, and the others give errors.

const recoveredPrefix = "recovered-"

// Pruned is what the units have said that bears on the log.
type Pruned struct {
	// Gone has the deleted snapshots that no unit has, or can begin. Unlisted and Merging are as in wire.Pruned.
	Gone, Unlisted, Merging []cluster.SnapshotID `cbor:",omitempty"`
	// Settles is the Doubted that this ends, or zero.
	Settles cluster.Epoch `cbor:",omitempty"`
	// Units, from level 7, has how many units the volume had at each snapshot since which it has gained some.
	Units map[cluster.SnapshotID]int `cbor:",omitempty" json:",omitempty"`
}

// WantsPruning reports whether the units must be asked.
func (s Set) WantsPruning() bool {
	return s.Doubted != 0 || len(s.IDs(cluster.SnapshotDeleting)) > 0
}

// Prune returns the question, but for its Units. epoch is the log's.
func (s Set) Prune(epoch cluster.Epoch) wire.Prune {
	return wire.Prune{Delete: s.IDs(cluster.SnapshotDeleting), Keep: s.IDs(cluster.SnapshotPending, cluster.SnapshotReady), AsOf: epoch}
}

// Weigh sums up the answers to Prune, for a volume of so many units. It returns what the log should hear, or nil.
// waits is as in wire.Pruned, and has the units that gave no answer under wire.NoRoute.
func (s Set) Weigh(answers []wire.Pruned, units int) (_ *Pruned, waits map[wire.Code]int) {
	var p Pruned
	var left []cluster.SnapshotID
	waits = map[wire.Code]int{wire.NoRoute: units}
	began := map[int]cluster.Epoch{}
	for _, a := range answers {
		maps.Copy(began, a.Began)
		left, p.Unlisted, p.Merging = union(left, a.Left), union(p.Unlisted, a.Unlisted), union(p.Merging, a.Merging)
		waits[wire.NoRoute] -= a.Answered
		for code, n := range a.Waits {
			waits[code] += n
		}
	}
	if waits[wire.NoRoute] == 0 {
		p.Gone = slices.DeleteFunc(s.IDs(cluster.SnapshotDeleting), func(id cluster.SnapshotID) bool { return slices.Contains(left, id) })
		p.Settles, p.Units = s.Doubted, unitsAt(union(p.Unlisted, s.IDs(cluster.SnapshotReady)), began, units)
	}
	maps.DeleteFunc(waits, func(_ wire.Code, n int) bool { return n == 0 })
	if len(p.Gone)+len(p.Unlisted)+len(p.Merging) == 0 && p.Settles == 0 {
		return nil, waits
	}
	return &p, waits
}

// unitsAt returns Pruned.Units.
func unitsAt(ids []cluster.SnapshotID, began map[int]cluster.Epoch, units int) map[cluster.SnapshotID]int {
	counts := map[cluster.SnapshotID]int{}
	for _, id := range ids {
		for last := units - 1; last > 0 && began[last] > cluster.Epoch(id); last-- {
			counts[id] = last
		}
	}
	return counts
}

// shorten ends each recovered snapshot where the first unit begins that came after it. Nothing has its exact size.
func (s *Set) shorten(units map[cluster.SnapshotID]int, v *cluster.Volume) {
	for id, count := range units {
		p := s.find(id)
		if p != nil && p.Wall == 0 && !p.Cloned {
			p.Size = min(p.Size, v.Layout().VolumeOffset(count, 0))
		}
	}
}

func union(a, b []cluster.SnapshotID) []cluster.SnapshotID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (s *Set) pruned(p *Pruned, e Entry) fact.Fact {
	var recovered []string
	for _, id := range union(p.Unlisted, p.Merging) {
		merging := slices.Contains(p.Merging, id)
		switch listed := s.find(id); {
		case listed != nil && merging:
			listed.State = cluster.SnapshotDeleting
		case listed != nil:
		case merging || e.Issued(cluster.Epoch(id)):
			s.insert(cluster.Snapshot{ID: id, State: cluster.SnapshotDeleting})
		default:
			name := s.freeName(fmt.Sprint(recoveredPrefix, id))
			s.insert(cluster.Snapshot{ID: id, State: cluster.SnapshotReady, Name: name, Size: e.Volume.Size})
			recovered = append(recovered, name)
		}
	}
	s.List = slices.DeleteFunc(s.List, func(old cluster.Snapshot) bool {
		return old.State == cluster.SnapshotDeleting && slices.Contains(p.Gone, old.ID)
	})
	if !e.Before7 {
		s.shorten(p.Units, e.Volume)
	}
	if p.Settles == s.Doubted {
		s.Doubted = 0
	}
	if recovered == nil {
		return fact.Fact{}
	}
	return fact.Fact{Kind: fact.SnapshotsRecovered, Name: e.Volume.Name, Names: recovered}
}

// Rebased returns a set from a catalog as it stands on a restored log's clock. The time since it last changed does not count.
func (s Set) Rebased(now time.Duration) Set {
	if len(s.List) == 0 {
		return s
	}
	shift := now - s.Changed
	s.List, s.Changed = slices.Clone(s.List), now
	for i := range s.List {
		s.List[i].Taken += shift
		if s.List[i].LockedUntil != 0 {
			s.List[i].LockedUntil += shift
		}
	}
	return s
}

// Restored returns the set as a restore leaves it. A pending snapshot may have become ready in
// the log that was lost. So it is forgotten and not deleted, and the units say whether they have it.
func (s Set) Restored(epoch cluster.Epoch) Set {
	s.List = slices.DeleteFunc(slices.Clone(s.List), func(p cluster.Snapshot) bool { return p.State == cluster.SnapshotPending })
	s.Doubted = epoch
	return s
}
