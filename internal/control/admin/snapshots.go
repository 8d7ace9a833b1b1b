package admin

import (
	"cmp"
	"context"
	"math"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/iqn"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
)

// The states of a Snapshot.
const (
	SnapshotReady    = "ready"
	SnapshotDeleting = "deleting"
)

var periodNames = [cluster.Periods]string{cluster.Hourly: "hourly", cluster.Daily: "daily", cluster.Weekly: "weekly"}

func (s *Service) handleSnapshots() {
	handle(s, opSnapshots, s.listSnapshots)
	handle(s, opCreateSnapshot, s.createSnapshot)
	handle(s, opDeleteSnapshot, func(ctx context.Context, c Call, ref SnapshotRef) (Done, error) {
		return s.changeSnapshot(ctx, c, ref, func(id cluster.SnapshotID) snapshots.Command { return snapshots.Command{Delete: id} })
	})
	handle(s, opLockSnapshot, func(ctx context.Context, c Call, l SnapshotLock) (Done, error) {
		if l.LockSeconds == 0 {
			return Done{}, errorf(Invalid, "say how long to lock the snapshot: give a time such as 7d")
		}
		return s.changeSnapshot(ctx, c, l.SnapshotRef, func(id cluster.SnapshotID) snapshots.Command {
			return snapshots.Command{Lock: &snapshots.Lock{ID: id, For: lockOf(l.LockSeconds)}}
		})
	})
	handle(s, opCloneVolume, s.cloneVolume)
	handle(s, opFlattenVolume, s.flattenVolume)
	handle(s, opRollBackVolume, s.rollBackVolume)
	handle(s, opSnapshotSchedule, func(_ context.Context, _ Call, v ofVolume) (Schedule, error) { return s.describeSchedule(v.Volume) })
	handle(s, opScheduleSnapshots, s.scheduleSnapshots)
}

// lockOf leaves a time that is out of range so, where a plain conversion might wrap it into range.
func lockOf(seconds float64) time.Duration {
	return time.Duration(math.Ceil(min(max(seconds, -1), snapshots.MaxLock.Seconds()+1) * float64(time.Second)))
}

// logClock is behind on a manager that does not lead, so that locks look longer.
func logClock(e manager.Evidence) time.Duration {
	if e.Planner == nil {
		return e.State.Clock(placement.Stamp{})
	}
	return e.Planner.Clock(e.Now)
}

// volumeSnapshots is a volume's records at one reading of the log's clock.
type volumeSnapshots struct {
	snapshots.Set
	volume cluster.Volume
	now    time.Duration
}

func (s *Service) snapshotsOf(volume string) (v volumeSnapshots, err error) {
	s.manager.Inspect(func(e manager.Evidence) {
		v.volume, err = findVolume(e.State, volume)
		v.Set, v.now = e.State.SnapshotsOf(v.volume.ID), logClock(e)
	})
	return v, err
}

func (v volumeSnapshots) describe(p cluster.Snapshot) Snapshot {
	d := Snapshot{Volume: v.volume.Name, Name: p.Name, ID: p.ID, State: SnapshotDeleting, Size: p.Size, Taken: timeOfDay(p.Wall),
		Periods: each(p.Periods, func(period cluster.Period) string { return periodNames[period] })}
	if p.State == cluster.SnapshotReady {
		d.State, d.Export = SnapshotReady, cluster.SnapshotExport(d.Volume, p.Name)
		d.LockedSeconds = max(p.LockedUntil-v.now, 0).Seconds()
		if target := (iqn.Target{Volume: d.Export}).String(); len(target) <= iqn.MaxLength {
			d.IQN = target
		}
	}
	return d
}

func timeOfDay(wall int64) time.Time {
	if wall == 0 {
		return time.Time{}
	}
	return time.Unix(0, wall).UTC()
}

