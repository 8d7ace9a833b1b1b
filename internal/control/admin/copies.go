package admin

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/policy"
)

// speeds estimates how long copies will take. It is guarded by Manager.Inspect.
type speeds struct {
	since map[copyKey]sample
}

type copyKey struct {
	unit cluster.UnitID
	to   cluster.NodeID
}

// sample is how much a running copy had sent when a status first showed it.
type sample struct {
	at   time.Duration
	sent int64
}

// measurable is how long a copy must be watched for its speed to mean
// anything, given that its sender reports each second.
const measurable = 3 * time.Second

// describe returns the first few copies, those under way first. Until a copy's
// speed is measured, its time left assumes an equal share of its sender's budget.
func (s *speeds) describe(e evidence, moves []policy.Move) []Copy {
	sending := map[cluster.NodeID]int{}
	for _, m := range moves {
		sending[m.From] += one(!m.Paused && m.Left > 0)
	}
	idle := func(m policy.Move) int { return one(m.Paused) + one(m.Left == 0) }
	moves = first(slices.SortedStableFunc(slices.Values(moves), func(a, b policy.Move) int { return idle(a) - idle(b) }))

	earlier := s.since
	s.since = map[copyKey]sample{}
	return each(moves, func(m policy.Move) Copy {
		c := Copy{Volume: volumeName(e.State, m.Unit), Index: m.Unit.Index(), Cause: cmp.Or(string(m.Cause), "resync"),
			From: e.State.Name(cmp.Or(m.Leaving, m.From)), To: e.State.Name(m.To), Paused: m.Paused, Sent: m.Sent, Left: m.Left}
		if idle(m) > 0 {
			return c
		}
		key := copyKey{m.Unit, m.To}
		start, seen := earlier[key]
		if !seen || m.Sent < start.sent {
			start = sample{e.Now, m.Sent}
		}
		s.since[key] = start
		speed := float64(e.State.Settings().CopyRateServer) / float64(sending[m.From])
		if watched := e.Now - start.at; watched >= measurable && m.Sent > start.sent {
			speed = float64(m.Sent-start.sent) / watched.Seconds()
		}
		c.SecondsLeft = float64(m.Left) / speed
		return c
	})
}
