package placement

import (
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
	"causeway/internal/control/snapshots"
)

// A clone's copy knows which blocks are its parent's, but not who that is. Where the record does not say either, those
// blocks give errors. So a volume is joined to its parent again when such a copy comes to serve.

// needsFormerParent reports whether a copy may be from before its volume was flattened. Every current copy has been filled.
func (s *State) needsFormerParent(u *Unit, server cluster.NodeID, h wire.Holding) bool {
	v := s.volumes[u.ID.Volume()]
	filled := h.Head.Epoch >= v.Flattened.Epoch || u.Current(server) && !u.inDoubt()
	return v.Parent == cluster.Parent{} && !filled
}

func (s *State) isReadable(p cluster.Parent) bool {
	_, found := s.ParentSnapshot(p)
	return found && !s.inTrash(p.Volume)
}

// rejoinParents makes a flattened volume a clone again, as an earlier copy of it is accepted.
func (t *txn) rejoinParents(a *Accept, server cluster.NodeID) {
	for _, h := range a.Copies {
		u, v := t.Unit(h.Unit), t.volumes[h.Unit.Volume()]
		if u == nil || !t.needsFormerParent(u, server, h) {
			continue
		}
		from := v.Flattened.From
		if _, exists := t.ParentSnapshot(from); exists { // even in the trash, which it may leave
			open := t.epoch()
			v.Parent, open.volumes = v.Flattened.From, append(open.volumes, v.ID)
			t.noteClones(v.Parent.Volume)
		}
	}
}

// LacksParent reports whether a restore has found a volume to be a clone, and not whose.
func (s *State) LacksParent(name string) bool {
	v := s.volumeNames[name]
	return v != nil && v.Written != nil && v.Written.Inherits
}

// statedInheritance checks an operator's word on a recovered clone's parent, and returns how far that reaches.
//
// A snapshot that was itself recovered has its volume's last size, which may be too large. Only a unit's own word lowers that, since too small a reach gives zeros for data.
func (s *State) statedInheritance(v *volume, found *written, c *StateSizes, layout cluster.Layout) (int64, error) {
	if c.Parent == (cluster.Parent{}) {
		return 0, nil
	}
	if !s.isReadable(c.Parent) {
		return 0, snapshots.ErrGone
	}
	parent := s.volumes[c.Parent.Volume]
	snapshot, _ := s.ParentSnapshot(c.Parent)
	switch {
	case !found.Inherits:
		return 0, fmt.Errorf("the restore did not find that %s reads from a parent: leave --parent out", v.Name)
	case parent.ID >= v.ID:
		return 0, fmt.Errorf("volume %s was made after %s, so it is not its parent", parent.Name, v.Name)
	case layout != parent.Layout():
		return 0, fmt.Errorf("a clone has its parent's layout: give the one that `causeway volume show %s` prints", parent.Name)
	}
	inherited := min(snapshot.Size, roundUp(c.Size, sector))
	for unit, end := range found.ParentEnds {
		if end < layout.UnitSize {
			inherited = min(inherited, layout.VolumeOffset(unit, end))
		}
	}
	return inherited, nil
}

// Orphan is what the primaries say of a clone that was recovered without its parent. Some leave blocks to that.
type Orphan struct {
	Volume cluster.VolumeID
	// ParentEnds is as in written.
	ParentEnds map[int]int64
}

// adopt joins such a clone to its parent. Only blocks that gave errors change, and the units that were never written.
func (t *txn) adopt(v *volume, c *StateSizes) error {
	stated := volume{}
	if err := stated.setLayout(c.Size, c.UnitSize, c.Stripe); err != nil {
		return err
	}
	switch {
	case v.ID != c.Orphan.Volume || v.Parent != cluster.Parent{} || v.Inherited != 0:
		return fmt.Errorf("volume %s lacks no parent", v.Name)
	case stated.Layout() != v.Layout() || roundUp(c.Size, sector) != v.Size || c.Shared != v.Shared || c.Rename != "":
		return fmt.Errorf("only the parent of %s can still be stated: leave --as out, and give the rest as `causeway volume show %[1]s` prints it", v.Name)
	}
	inherited, err := t.statedInheritance(v, &written{Inherits: true, ParentEnds: c.Orphan.ParentEnds}, c, v.Layout())
	if err != nil {
		return err
	}
	joined := v.Volume
	joined.Parent, joined.Inherited = c.Parent, inherited
	for unit, end := range c.Orphan.ParentEnds {
		if end != joined.InheritedBy(unit) {
			return fmt.Errorf("the units of %s do not fit a parent of that size: check the snapshot, or copy what you need from it", v.Name)
		}
	}
	v.Volume = joined
	for _, u := range v.Records {
		t.edit(u, func() { v.stamp(u) })
	}
	t.noteClones(c.Parent.Volume)
	t.decideVolume(v, ActionRestore, fact.Fact{Kind: fact.ParentStated, Other: t.ParentName(c.Parent)})
	return nil
}
