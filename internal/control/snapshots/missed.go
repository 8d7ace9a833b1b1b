package snapshots

import (
	"cmp"
	"slices"
	"strings"

	"causeway/internal/cluster"
)

// A disk that a restore gave up may return for a later one. Its set has what that restore missed, but also all that it
// saw, which the log may since have deleted, ended or let run out. So changes are dated, and only the missed ones are taken.

// date returns the epoch by which a change is dated.
func (e Entry) date() cluster.Epoch {
	if e.Before7 {
		return 0
	}
	return e.Epoch
}

// With adds the snapshots, names and locks of a Rebased set that an earlier restore did not see. That one knew the volume up to seen.
func (s Set) With(missed Set, seen cluster.Epoch) Set {
	s.List = slices.Clone(s.List)
	for _, m := range missed.List {
		if m.Dated != 0 && m.Dated <= seen { // a lock with no date may have been missed
			m.LockedUntil = 0
		}
		switch p := s.find(m.ID); {
		case m.State != cluster.SnapshotReady:
		case p == nil && cmp.Or(m.Dated, cluster.Epoch(m.ID)) <= seen: // it has been deleted since
		case p == nil:
			m.Name = s.freeName(m.Name)
			s.insert(m)
		case strings.HasPrefix(p.Name, recoveredPrefix) && p.Name != m.Name:
			m.Name, m.State, m.LockedUntil = s.freeName(m.Name), p.State, max(p.LockedUntil, m.LockedUntil)
			*p = m
		default:
			p.LockedUntil = max(p.LockedUntil, m.LockedUntil)
		}
	}
	return s
}

// WithSchedule takes the schedule of such a set, if that was set or ended later than this one's.
// It reports doubt if they differ, and neither has a date.
func (s Set) WithSchedule(missed Set) (_ Set, doubt bool) {
	if missed.ScheduledIn > s.ScheduledIn {
		s.Schedule, s.ScheduledIn = missed.Schedule, missed.ScheduledIn
	}
	return s, s.ScheduledIn == 0 && s.Schedule.Retention != missed.Schedule.Retention
}
