package admin

import (
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
)

type scheduling struct {
	Retention
	// MayDestroy, if given, names the only snapshots that the change may cost. It is refused if it would cost another.
	MayDestroy []string `json:"may_destroy,omitzero"`
}

// Destroys names the scheduled snapshots of a list for which a new schedule has no place, newest first.
func (r Retention) Destroys(list []Snapshot) (names []string) {
	if max(r.Hourly, r.Daily, r.Weekly) <= 0 {
		return nil
	}
	places := map[string]int{"hourly": r.Hourly, "daily": r.Daily, "weekly": r.Weekly}
	for _, s := range slices.Backward(list) {
		if s.State != SnapshotReady || len(s.Periods) == 0 {
			continue
		}
		if !slices.ContainsFunc(s.Periods, func(period string) bool { return places[period] > 0 }) {
			names = append(names, s.Name)
		}
		for _, period := range s.Periods {
			places[period]--
		}
	}
	return names
}

// ScheduleSnapshotsAsAgreed is ScheduleSnapshots for an operator who has agreed to lose only some snapshots.
func (c *Client) ScheduleSnapshotsAsAgreed(ctx context.Context, r Retention, mayDestroy []string) (Schedule, error) {
	q := scheduling{Retention: r}
	u, err := c.Upgrade(ctx)
	if err != nil {
		return Schedule{}, err
	}
	if u.Level >= 7 { // a command has no level, so it can meet a manager that refuses the field
		q.MayDestroy = list(mayDestroy)
	}
	return do(ctx, c, opScheduleSnapshots, q)
}

func (s *Service) scheduleSnapshots(ctx context.Context, c Call, q scheduling) (Schedule, error) {
	r := q.Retention
	if first, found := s.answered(c); found {
		return Schedule{Retention: r}, first.Err
	}
	v, err := s.snapshotsOf(r.Volume)
	if err != nil {
		return Schedule{}, err
	}
	unagreed := slices.DeleteFunc(r.Destroys(each(v.List, v.describe)), func(name string) bool { return slices.Contains(q.MayDestroy, name) })
	if q.MayDestroy != nil && len(unagreed) > 0 {
		return Schedule{}, errorf(Refused, "that schedule would now also destroy %s, so nothing was done: run the command again", someOf(unagreed))
	}
	asked := cluster.Retention{Keep: [...]int{r.Hourly, r.Daily, r.Weekly}, Lock: lockOf(r.LockSeconds)}
	if _, err := s.commit(ctx, c, placement.Command{Snapshots: &snapshots.Command{Volume: v.volume.ID, Schedule: &asked}}); err != nil {
		return Schedule{}, err
	}
	return s.describeSchedule(r.Volume)
}

func (s *Service) describeSchedule(volume string) (Schedule, error) {
	v, err := s.snapshotsOf(volume)
	keep, wall := v.Schedule.Keep, time.Now().UnixNano()
	d := Schedule{
		Retention: Retention{volume, keep[cluster.Hourly], keep[cluster.Daily], keep[cluster.Weekly], v.Schedule.Lock.Seconds()},
		Last:      timeOfDay(v.Schedule.Last), Missed: v.Schedule.Missed + v.Skipped(wall),
	}
	if overdue := s.manager.SnapshotTrouble(v.volume.ID).Overdue; overdue != nil && v.Due(wall) != nil {
		d.Overdue = overdue.Error()
	}
	return d, err
}
