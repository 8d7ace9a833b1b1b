package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// lookUp tells a gateway what a name stands for, as of every command that had been answered when it asked.
func (l *leader) lookUp(ctx context.Context, from cluster.Identity, q wire.LookUp) (found wire.LookedUp, err error) {
	if err := l.doors.pass(ctx, q.Name); err != nil {
		return found, err
	}
	if err := l.log.Confirm(ctx, l.term); err != nil {
		return found, err
	}
	l.View(func(s *placement.State) {
		switch v := s.VolumeNamed(q.Name); {
		case s.Restoring() || s.Cluster() != q.Cluster || superseded(s, from, q.Joined):
			err = wire.Busy
		case s.Revoked().Covers(q.Credential):
			err = wire.Denied
		case v == nil:
			err = wire.NotFound
		default:
			found.Volume = *v
			found.Snapshot, _ = s.Export(v.ID, q.Snapshot)
			if _, isArchive := found.Snapshot.ID.Archive(); !isArchive {
				found.Earlier = s.SnapshotsOf(v.ID).Before(found.Snapshot.ID)
			}
		}
	})
	return found, err
}
