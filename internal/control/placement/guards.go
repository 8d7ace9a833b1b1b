package placement

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why no command destroys a guarded snapshot, which is one that is locked or cloned.
//
// Data goes only with its volume, with a copy that is discarded, or with a disk that is given up. The volume cannot be deleted.
// The log does not know which snapshots a copy has, so before the other two the leader asks the copies (admin/guards.go).
// Accepting a copy needs no guard, since it quarantines the others.

// Guarded returns a volume's snapshots that are locked or cloned.
func (s *State) Guarded(id cluster.VolumeID) []cluster.Snapshot {
	return slices.DeleteFunc(slices.Clone(s.SnapshotsOf(id).List), func(p cluster.Snapshot) bool {
		return p.State != cluster.SnapshotReady || p.LockedUntil <= s.p.Clock.Now && !p.Cloned
	})
}

// GuardSnapshots refuses to destroy some of a volume's snapshots, if one is guarded at a reading of the log's clock.
func (s *State) GuardSnapshots(id cluster.VolumeID, now time.Duration, destroyed []cluster.SnapshotID) error {
	v := s.volumes[id]
	if v == nil {
		return nil
	}
	return s.guardSnapshotsAt(v, now, func(id cluster.SnapshotID) bool { return slices.Contains(destroyed, id) })
}

// guardVolume refuses to delete a volume that has a guarded snapshot.
func (s *State) guardVolume(v *volume) error {
	return cmp.Or(s.guardSnapshots(v, func(cluster.SnapshotID) bool { return true }), s.guardArchiveClones(v))
}

func (s *State) guardSnapshots(v *volume, harms func(cluster.SnapshotID) bool) error {
	return s.guardSnapshotsAt(v, s.p.Clock.Now, harms)
}

func (s *State) guardSnapshotsAt(v *volume, now time.Duration, harms func(cluster.SnapshotID) bool) error {
	return cmp.Or(v.Snapshots.Guard(v.Name, now, harms), s.guardClones(v, harms))
}

// guardQuarantined refuses to discard a copy unless the leader has found that each guarded snapshot can do without it.
// One may have been locked or cloned since the leader looked.
func (t *txn) guardQuarantined(u *Unit, spared []cluster.SnapshotID) error {
	return t.guardSnapshots(t.volumes[u.ID.Volume()], func(id cluster.SnapshotID) bool {
		unchecked := t.before(7) && cluster.Epoch(id) > u.Accepted
		return u.inDoubt() || !unchecked && !slices.Contains(spared, id)
	})
}

// guardedOnLostDisk reports whether a set-aside copy may leave the records with its server, as it could never be discarded:
// a disk that is lost cannot say that it lacks a snapshot. That deletes nothing, and if the disk turns up the copy is set aside again.
func (s *State) guardedOnLostDisk(u *Unit, server cluster.NodeID) bool {
	return s.Node(server).DeclaredLost() && !u.inDoubt() && len(s.Guarded(u.ID.Volume())) > 0
}

// WouldServe reports whether a unit would serve a snapshot once a server's copy, which holds h, is accepted.
func (s *State) WouldServe(u *Unit, server cluster.NodeID, h wire.Holding, id cluster.SnapshotID) bool {
	then := cluster.Unit{Incomplete: u.incompleteWith(server, h), LostAt: s.lostAt(u, server, h), Accepted: s.p.Epoch}
	return h.MayHave(id) && !then.LostSnapshot(id)
}

// guardAccept6 refuses to take a unit that serves a guarded snapshot back to a copy that would not.
// Later formats allow that, since it may be the way back from a comparison.
func (t *txn) guardAccept6(a *Accept, server cluster.NodeID) error {
	if !t.before(7) || !a.Closed {
		return nil
	}
	for _, h := range a.Copies {
		u := t.Unit(h.Unit)
		if u == nil || u.Lost || u.Outrun() != 0 {
			continue
		}
		err := t.guardSnapshots(t.volumes[h.Unit.Volume()], func(id cluster.SnapshotID) bool {
			return !u.LostSnapshot(id) && !t.WouldServe(u, server, h, id)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
