package snapshots

import (
	"fmt"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Why no clock shortens a lock.
//
// A lock ends at a reading of the log's clock, which adds up what leaders' monotonic clocks measured, and so never
// runs ahead of real time. No time of day takes part. A restored log has another clock, so a lock is carried over
// as what was left of it when its record last changed (see Rebased). Every error is therefore towards a longer lock.

const (
	// MaxLock bounds a lock, since nothing can undo a mistyped one.
	MaxLock = 3650 * day
	// noteLocksEvery bounds what a restore adds to a lock.
	noteLocksEvery = day

	day = 24 * time.Hour
)

// Lock keeps a snapshot for at least so long from now.
type Lock struct {
	ID  cluster.SnapshotID
	For time.Duration
}

func checkLock(d time.Duration) error {
	if d < 0 || d > MaxLock {
		return fmt.Errorf("a lock cannot be that long, or negative: give a time of up to %s", spell(MaxLock))
	}
	return nil
}

func (s *Set) lock(l *Lock, e Entry) (fact.Fact, error) {
	p := s.find(l.ID)
	if p == nil || p.State != cluster.SnapshotReady {
		return fact.Fact{}, ErrGone
	}
	if err := checkLock(l.For); err != nil {
		return fact.Fact{}, err
	}
	if p.LockedUntil > e.Now+l.For {
		return fact.Fact{}, errLocked(e.Volume.Name, p, e.Now)
	}
	p.LockedUntil, p.Dated = e.Now+l.For, e.date()
	return fact.Fact{Kind: fact.SnapshotLocked, Name: e.Volume.Name, Other: p.Name, Duration: l.For}, nil
}

// Guard refuses a command if it would harm a locked snapshot. It names the one whose lock ends last.
func (s Set) Guard(volume string, now time.Duration, harms func(cluster.SnapshotID) bool) error {
	last := &cluster.Snapshot{LockedUntil: now}
	for i, p := range s.List {
		if p.State == cluster.SnapshotReady && p.LockedUntil > last.LockedUntil && harms(p.ID) {
			last = &s.List[i]
		}
	}
	if last.ID == 0 {
		return nil
	}
	return errLocked(volume, last, now)
}

func errLocked(volume string, p *cluster.Snapshot, now time.Duration) error {
	return fmt.Errorf("snapshot %s@%s is locked for another %s, so nothing was done: no command ends a lock early, so wait until then",
		volume, p.Name, spell(p.LockedUntil-now))
}

// spell rounds up, to seconds or to days.
func spell(d time.Duration) string {
	if d > 2*day {
		return fmt.Sprintf("%dd", (d+day-1)/day)
	}
	return (d + time.Second - 1).Truncate(time.Second).String()
}

// Timed reports whether anything in the set waits for the log's clock.
func (s Set) Timed() bool {
	for _, p := range s.List {
		if p.LockedUntil != 0 {
			return true
		}
	}
	return s.Scheduled()
}
