package manager

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// A primary that has asked the log to count a copy needs that copy until the log has decided. So it first sends an empty request.
// A leader whose followers' disks have hung keeps its office and decides nothing, so only a commit shows that it could.
// The same check comes before any server's change enters the log, where it could lie until it no longer suits.

// commitLasts is how long a commit shows that. It also paces the empty entries.
const commitLasts = 500 * time.Millisecond

// committing is what a leader knows of whether its log commits.
type committing struct {
	mu   sync.Mutex
	last time.Time
	// confirmed is when a request that had been confirmed for itself was last let through.
	confirmed time.Time
	// trial is closed when the empty entry that is under way has ended. It is nil if there is none.
	trial chan struct{}
}

func (c *committing) note() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = time.Now()
}

// sinceConfirmed counts a commit too, which is as good.
func (c *committing) sinceConfirmed() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(time.Since(c.last), time.Since(c.confirmed))
}

// prepareCommit makes the checks that come before an entry while a request is still being judged. Call prepared as it is let through.
func (l *leader) prepareCommit(ctx context.Context) (prepared func()) {
	l.tryCommit()
	var isConfirmed atomic.Bool
	go func() { isConfirmed.Store(l.log.Confirm(ctx, l.term) == nil) }()
	return func() {
		if c := &l.committing; isConfirmed.Load() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.confirmed = time.Now()
		}
	}
}

// awaitCommit returns once the log has lately committed something, if need be an empty entry.
func (l *leader) awaitCommit(ctx context.Context) error {
	trial := l.tryCommit()
	if trial == nil {
		return nil
	}
	select {
	case <-trial:
	case <-ctx.Done():
		return wire.Busy
	}
	if l.tryCommit() != nil {
		return wire.Busy
	}
	return nil
}

// tryCommit returns nil if there is no need. The entry outlasts its asker, whose patience a slow log may exceed.
func (l *leader) tryCommit() <-chan struct{} {
	c := &l.committing
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.last) < commitLasts {
		return nil
	}
	if c.trial == nil {
		c.trial = make(chan struct{})
		go func() {
			_, _ = l.propose(l.ctx, &placement.Command{}) // it notes a success
			c.mu.Lock()
			defer c.mu.Unlock()
			close(c.trial)
			c.trial = nil
		}()
	}
	return c.trial
}
