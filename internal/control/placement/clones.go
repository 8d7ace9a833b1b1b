package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
	"causeway/internal/control/snapshots"
)

// A clone's data is partly its parent's. So while it has one, even in the trash, nothing
// deletes that snapshot, rolls back past it, or moves its volume to the trash.

// ActionFlatten frees a clone from its parent.
const ActionFlatten Action = "flatten-volume"

// Flattened says that each of a clone's units has been found, after an epoch, to inherit nothing.
type Flattened struct {
	Volume cluster.VolumeID
	Since  cluster.Epoch
	// MayRetry, from level 9, keeps ErrFlattenedOnce from being the request's outcome, so that the leader can propose it again.
	MayRetry bool `cbor:",omitempty" json:",omitempty"`
}

// ErrFlattenedOnce keeps a clone's parent while one of its units is on one copy.
var ErrFlattenedOnce = errors.New("the volume is still a clone, because part of what it copied is on one copy: " +
	"run the command again once `causeway status` shows that it has two")

// Clones returns the names of a volume's clones, by snapshot.
func (s *State) Clones(id cluster.VolumeID) map[cluster.SnapshotID][]string {
	clones := map[cluster.SnapshotID][]string{}
	for _, v := range s.p.Volumes {
		if v.Parent.Volume == id {
			clones[v.Parent.Snapshot] = append(clones[v.Parent.Snapshot], v.Name)
		}
	}
	return clones
}

// ParentName returns VOLUME@SNAPSHOT, "lost" if a restore or an accepted loss has left none, or nothing for the zero Parent.
func (s *State) ParentName(p cluster.Parent) string {
	snapshot, found := s.ParentSnapshot(p)
	switch {
	case p == cluster.Parent{}:
		return ""
	case !found:
		return "lost"
	}
	return cluster.SnapshotExport(s.volumes[p.Volume].Name, snapshot.Name)
}

// inherit makes a new volume, whose layout is set, a clone.
func (s *State) inherit(v *volume, p cluster.Parent, size int64) error {
	parent := s.volumes[p.Volume]
	snapshot, found := s.ParentSnapshot(p)
	if !found || parent.Trash != nil {
		return snapshots.ErrGone
	}
	if err := parent.needsSizes(); err != nil {
		return err
	}
	if v.Layout() != parent.Layout() || size != snapshot.Size {
		return errors.New("a clone must have its parent's size and layout")
	}
	ancestors := 0
	for a := parent; a != nil; a = s.volumes[a.Parent.Volume] {
		ancestors++
		if ancestors > cluster.MaxAncestors {
			return fmt.Errorf("volume %s already reads through %d others, which is the limit: run `causeway volume flatten %[1]s` first",
				parent.Name, cluster.MaxAncestors)
		}
	}
	v.Parent, v.Inherited = p, size
	return nil
}

// noteClones follows a change in a volume's clones.
func (t *txn) noteClones(id cluster.VolumeID) {
	if v := t.volumes[id]; v != nil {
		t.setSnapshots(v, v.Snapshots.WithClones(t.pins(v)))
	}
}

// guardClones refuses a command if it would harm a snapshot that has clones.
func (s *State) guardClones(v *volume, harms func(cluster.SnapshotID) bool) error {
	if err := s.guardArchives(v, harms); err != nil {
		return err
	}
	for _, p := range v.Snapshots.List {
		if p.Cloned && p.State == cluster.SnapshotReady && harms(p.ID) {
			clones := s.Clones(v.ID)[p.ID]
			return fmt.Errorf("snapshot %s@%s has %s (%s), so nothing was done: run `causeway volume flatten` on each, "+
				"or delete it and empty it from the trash",
				v.Name, p.Name, words.Count(len(clones), "clone"), words.Some(clones, len(clones)))
		}
	}
	return nil
}

func (t *txn) flattened(c *Flattened) error {
	v := t.volumes[c.Volume]
	if v == nil || v.Trash != nil {
		return ErrVolumeGone
	}
	t.result.Volume = v.Volume
	parent := v.Parent
	if parent == (cluster.Parent{}) {
		return nil
	}
	if err := cmp.Or(t.checkUnreplaced(v, c.Since), t.checkNoneQuarantined(v, "may need its parent")); err != nil {
		return err
	}
	if err := t.CheckFlattenedTwice(v.ID); err != nil {
		return err
	}
	v.Parent = cluster.Parent{}
	if !t.before(7) {
		v.Flattened = cluster.Flattening{Epoch: t.epoch().epoch, From: parent}
	}
	t.noteClones(parent.Volume)
	t.decideVolume(v, ActionFlatten, fact.Fact{Kind: fact.Flattened, Other: t.ParentName(parent)})
	return nil
}

// restoreClones keeps each parent out of the trash, where no gateway could read it. A clone that was destroyed serves nothing, and needs none.
func (r *restoration) restoreClones() {
	for _, v := range r.p.Volumes {
		parent := r.volumes[v.Parent.Volume]
		if parent == nil || parent.Trash == nil || r.deleted[v.ID] {
			continue
		}
		parent.Trash, r.redefined[parent.ID] = nil, true
		said := slices.IndexFunc(r.notes, func(f fact.Fact) bool { return f.Kind == fact.StaysInTrash && f.Name == parent.Name })
		if said >= 0 {
			r.notes = slices.Delete(r.notes, said, said+1)
		}
		r.note(fact.Fact{Kind: fact.ParentUndeleted, Name: parent.Name, Other: v.Name})
	}
	for _, v := range r.p.Volumes {
		if len(v.Snapshots.List) > 0 {
			v.Snapshots = v.Snapshots.WithClones(r.Clones(v.ID))
		}
	}
}

// CheckFlattenedTwice returns ErrFlattenedOnce, or nil if each of a volume's units has two current copies.
func (s *State) CheckFlattenedTwice(id cluster.VolumeID) error {
	if slices.ContainsFunc(s.UnitsOf(id), func(u *Unit) bool { return u.Degraded }) {
		return ErrFlattenedOnce
	}
	return nil
}
