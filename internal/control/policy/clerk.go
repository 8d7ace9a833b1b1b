package policy

import (
	"time"

	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
)

// Clerk is the part of a leader's judgement that failovers wait for. It remembers nothing, and looks at no unit.
// So a leader can have one on another copy of the state and the matrix than its Planner's.
type Clerk struct {
	state  *placement.State
	matrix *matrix.Matrix
	term   uint64
	start  time.Duration
}

// NewClerk takes the same term and time as New does for that leader.
func NewClerk(s *placement.State, m *matrix.Matrix, term uint64, now time.Duration) *Clerk {
	return &Clerk{s, m, term, now}
}

// Prepare fills in a command's Stamp. Every command passes through
// it just before it is proposed, those of Step too.
func (b *Clerk) Prepare(now time.Duration, wall time.Time, c *placement.Command) {
	c.Stamp = b.stamp(now)
	c.Stamp.Wall = wall.UnixNano()
}

// Clock returns the log's clock, as an entry would read it now.
func (b *Clerk) Clock(now time.Duration) time.Duration { return b.state.Clock(b.stamp(now)) }

func (b *Clerk) stamp(now time.Duration) placement.Stamp {
	return placement.Stamp{Term: b.term, Elapsed: now - b.start, Seen: b.state.Epoch()}
}
