package member

import (
	"context"
	"slices"
	"sync"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
)

// maxClaims bounds the claims in one call, and so in one entry of the log.
const maxClaims = 256

// claims are the first writes that wait for the leader. Those that arrive while a call is out share the next one.
type claims struct {
	mu      sync.Mutex
	waiting []*claim
	sending bool
}

type claim struct {
	ctx    context.Context
	own    wire.Own
	done   chan struct{} // closed once owning and err are set
	owning wire.Owning
	err    error
}

// Own asks the leader to make a writer its volume's owner. A write waits for the answer.
func (m *Member) Own(ctx context.Context, q wire.Own) (wire.Owning, error) {
	q.Writer.Joined = m.joined.Epoch
	for {
		owning, err := m.claim(ctx, q)
		if !owning.Early {
			return owning, err
		}
		if !wait.Sleep(ctx, urgentRetry) {
			return wire.Owning{}, ctx.Err()
		}
	}
}

func (m *Member) claim(ctx context.Context, q wire.Own) (wire.Owning, error) {
	c := &claim{ctx: ctx, own: q, done: make(chan struct{})}
	if m.claims.add(c) {
		go m.sendClaims()
	}
	select {
	case <-c.done:
		return c.owning, c.err
	case <-ctx.Done():
		return wire.Owning{}, ctx.Err()
	}
}

// add reports whether a sender must be started.
func (all *claims) add(more ...*claim) (first bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.waiting = append(all.waiting, more...)
	first, all.sending = !all.sending, true
	return first
}

// next returns the oldest claims that are still wanted. If there are none, the sender must end.
func (all *claims) next() []*claim {
	all.mu.Lock()
	defer all.mu.Unlock()
	wanted := slices.DeleteFunc(all.waiting, func(c *claim) bool { return c.ctx.Err() != nil })
	n := min(len(wanted), maxClaims)
	all.waiting, all.sending = wanted[n:], n > 0
	return wanted[:n:n]
}

func (m *Member) sendClaims() {
	for batch := m.claims.next(); len(batch) > 0; batch = m.claims.next() {
		m.sendBatch(batch)
	}
}

// sendBatch starts afresh as soon as any claim is given up. Or a client that left long ago would become an owner when a leader returns.
func (m *Member) sendBatch(batch []*claim) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	owns := make([]wire.Own, len(batch))
	for i, c := range batch {
		owns[i] = c.own
		defer context.AfterFunc(c.ctx, cancel)()
	}
	answers, err := askLeader[[]wire.Owning](ctx, m, wire.KindOwn, owns, urgentRetry)
	if err != nil && ctx.Err() != nil {
		m.claims.add(batch...)
		return
	}
	for i, c := range batch {
		switch {
		case err != nil:
			c.err = err
		case i >= len(answers) || answers[i].Gone:
			c.err = wire.NotFound
		default:
			c.owning = answers[i]
		}
		close(c.done)
	}
}
