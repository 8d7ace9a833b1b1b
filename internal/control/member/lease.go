package member

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster/wire"
)

// lease says until when no first write can follow a release that this node has not heard of. manager/leases.go has the other half.
//
// It counts from when a report was sent, since an answer can wait in a socket for a whole pause. And most managers must
// have named that leader since, or a deposed one could renew it after its successor had begun to count.
type lease struct {
	until atomic.Pointer[time.Time]

	mu    sync.Mutex
	words map[string]leaderNamed // by manager
}

// leaderNamed is a manager's answer to a report that was sent at a time.
type leaderNamed struct {
	leader string
	sentAt time.Time
}

// note takes the answer of one of so many managers.
func (l *lease) note(from string, a *wire.Reported, sentAt time.Time, managers int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.words == nil {
		l.words = map[string]leaderNamed{}
	}
	if a.Behind {
		delete(l.words, from)
		return
	}
	l.words[from] = leaderNamed{a.Leader, sentAt}
	var named []time.Time
	for _, word := range l.words {
		if word.leader == a.Leader {
			named = append(named, word.sentAt)
		}
	}
	own := l.words[a.Leader]
	if a.Leader == "" || own.leader != a.Leader || len(named) <= managers/2 {
		return
	}
	slices.SortFunc(named, func(a, b time.Time) int { return b.Compare(a) })
	start := slices.MinFunc([]time.Time{own.sentAt, named[managers/2]}, time.Time.Compare)
	l.until.Store(new(start.Add(wire.Lease)))
}

// holds also asks the time of day, which goes on while a machine sleeps.
func (l *lease) holds(now time.Time) bool {
	until := l.until.Load()
	return until != nil && now.Before(*until) && now.Round(0).Before(until.Round(0))
}

// KnowsOfReleases reports whether this node has heard of every release that a write has followed, if its clock has kept running.
func (m *Member) KnowsOfReleases() bool { return m.lease.holds(time.Now()) }
