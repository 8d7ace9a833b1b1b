package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// Why no archive is deleted while a unit needs it.
//
// No entry drops a block: the leader asks the units, which judge for themselves (storage/replica/bases.go). It asks only once
// the log counts the archive as a base, and from then on nothing deletes that but its volume's own deletion. The log stops counting
// it only when every unit has closed its table and filled its holes, or has taken a later base, with no copy stale or set aside.
//
// A copy from before that needs the archive again if an operator accepts it, and so may one that a restore finds. Each says so itself.

// ActionShed is that of each stage.
const ActionShed Action = "shed-copies"

// setStage returns the archive as it then is.
func (t *txn) setStage(v *volume, a cluster.Archive, stage cluster.ShedStage) cluster.Archive {
	a.Stage, a.Staged = stage, t.epoch().epoch
	if a.IsBase() {
		a.Trashed, a.Until = 0, 0
	}
	v.setArchive(a)
	t.index.promise(v)
	t.noteClones(v.ID)
	return a
}

// EndShedding says that the units have dropped all that they can.
type EndShedding struct {
	ArchiveRef
	// Rebased, unless zero, is an epoch after which every unit has given up the volume's earlier bases, and all of this one's servers have shown their shards.
	Rebased cluster.Epoch `cbor:",omitempty"`
}

// endShedding puts the archives that this one has replaced in the trash, unless a clone or a lock keeps one.
func (t *txn) endShedding(v *volume, a cluster.Archive, rebased cluster.Epoch) error {
	if a.Stage != cluster.Shedding {
		return nil
	}
	if err := t.checkReleasable(v, rebased); err != nil && rebased != 0 {
		return err
	}
	t.decideArchive(v, t.setStage(v, a, cluster.Shed), ActionShed, fact.Fact{Kind: fact.CopiesShed})
	for _, earlier := range v.Archives {
		if rebased != 0 && earlier.IsBase() && earlier.ID < a.ID {
			earlier = t.setStage(v, earlier, cluster.Released)
			t.decideArchive(v, earlier, ActionShed, fact.Fact{Kind: fact.ArchiveReplaced, Value: a.Name()})
			_ = t.deleteArchive(v, earlier, false) // if refused, it stays as a copy
		}
	}
	return nil
}

// checkReleasable refuses to go by what a volume's primaries have said since an epoch, if some copy may differ from theirs.
func (s *State) checkReleasable(v *volume, since cluster.Epoch) error {
	if err := s.CheckFlatten(v.ID); err != nil {
		return err
	}
	if slices.ContainsFunc(v.Records, func(u *Unit) bool { return !u.AllCurrent() || u.inDoubt() }) {
		return errors.New("the volume still depends on its archive, because one of its copies is not current: " +
			"run the command again once `causeway status` shows that all are")
	}
	return cmp.Or(s.checkUnreplaced(v, since), s.checkNoneQuarantined(v, "may need its archive"))
}

func (t *txn) beginFlattening(v *volume, a cluster.Archive) error {
	t.result.Volume = v.Volume
	if a.Stage == cluster.Shedding || a.Stage == cluster.Shed {
		t.decideArchive(v, t.setStage(v, a, cluster.BeingFlattened), ActionShed, fact.Fact{Kind: fact.CopiesReturning})
	}
	return nil
}

// CheckFlatten refuses to free a volume from a base that may have what one of its units has lost. A flattening passes over
// lost chunks, since they may have been written after the archive. So only a clone of the archive gets those bytes back.
func (s *State) CheckFlatten(id cluster.VolumeID) error {
	v := s.volumes[id]
	if v == nil {
		return ErrVolumeGone
	}
	base, _ := v.Base()
	lostArchived := func(u *Unit) bool { return u.Incomplete && v.Layout().Below(u.ID.Index(), base.Size) > 0 }
	if !slices.ContainsFunc(v.Records, lostArchived) {
		return nil
	}
	return fmt.Errorf("volume %s has lost data that only its archive has, so it keeps that: run `causeway volume clone %[1]s@%s NEW` "+
		"and flatten the clone, copy what else you need, and then delete %[1]s", v.Name, base.Name())
}

// releaseBases takes the word that each unit has refused every archive up to one, and has no hole left.
func (t *txn) releaseBases(v *volume, c *Flattened) error {
	if err := t.checkReleasable(v, c.Since); err != nil {
		return err
	}
	for _, a := range v.Archives {
		if a.IsBase() && a.ID <= c.Base {
			t.decideArchive(v, t.setStage(v, a, cluster.Released), ActionShed, fact.Fact{Kind: fact.CopiesBack})
		}
	}
	return nil
}

// guardBase refuses to delete an archive that a unit may need.
//
// Managers on old disks may have forgotten that it became a base, and only the units' servers can show them that.
func (s *State) guardBase(v *volume, a cluster.Archive) error {
	switch {
	case a.IsBase():
		return fmt.Errorf("volume %s reads its data from archive %s, so nothing was done: run `causeway volume flatten %[1]s` first, "+
			"or delete the volume", v.Name, a.Name())
	case a.Replaces && !s.MayPrune(v.ID):
		return fmt.Errorf("some of volume %s's servers have not been heard since the managers restarted, and may need archive %s, "+
			"so nothing was done: see `causeway status`", v.Name, a.Name())
	case a.Stage == cluster.Released:
		return s.checkNoneQuarantined(v, "may need its archive")
	}
	return nil
}

