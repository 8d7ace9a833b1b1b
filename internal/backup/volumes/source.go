package volumes

import (
	"context"
	"errors"
	"fmt"

	"causeway/internal/backup"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend"
)

type source struct {
	*Cluster
	volume   admin.Volume
	schedule admin.Retention
}

// Source returns the volume that now has a name.
func (c *Cluster) Source(ctx context.Context, name string) (backup.Source, error) {
	v, err := c.admin.Volume(ctx, name)
	if err != nil {
		return nil, err
	}
	schedule, err := c.admin.SnapshotSchedule(ctx, name)
	return source{c, v, schedule.Retention}, err
}

func (s source) Describe() (backup.Origin, backup.Shape) {
	shape, r := shapeOf(s.volume), s.schedule
	shape.Schedule = backup.Schedule{Hourly: r.Hourly, Daily: r.Daily, Weekly: r.Weekly, LockSeconds: r.LockSeconds}
	for _, l := range s.volume.Limits {
		shape.Limits = append(shape.Limits, backup.Limit(l))
	}
	return backup.Origin{Cluster: s.Name, VolumeID: s.volume.ID}, shape
}

func shapeOf(v admin.Volume) backup.Shape {
	return backup.Shape{
		UnitSize: v.UnitSize, Stripe: v.Stripe, StripeWidth: v.StripeWidth,
		Copies: v.Copies, Shared: v.Shared, Readers: v.Readers, Writers: v.Writers,
	}
}

func snapshotOf(s admin.Snapshot) backup.Snapshot {
	return backup.Snapshot{Name: s.Name, ID: s.ID, Size: s.Size, Taken: s.Taken}
}

func (s source) Snapshots(ctx context.Context) (ready []backup.Snapshot, _ error) {
	all, err := s.admin.Snapshots(ctx, s.volume.Name)
	for _, one := range all {
		if one.State == admin.SnapshotReady {
			ready = append(ready, snapshotOf(one))
		}
	}
	return ready, err
}

func (s source) Take(ctx context.Context, name string) (backup.Snapshot, error) {
	taken, err := s.admin.CreateSnapshot(ctx, admin.NewSnapshot{Volume: s.volume.Name, Name: name})
	return snapshotOf(taken), err
}

func (s source) Drop(ctx context.Context, old backup.Snapshot) error {
	_, err := s.admin.DeleteSnapshot(ctx, admin.SnapshotRef{Volume: s.volume.Name, Name: old.Name, ID: old.ID})
	if hasCode(err, admin.NotFound) {
		return nil
	}
	return logged(err)
}

func (s source) Open(ctx context.Context, of backup.Snapshot) (backup.Device, error) {
	device, err := s.open(ctx, cluster.SnapshotExport(s.volume.Name, of.Name), s.volume.ID, of.ID)
	if errors.Is(err, frontend.ErrDenied) || errors.Is(err, frontend.ErrUnknownExport) { // a gateway tells a stranger no more
		err = fmt.Errorf("%w (add it with `causeway volume access %s --add-reader %s`)", err, s.volume.Name, s.client)
	}
	if err != nil {
		return nil, err
	}
	return device, nil
}
