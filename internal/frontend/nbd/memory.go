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
// lower depth. At most half of the last pool waits for one device, since all its clients may lose their route together.
// And a request that is too large for the reserve enters it only once its range has answered, so those that come in an outage hold none of it.
// For as long as anyone must queue, clients that have stopped are hung up on.
const (
	reserveBytes = 512 << 20
	sharedBytes  = 256 << 20
	loneBytes    = 256 << 20
	reserveShare = 4 << 20
	deviceShare  = loneBytes / 2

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
	devices map[any]*account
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
		devices: make(map[any]*account),
	}
}

// account is the memory as the connections to one device see it.
type account struct {
	*memory
	share *semaphore.Weighted // of the last pool, for the requests that the device has yet to serve
	users int                 // the memory's lock guards it
}

// open returns a device's account, for use until done is called. Charges may be given back after that.
func (m *memory) open(device any) (a *account, done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a = m.devices[device]; a == nil {
		a = &account{memory: m, share: semaphore.NewWeighted(deviceShare)}
		m.devices[device] = a
	}
	a.users++
	return a, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if a.users--; a.users == 0 {
			delete(m.devices, device)
		}
	}
}

// now reads the monotonic clock. It is never zero.
func (m *memory) now() int64 { return int64(time.Since(m.start)) + 1 }

// try charges one more request to a connection that has held, or returns the zero charge.
func (m *account) try(held charge, cost int64) charge {
	switch {
	case held.requests >= connRequests || held.reserve+held.shared+held.lone+cost > connBytes:
	case held.reserve+cost <= reserveShare && m.reserve.TryAcquire(cost):
		return charge{requests: 1, reserve: cost}
	case m.shared.TryAcquire(cost):
		return charge{requests: 1, shared: cost}
	case held.requests == 0 && cost <= reserveShare && m.share.TryAcquire(cost):
		if m.lone.TryAcquire(cost) {
			return charge{requests: 1, lone: cost}
		}
		m.share.Release(cost)
	}
	return charge{}
}

// served takes a request out of its device's share. It keeps its memory until give.
func (m *account) served(c charge) {
	if c.lone > 0 {
		m.share.Release(c.lone)
	}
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
func (m *account) queue(ctx context.Context, cost int64) (charge, error) {
	m.countQueued(1)
	defer m.countQueued(-1)
	if cost <= reserveShare {
		return charge{requests: 1, reserve: cost}, m.reserve.Acquire(ctx, cost)
	}
	if err := m.share.Acquire(ctx, cost); err != nil {
		return charge{}, err
	}
	if err := m.lone.Acquire(ctx, cost); err != nil {
		m.share.Release(cost)
		return charge{}, err
	}
	return charge{requests: 1, lone: cost}, nil
}

func (m *memory) countQueued(more int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queued += more
}
