package placement

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
	"causeway/internal/control/snapshots"
)

// This file keeps the records of volumes' snapshots. Package snapshots has their rules.

var snapshotActions = map[fact.Kind]Action{
	fact.SnapshotTaken: "create-snapshot", fact.SnapshotDeleted: "delete-snapshot", fact.SnapshotLocked: "lock-snapshot",
	fact.ScheduleSet: "schedule-snapshots", fact.ScheduleEnded: "schedule-snapshots",
	fact.SnapshotsMissed: "miss-snapshots", fact.SnapshotsRecovered: "recover-snapshots",
}

// ErrVolumeGone refuses a command for snapshots whose volume was deleted after it was looked up.
var ErrVolumeGone = errors.New("that volume has just been deleted, so nothing was done: see `causeway volume list --trash`")

// SnapshotsOf returns a volume's snapshots.
func (s *State) SnapshotsOf(id cluster.VolumeID) snapshots.Set {
	if v := s.volumes[id]; v != nil {
		return v.Snapshots
	}
	return snapshots.Set{}
}

// SnapshotSets yields the snapshots of every volume whose sizes are known, in the trash too.
func (s *State) SnapshotSets() iter.Seq2[cluster.VolumeID, snapshots.Set] {
	return func(yield func(cluster.VolumeID, snapshots.Set) bool) {
		for _, v := range s.p.Volumes {
			if !v.SizesUnknown && !yield(v.ID, v.Snapshots) {
				return
			}
		}
	}
}

// DueSnapshot returns what a volume's schedule asks for at a time of day, or nil. In the trash it asks for nothing.
func (s *State) DueSnapshot(id cluster.VolumeID, wall time.Time) *snapshots.Request {
	if s.inTrash(id) {
		return nil
	}
	return s.SnapshotsOf(id).Due(wall.UnixNano())
}

// CheckSnapshot returns what the log would refuse a request with.
func (s *State) CheckSnapshot(id cluster.VolumeID, q *snapshots.Request) error {
	v := s.volumes[id]
	if v == nil || v.Trash != nil {
		return ErrVolumeGone
	}
	if err := v.needsSizes(); err != nil {
		return err
	}
	return cmp.Or(v.checkSnapshotName(q.Name), v.Snapshots.Check(q, v.Name))
}

// MayPrune reports whether a volume's units may be told of deletions. A log that has lost its end may give up a
// snapshot that then became ready, or was locked. So it first hears each server that could show it that (gap.go).
func (s *State) MayPrune(id cluster.VolumeID) bool {
	unheard := func(u *Unit) bool { return slices.ContainsFunc(u.CurrentCopies(), s.isUnheard) }
	return !s.p.Restoring && !slices.ContainsFunc(s.UnitsOf(id), unheard)
}

// NoFormerCopies reports whether a volume has no source and no closed log, nor a source that was given up and may have blocks yet to be kept in files.
func (s *State) NoFormerCopies(id cluster.VolumeID) bool {
	unsaved := func(server cluster.NodeID) bool {
		n := s.Node(server)
		return n != nil && n.GivenUp && !n.Removed
	}
	givenUp := s.GivenUp()
	isKept := func(log KeptLog) bool { return !givenUp(log.Server) }
	return !slices.ContainsFunc(s.UnitsOf(id), func(u *Unit) bool {
		return len(u.Sources) > 0 || slices.ContainsFunc(u.Dropped, unsaved) || slices.ContainsFunc(u.Closed, isKept)
	})
}

// Clock returns the log's clock at a stamp. With the zero Stamp, that is as of the last entry.
func (s *State) Clock(at Stamp) time.Duration {
	now, _ := s.p.Clock.at(at)
	return now
}

func (t *txn) changeSnapshots(c *snapshots.Command) error {
	v := t.volumes[c.Volume]
	if v == nil || v.Trash != nil && (c.Begin != nil || c.Ready != nil || c.Lock != nil) {
		return ErrVolumeGone
	}
	if err := t.guardClones(v, func(id cluster.SnapshotID) bool { return id == c.Delete }); err != nil {
		return err
	}
	if c.Ready != nil && v.checkSnapshotName(c.Ready.Name) != nil {
		return snapshots.ErrOvertaken
	}
	outcome, err := v.Snapshots.Apply(c, snapshots.Entry{
		Moment:  snapshots.Moment{Now: t.p.Clock.Now, Wall: t.cmd.Stamp.Wall},
		Epoch:   t.p.Epoch + 1 + t.p.Skip,
		Volume:  &v.Volume,
		Issued:  func(e cluster.Epoch) bool { return e > t.p.Restored && t.Knows(e) },
		Before7: t.before(7),
	})
	if err != nil {
		return err
	}
	t.setSnapshots(v, outcome.Set)
	if outcome.Fact.Kind == fact.SnapshotsRecovered {
		t.noteClones(v.ID)
	}
	t.result.Volume = v.Volume
	if outcome.Fact.Kind == "" {
		t.close()
		return nil
	}
	t.decide(Decision{Action: snapshotActions[outcome.Fact.Kind], Volumes: []string{v.Name}, Fact: outcome.Fact})
	return nil
}

// setSnapshots tells only the volume's servers, for their catalogs. A gateway asks the leader at each handshake.
func (t *txn) setSnapshots(v *volume, set snapshots.Set) {
	c := t.epoch()
	v.Snapshots, c.snapshots = set, append(c.snapshots, v.ID)
	t.noteRetired(v.Name)
}

// doubtSnapshots follows an accepted loss. The copy may have snapshots that were deleted, and lack the cut of a pending one.
func (t *txn) doubtSnapshots(volumes []*volume, a *Accept) {
	layered := map[cluster.VolumeID]bool{}
	for _, h := range a.Copies {
		layered[h.Unit.Volume()] = layered[h.Unit.Volume()] || h.Snapshot != 0
	}
	for _, v := range volumes {
		if layered[v.ID] || len(v.Snapshots.List) > 0 {
			set := v.Snapshots.GiveUpPending()
			set.Doubted = t.epoch().epoch
			t.setSnapshots(v, set)
		}
	}
}

// describedSnapshots returns a catalog's snapshots on this log's clock.
func (r *restoration) describedSnapshots(d *cluster.Description) snapshots.Set {
	return snapshots.Set(d.Snapshots).Rebased(r.p.Clock.Now)
}

// restoreSnapshots has the leader compare each volume's snapshots with its units', if either knows of any.
func (r *restoration) restoreSnapshots() {
	layered := func(u *Unit) bool {
		return slices.ContainsFunc(r.copies[u.ID], func(c found) bool { return c.Snapshot != 0 })
	}
	for _, v := range r.p.Volumes {
		if len(v.Snapshots.List) > 0 || slices.ContainsFunc(v.Records, layered) {
			v.Snapshots = v.Snapshots.Restored(r.p.Restored)
		}
	}
}
