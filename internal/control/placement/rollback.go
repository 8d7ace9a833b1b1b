package placement

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
	"causeway/internal/control/snapshots"
)

// ActionRollBack returns a volume to a snapshot. storage/replica/conform.go says why one entry is enough.
const ActionRollBack Action = "rollback-volume"

// RollBack destroys the writes and snapshots that came after a snapshot, in a volume that is not open.
type RollBack struct {
	Volume   cluster.VolumeID
	Snapshot cluster.SnapshotID
	// Newest is the last snapshot that the operator has agreed to destroy.
	Newest cluster.SnapshotID
	// Since is an epoch after which every unit was found to have the snapshot.
	Since cluster.Epoch
}

func (s *State) checkRollBack(c *RollBack) error {
	v := s.volumes[c.Volume]
	if v == nil || v.Trash != nil {
		return ErrVolumeGone
	}
	snapshot, found := v.Snapshots.Ready(c.Snapshot)
	if !found {
		return snapshots.ErrGone
	}
	later := func(id cluster.SnapshotID) bool { return id > c.Snapshot }
	if err := cmp.Or(v.needsSizes(), s.guardSnapshots(v, later), s.checkNoneQuarantined(v, "would be rolled back too")); err != nil {
		return err
	}
	if slices.Max(v.Snapshots.IDs(cluster.SnapshotReady)) > c.Newest {
		return fmt.Errorf("volume %s has a new snapshot that this would destroy too, so nothing was done: run the command again", v.Name)
	}
	if err := s.checkUnreplaced(v, c.Since); err != nil {
		return err
	}
	units := v.Layout().Units(snapshot.Size)
	for i, u := range v.Records {
		if u.LostSnapshot(c.Snapshot) || u.Incomplete && i >= units {
			return SnapshotNotWhole(v.Name, snapshot.Name)
		}
	}
	return nil
}

// SnapshotNotWhole refuses a rollback to a snapshot that some unit has lost.
func SnapshotNotWhole(volume, snapshot string) error {
	return fmt.Errorf("part of snapshot %s@%s was lost, so nothing was done: `causeway volume clone` gives what is left of it", volume, snapshot)
}

func (t *txn) rollBack(c *RollBack) error {
	if err := t.checkRollBack(c); err != nil {
		return err
	}
	v := t.volumes[c.Volume]
	if err := t.checkClosed([]*volume{v}); err != nil {
		return err
	}
	snapshot, _ := v.Snapshots.Ready(c.Snapshot)
	set, destroyed := v.Snapshots.RolledBack(c.Snapshot)
	t.takeBack(v)
	t.setSnapshots(v, set)
	v.Rollback = cluster.Rollback{Epoch: t.p.Epoch, Snapshot: c.Snapshot, Units: v.Layout().Units(snapshot.Size)}
	for _, u := range v.Records {
		t.edit(u, func() {
			u.Swapped = t.p.Epoch
			v.stamp(u)
		})
	}
	t.touched = nil // no copy has changed its part
	t.decideVolume(v, ActionRollBack, fact.Fact{Kind: fact.RolledBack, Other: snapshot.Name, Names: destroyed})
	return nil
}

// spareRollback runs as a server's copy is accepted. One that is set aside comes back as it is. No rollback goes ahead beside such
// a copy, so if it has missed one, nobody knew of it then, and nobody agreed to destroy what only it has.
func (t *txn) spareRollback(u *Unit, server cluster.NodeID, h wire.Holding) {
	if u.returnsAfterRollback(server, h) && !t.before(7) {
		u.SparedRollback, u.Rollback = u.Rollback.Epoch, cluster.Rollback{}
	}
}

func (u *Unit) returnsAfterRollback(server cluster.NodeID, h wire.Holding) bool {
	return h.RolledBack < u.Rollback.Epoch && u.QuarantinedOn(server) != nil
}

// catchUpRollback takes a rollback that an earlier restore missed, unless it could destroy what has been written since.
func (r *restoration) catchUpRollback(v *volume, d wire.Described, missed cluster.Unseen) {
	if missed.Has(d.Rollback.Epoch) && !r.anyCopy(v, func(c found) bool { return c.Head.Epoch >= missed.Before }) {
		v.Rollback = d.Rollback
	}
}

func (r *restoration) anyCopy(v *volume, is func(found) bool) bool {
	return slices.ContainsFunc(v.Records, func(u *Unit) bool { return slices.ContainsFunc(r.copies[u.ID], is) })
}

// owesRollback reports whether a unit's record would destroy something in its newest copy.
func (r *restoration) owesRollback(u *Unit) bool {
	if len(r.copies[u.ID]) == 0 {
		return false
	}
	newest := slices.MaxFunc(r.copies[u.ID], func(a, b found) int { return a.Head.Compare(b.Head) })
	log, isAhead := r.logAhead(u, newest)
	isLogged := isAhead && r.line.fork.at == 0 && log.Named < u.Rollback.Epoch && u.Rollback.Epoch <= log.End.Head.Epoch // with later writes
	return !newest.Empty && newest.RolledBack < u.Rollback.Epoch && !isLogged
}

// reportedRollback returns the last rollback that an earlier restore found in a volume's copies. It closed the volume for
// that if need be, and an operator has dealt with it or has yet to. A disk that a restore did not see hears nothing after it.
func (r *restoration) reportedRollback(v *volume) (last cluster.Epoch) {
	for _, u := range v.Records {
		for _, c := range r.copies[u.ID] {
			sawIt := func(restore cluster.Unseen) bool { return c.RolledBack < restore.Before && restore.Before <= c.heard() }
			if slices.ContainsFunc(v.Dates.Unseen, sawIt) {
				last = max(last, c.RolledBack)
			}
		}
	}
	return last
}

// closeHalfRolledBack closes each volume whose description and copies disagree about a rollback, in which only some
// units may have taken part. To finish that rollback could destroy what was written in another history.
func (r *restoration) closeHalfRolledBack() {
	for _, v := range r.p.Volumes {
		unfinished := slices.ContainsFunc(v.Records, r.owesRollback)
		if unfinished {
			v.Rollback = cluster.Rollback{}
			r.extend(v, v.Size)
		}
		known := max(v.Rollback.Epoch, r.reportedRollback(v))
		if unfinished || r.anyCopy(v, func(c found) bool { return c.RolledBack > known }) {
			v.Readers, v.Writers, v.Given, v.Dates.Listed = []string{cluster.Nobody}, nil, nil, r.p.Restored
			r.disown(wire.Described{Description: cluster.Description{Volume: v.Volume}})
			r.note(fact.Fact{Kind: fact.HalfRolledBack, Name: v.Name})
		}
	}
}
