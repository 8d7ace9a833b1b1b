package nbd

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A request is charged for its data from before that is read or fetched until
// its reply has been written. A connection that cannot be charged is not read
// from, which pushes back on that client through TCP.
//
// A connection keeps what it was charged while its client reads no replies, or its volume has no
// route. So one pool would let a few connections starve the rest, and there are three. A connection's
// first reserveShare bytes come from the reserve, which it takes 128 stuck ones to empty. Anything
// more comes from the shared pool, if that has room. The last pool gives one request, of any size, to a
// connection that holds nothing. So while the shared pool is hoarded, everyone else still runs, at a
// lower depth. For as long as anyone must queue, clients that have stopped are hung up on.
const (
	reserveBytes = 512 << 20
	sharedBytes  = 256 << 20
	loneBytes    = 256 << 20
	reserveShare = 4 << 20

	connBytes    = 2 * MaxPayload
	connRequests = 16 << 10
	// minCost stands for a request's bookkeeping, here and in the backend.
	minCost = 1 << 10
	// maxStretches is the most of an export's stretches that one request zeroes. The rest of a longer zeroing waits its turn.
	maxStretches = reserveShare / minCost
)

// charge is what some requests hold.
type charge struct{ requests, reserve, shared, lone int64 }

func (c charge) plus(o charge) charge {
	return charge{c.requests + o.requests, c.reserve + o.reserve, c.shared + o.shared, c.lone + o.lone}
}

func (c charge) minus(o charge) charge {
	return charge{c.requests - o.requests, c.reserve - o.reserve, c.shared - o.shared, c.lone - o.lone}
}

// memory is a server's budget.
type memory struct {
	reserve, shared, lone *semaphore.Weighted
	log                   *slog.Logger
	start                 time.Time

	mu      sync.Mutex
	conns   map[*conn]struct{}
	queued  int  // connections that wait for a pool
	looking bool // the next look is planned
}

func newMemory(log *slog.Logger) *memory {
	return &memory{
		reserve: semaphore.NewWeighted(reserveBytes),
		shared:  semaphore.NewWeighted(sharedBytes),
		lone:    semaphore.NewWeighted(loneBytes),
		log:     log,
		start:   time.Now(),
		conns:   make(map[*conn]struct{}),
	}
}

// now reads the monotonic clock. It is never zero.
func (m *memory) now() int64 { return int64(time.Since(m.start)) + 1 }

// try charges one more request to a connection that has held, or returns the zero charge.
func (m *memory) try(held charge, cost int64) charge {
	switch {
	case held.requests >= connRequests || held.reserve+held.shared+held.lone+cost > connBytes:
	case held.reserve+cost <= reserveShare && m.reserve.TryAcquire(cost):
		return charge{requests: 1, reserve: cost}
	case m.shared.TryAcquire(cost):
		return charge{requests: 1, shared: cost}
	case held.requests == 0 && m.lone.TryAcquire(cost):
		return charge{requests: 1, lone: cost}
	}
	return charge{}
}

func (m *memory) give(c charge) {
	if c.reserve > 0 {
		m.reserve.Release(c.reserve)
	}
	if c.shared > 0 {
		m.shared.Release(c.shared)
	}
	if c.lone > 0 {
		m.lone.Release(c.lone)
	}
}

// queue waits its turn to charge a request to a connection that holds nothing.
func (m *memory) queue(ctx context.Context, cost int64) (charge, error) {
	pool, taken := m.reserve, charge{requests: 1, reserve: cost}
	if cost > reserveShare {
		pool, taken = m.lone, charge{requests: 1, lone: cost}
	}
	m.mu.Lock()
	m.queued++
	m.mu.Unlock()

	err := pool.Acquire(ctx, cost)

	m.mu.Lock()
	m.queued--
	m.mu.Unlock()
	return taken, err
}