func (s *Service) listSnapshots(ctx context.Context, _ Call, of ofVolume) ([]Snapshot, error) {
	all := []Snapshot{}
	v, err := s.snapshotsOf(of.Volume)
	if v.volume.SizesUnknown {
		return nil, errorf(Refused, "the snapshots of volume %s are found only once its sizes are known: "+
			"state them with `causeway volume recover %[1]s`", of.Volume)
	}
	if err != nil || len(v.List) == 0 {
		return all, err
	}
	spaces, silent := s.manager.SnapshotSpace(ctx, v.volume.ID)
	later, _ := s.snapshotsOf(of.Volume)
	var clones map[cluster.SnapshotID][]string
	var incomplete []cluster.Unit
	s.manager.View(func(state *placement.State) {
		clones = state.Clones(v.volume.ID)
		for _, u := range state.UnitsOf(v.volume.ID) {
			if u.Incomplete {
				incomplete = append(incomplete, u.Unit)
			}
		}
	})
	for _, p := range v.List {
		if p.State == cluster.SnapshotPending {
			continue
		}
		d, then := v.describe(p), v.volume
		d.Held, d.Own, d.SilentUnits = spaces[p.ID].Held, spaces[p.ID].Own, silent
		then.Size, d.Clones = p.Size, clones[p.ID]
		if still, _ := later.Named(p.Name); still.ID == p.ID { // or its deletion would look like a loss
			d.LostUnits = max(then.Units()-spaces[p.ID].Units-silent, 0)
		}
		for _, u := range incomplete {
			d.IncompleteUnits += one(!u.LostSnapshot(p.ID))
		}
		all = append(all, d)
	}
	return all, nil
}

func (s *Service) createSnapshot(ctx context.Context, c Call, n NewSnapshot) (Snapshot, error) {
	if !s.repeated(c) {
		v, err := s.snapshotsOf(n.Volume)
		if err != nil {
			return Snapshot{}, err
		}
		q := snapshots.Request{Name: n.Name, Lock: lockOf(n.LockSeconds), OnlySpare: c.Credential.Role == cluster.HelpDesk}
		err = s.manager.TakeSnapshot(ctx, v.volume.ID, q, placement.Command{Operator: c.Operator, Request: c.ID, RequestKey: c.Key})
		if err != nil {
			return Snapshot{}, err
		}
	}
	first, _ := s.answered(c)
	v := volumeSnapshots{volume: first.Volume}
	s.manager.Inspect(func(e manager.Evidence) { v.Set, v.now = e.State.SnapshotsOf(first.Volume.ID), logClock(e) })
	p, found := v.Named(n.Name)
	if !found || cluster.Epoch(p.ID) > first.Epoch { // it has been deleted since
		p = cluster.Snapshot{Name: n.Name}
	}
	return v.describe(p), first.Err
}

func (s *Service) changeSnapshot(ctx context.Context, c Call, ref SnapshotRef, word func(cluster.SnapshotID) snapshots.Command) (Done, error) {
	if first, found := s.answered(c); found {
		return Done{first.Epoch}, first.Err
	}
	v, p, err := s.findSnapshot(ref)
	if err != nil {
		return Done{}, err
	}
	cmd := word(p.ID)
	cmd.Volume = v.volume.ID
	result, err := s.commit(ctx, c, placement.Command{Snapshots: &cmd})
	return Done{result.Epoch}, err
}

func (s *Service) findSnapshot(ref SnapshotRef) (volumeSnapshots, cluster.Snapshot, error) {
	v, err := s.snapshotsOf(ref.Volume)
	p, found := v.Named(ref.Name)
	if err == nil && (!found || cmp.Or(ref.ID, p.ID) != p.ID) {
		err = NoSnapshot(ref.Volume, ref.Name)
	}
	return v, p, err
}

// NoSnapshot is the error for a name that a volume's snapshots lack.
func NoSnapshot(volume, name string) error {
	return errorf(NotFound, "volume %s has no snapshot %q: `causeway snapshot list %[1]s` shows them", volume, name)
}
