package snapshots

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// A schedule takes snapshots by the time of day, so a wrong clock can make it take too many or too few. But it deletes
// one only if the log's clock agrees that it is old enough. So a clock that races cannot push the good ones out.

// MaxScheduled bounds what a schedule keeps. A new snapshot is taken before an old one goes, so it needs some slack.
const MaxScheduled = cluster.MaxSnapshots - 4

var lengths = [cluster.Periods]time.Duration{cluster.Hourly: time.Hour, cluster.Daily: day, cluster.Weekly: 7 * day}

// start returns when the period began that has a time of day. Days begin at midnight UTC, and weeks on Monday.
func start(p cluster.Period, wall int64) time.Time { return time.Unix(0, wall).Truncate(lengths[p]) }

// Scheduled reports whether the volume has a schedule.
func (s Set) Scheduled() bool { return s.Schedule.Retention != cluster.Retention{} }

// mostKept returns how many snapshots a schedule may come to have.
func mostKept(r cluster.Retention) (most int) {
	for p, keep := range r.Keep {
		if keep > 0 {
			most += max(keep, int((r.Lock+lengths[p]-1)/lengths[p]))
		}
	}
	return most
}

// hasSpare reports whether one more snapshot would leave space for all of the schedule's, and the slack.
func (s Set) hasSpare() bool {
	unscheduled := 0
	for _, p := range s.List {
		if p.State == cluster.SnapshotReady && len(p.Periods) == 0 {
			unscheduled++
		}
	}
	return max(len(s.IDs(cluster.SnapshotReady)), unscheduled+mostKept(s.Schedule.Retention)) < MaxScheduled
}

func checkRetention(r cluster.Retention) error {
	if err := checkLock(r.Lock); err != nil {
		return err
	}
	for _, keep := range r.Keep {
		if keep < 0 || keep > MaxScheduled {
			return fmt.Errorf("a schedule cannot keep %d snapshots: give a number from 0 to %d", keep, MaxScheduled)
		}
	}
	most := mostKept(r)
	switch {
	case most == 0 && r.Lock > 0:
		return errors.New("that schedule would take no snapshots to lock: give --hourly, --daily or --weekly, or else --off")
	case most > MaxScheduled:
		return fmt.Errorf("that schedule would have up to %d snapshots, counting the locked ones, and may have %d: "+
			"keep fewer, or shorten the lock", most, MaxScheduled)
	}
	return nil
}

func (s *Set) schedule(r cluster.Retention, e Entry) (fact.Fact, error) {
	if err := checkRetention(r); err != nil {
		return fact.Fact{}, err
	}
	s.ScheduledIn = e.date()
	if r == (cluster.Retention{}) {
		s.Schedule = cluster.Schedule{}
		return fact.Fact{Kind: fact.ScheduleEnded, Name: e.Volume.Name}, nil
	}
	if r != s.Schedule.Retention {
		s.Schedule.Retention, s.Schedule.Since = r, e.Wall
	}
	kept := fmt.Sprintf("%d hourly, %d daily and %d weekly", r.Keep[cluster.Hourly], r.Keep[cluster.Daily], r.Keep[cluster.Weekly])
	return fact.Fact{Kind: fact.ScheduleSet, Name: e.Volume.Name, Value: kept, Duration: r.Lock}, nil
}

// Due returns what the schedule asks for at a time of day, or nil. One snapshot serves every period that has begun.
// A schedule that has replaced another also asks for the periods that the other's snapshots do not serve.
func (s Set) Due(wall int64) *Request {
	last := s.Schedule.Last
	slightlyBehind := wall <= last && last-wall < int64(time.Hour) // as a new leader's clock may be
	changed := last < s.Schedule.Since && s.Schedule.Since <= wall
	var periods []cluster.Period
	for p := range cluster.Periods {
		begun := !slightlyBehind && !start(p, wall).Equal(start(p, last))
		if s.Schedule.Keep[p] > 0 && (begun || changed && !s.served(p, wall)) {
			periods = append(periods, p)
		}
	}
	if periods == nil {
		return nil
	}
	name := s.freeName(time.Unix(0, wall).UTC().Format("auto-20060102-1504"))
	return &Request{Name: name, Lock: s.Schedule.Lock, Periods: periods, Due: wall}
}

// served reports whether the period that has a time of day has its snapshot. A second would push an older one out.
func (s Set) served(p cluster.Period, wall int64) bool {
	return slices.ContainsFunc(s.List, func(taken cluster.Snapshot) bool {
		inPeriod := !start(p, taken.Wall).Before(start(p, wall))
		return taken.State == cluster.SnapshotReady && slices.Contains(taken.Periods, p) && inPeriod
	})
}

// Skipped counts the schedule's shortest periods that have ended without a snapshot, since its last one.
func (s Set) Skipped(wall int64) int {
	for p := range cluster.Periods {
		if s.Schedule.Keep[p] > 0 {
			began := start(p, wall).Sub(start(p, max(s.Schedule.Last, s.Schedule.Since))) / lengths[p]
			return max(int(began)-1, 0)
		}
	}
	return 0
}

// scheduled notes that a request of the schedule's is granted.
func (s *Set) scheduled(q *Request, e Entry) fact.Fact {
	if !s.Scheduled() {
		return fact.Fact{}
	}
	missed := s.Skipped(q.Due)
	s.Schedule.Last = q.Due
	if missed == 0 {
		return fact.Fact{}
	}
	s.Schedule.Missed, s.Schedule.Resumed = s.Schedule.Missed+missed, q.Due
	return fact.Fact{Kind: fact.SnapshotsMissed, Name: e.Volume.Name, Other: q.Name, Count: missed}
}

// expired reports whether the schedule is done with the snapshot at a place in the list.
// It deletes none until it has one to keep, so that no change of schedule leaves a volume with none.
func (s Set) expired(at int, now time.Duration) bool { return s.surplus(at, now) && s.keepsAny() }

func (s Set) keepsAny() bool {
	for p := range cluster.Periods {
		if s.Schedule.Keep[p] > 0 && countOf(s.List, p) > 0 {
			return true
		}
	}
	return false
}

// surplus reports whether the schedule has no place for the snapshot at a place in the list.
func (s Set) surplus(at int, now time.Duration) bool {
	old := &s.List[at]
	if !s.Scheduled() || old.State != cluster.SnapshotReady || len(old.Periods) == 0 || old.LockedUntil > now || old.Cloned {
		return false
	}
	for _, p := range old.Periods {
		keep := s.Schedule.Keep[p]
		tooYoung := now-old.Taken < time.Duration(keep-1)*lengths[p]
		if tooYoung || countOf(s.List[at+1:], p) < keep {
			return false
		}
	}
	return true
}

func countOf(list []cluster.Snapshot, p cluster.Period) (n int) {
	for i := range list {
		if list[i].State == cluster.SnapshotReady && slices.Contains(list[i].Periods, p) {
			n++
		}
	}
	return n
}

func (s Set) freeName(name string) string {
	for {
		if _, taken := s.Named(name); !taken {
			return name
		}
		name += "_"
	}
}