// checkOldest refuses to shed to an archive of any but a volume's oldest snapshot, since the older ones would need the blocks.
func (v *volume) checkOldest(snapshot cluster.Snapshot) error {
	oldest, _ := v.Snapshots.Ready(slices.Min(v.Snapshots.IDs(cluster.SnapshotReady)))
	if base, found := v.Base(); found && base.Snapshot == oldest.ID {
		return fmt.Errorf("volume %s already has the archive %s, of its oldest snapshot: to archive what came later, first run `causeway snapshot delete %[1]s@%[3]s`",
			v.Name, base.Name(), oldest.Name)
	}
	if oldest.ID == snapshot.ID {
		return nil
	}
	return fmt.Errorf("only an archive of the oldest snapshot can take the place of the copies, so nothing was done: "+
		"archive %s@%s, delete the snapshots before %s, or add --keep-copies", v.Name, oldest.Name, snapshot.Name)
}

// CheckReplacing is checkOldest for a snapshot that is ready.
func (s *State) CheckReplacing(id cluster.VolumeID, snapshot cluster.Snapshot) error {
	if _, found := s.SnapshotsOf(id).Ready(snapshot.ID); !found {
		return nil // the log refuses it
	}
	return s.volumes[id].checkOldest(snapshot)
}

// CheckShed returns why no block may be shed to a set now, if so. The units check their own part again.
func (s *State) CheckShed(ref ArchiveRef, set *cluster.ShardSet) error {
	v := s.volumes[ref.Volume]
	if v == nil || v.Trash != nil {
		return ErrVolumeGone
	}
	a, _ := v.Archive(ref.Archive)
	switch {
	case a.Stage != cluster.Shedding || s.ShardSet(set.ID) != set || !s.MayPrune(v.ID) || v.SizesUnknown:
		return errors.New("its record has changed, or some of its volume's servers have not been heard")
	case len(v.Snapshots.List) == 0 || v.Snapshots.List[0].ID != a.Snapshot:
		return errors.New("an older snapshot has yet to be deleted")
	case !s.isSpread(set.Servers):
		return errors.New("a machine or a rack has too many of its shards")
	}
	from := int64(set.ID.Index()) * a.Code.SetSize()
	for x := range v.Layout().Extents(from, min(a.Code.SetSize(), a.Size-from)) {
		switch u := s.Unit(cluster.UnitOf(v.ID, x.Unit)); {
		case u == nil || u.Incomplete:
			return fmt.Errorf("unit %d of its volume has lost data", x.Unit)
		case !u.AllCurrent() || u.inDoubt() || u.Target != 0 || len(u.Retained()) > 0:
			return fmt.Errorf("a copy of its volume's unit %d is stale, moving or set aside", x.Unit)
		}
	}
	return nil
}

// shedBytes returns how much of a unit an archive has in place of its copies. The allocator does not count on those being written again.
func (v *volume) shedBytes(unit int) int64 {
	if a, found := v.Base(); found && a.Stage == cluster.Shed {
		return v.Layout().Below(unit, min(a.Size, v.Size))
	}
	return 0
}

// rejoinBases has the log count an archive as a base again, as a copy that needs it is accepted.
func (t *txn) rejoinBases(copies []wire.Holding) {
	for _, h := range copies {
		v := t.volumes[h.Unit.Volume()]
		if v == nil || !h.NeedsBase {
			continue
		}
		if a, found := v.ArchiveWithKey(h.Base.Key); found && !a.IsBase() {
			t.setStage(v, a, cluster.BeingFlattened)
			t.epoch().volumes = append(t.epoch().volumes, v.ID)
		}
	}
}

// lacksBase reports whether a copy leaves blocks to an archive that has been destroyed.
func (s *State) lacksBase(h wire.Holding) bool {
	if !h.NeedsBase {
		return false
	}
	_, found := s.Volume(h.Unit.Volume()).ArchiveWithKey(h.Base.Key)
	return !found
}

// restoreStage goes by the copies' tables, since the backup and the catalogs may be older. A disk that is missing or old may hide a table.
// The leader compares each row again before it is shed, so the stage says nothing of what was proved.
func (r *restoration) restoreStage(v *volume, a cluster.Archive) cluster.Archive {
	needed := r.anyCopy(v, func(c found) bool { return c.NeedsBase && c.Base.Key == a.Key })
	closed := r.anyCopy(v, func(c found) bool { return c.Base.Highest >= a.ID && !c.Base.Open })
	mayHaveBegun := a.State == cluster.ArchiveReady || a.State == cluster.ArchiveEncoding && (len(r.gone) > 0 || r.anyOld)
	switch {
	case !a.Replaces, a.Stage == cluster.Released && !needed:
		return a
	case closed || a.Stage == cluster.Released:
		a.Stage = cluster.BeingFlattened
	case a.Stage == cluster.Unshed && (needed || mayHaveBegun):
		a.Stage = cluster.Shedding
	case a.Stage == cluster.Unshed:
		return a
	}
	a.State, a.Staged, a.Trashed, a.Until = cluster.ArchiveReady, r.p.Epoch, 0, 0
	return a
}
