package core

import (
	"context"
	"log/slog"
	"math/bits"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/frontend"
)

// A request is charged for its data from before that is read or fetched until
// its reply has been written. A request that cannot be charged waits, which
// pushes back on its client through TCP, or through the protocol's window.
//
// A connection keeps what it was charged while its client reads no replies, or its volume has no
// route. So one pool would let a few connections starve the rest, and there are three. A connection's
// first reserveShare bytes come from the reserve, which it takes 128 stuck ones to empty. Anything
// more comes from the shared pool, if that has room. The last pool gives one request, of any size, to a
// connection that holds nothing. So while the shared pool is hoarded, everyone else still runs, at a
// lower depth. At most half of the last pool waits for one device, since all its clients may lose their route together.
// And a request that is too large for the reserve enters it only once its range has answered, so those that come in an outage hold none of it.
// For as long as anyone must queue, clients that have stopped are hung up on.
//
// A request may wait for an operator's limit for any length of time. So it gets memory for that wait only from the shared pool, and
// only while half of that stays free. Otherwise it waits with none.
const (
	reserveBytes = 512 << 20
	sharedBytes  = 256 << 20
	loneBytes    = 256 << 20
	reserveShare = 4 << 20
	deviceShare  = loneBytes / 2
	// StagingBytes is for data that has come unasked, with requests that wait for the pools. See Stage.
	StagingBytes = 128 << 20

	// MaxPayload is the longest read or write that can be charged.
	MaxPayload = 32 << 20
	// ModestCost is the most that a request may cost without having to show that it has a route.
	ModestCost = reserveShare

	connBytes    = 2 * MaxPayload
	connRequests = 16 << 10
	// MinCost stands for a request's bookkeeping, here and in the backend.
	MinCost = 1 << 10
)

// Charge is what some requests hold. Go keeps it in registers only while it has at most four fields.
type Charge struct{ requests, reserve, shared, lone int64 }

func (c Charge) plus(o Charge) Charge {
	return Charge{c.requests + o.requests, c.reserve + o.reserve, c.shared + o.shared, c.lone + o.lone}
}

func (c Charge) minus(o Charge) Charge {
	return Charge{c.requests - o.requests, c.reserve - o.reserve, c.shared - o.shared, c.lone - o.lone}
}

// leavesRoomFor reports whether a connection that holds c may have another request.
func (c Charge) leavesRoomFor(cost int64) bool {
	return c.requests < connRequests && c.reserve+c.shared+c.lone+cost <= connBytes
}

// Budget is the memory for requests. All of a process's front ends share one.
type Budget struct {
	reserve, shared, lone, staging *semaphore.Weighted
	log                            *slog.Logger
	start                          time.Time
	// enteredLast is when a request last entered the last pool, and unserved is how much of that pool waits for devices. See bypass.go.
	enteredLast, unserved atomic.Int64

	mu      sync.Mutex
	conns   map[*Conn]struct{}
	devices map[any]*account
	queued  int  // connections that wait for a pool
	looking bool // the next look is planned
}

// NewBudget returns a budget of which nothing is used.
func NewBudget(log *slog.Logger) *Budget {
	return &Budget{
		reserve: semaphore.NewWeighted(reserveBytes),
		shared:  semaphore.NewWeighted(sharedBytes),
		lone:    semaphore.NewWeighted(loneBytes),
		staging: semaphore.NewWeighted(StagingBytes),
		log:     log,
		start:   time.Now(),
		conns:   make(map[*Conn]struct{}),
		devices: make(map[any]*account),
	}
}

// Sockets returns those of the clients that have an export open.
func (m *Budget) Sockets() (sockets []net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for c := range m.conns {
		sockets = append(sockets, c.Socket)
	}
	return sockets
}

// account is the memory as the connections to one device see it.
type account struct {
	*Budget
	share *semaphore.Weighted // of the last pool, for the requests that the device has yet to serve
	users int                 // the memory's lock guards it
}

// open returns a device's account, for use until done is called. Charges may be given back after that.
func (m *Budget) open(device any) (a *account, done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a = m.devices[device]; a == nil {
		a = &account{Budget: m, share: semaphore.NewWeighted(deviceShare)}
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
func (m *Budget) now() int64 { return int64(time.Since(m.start)) + 1 }

// try charges one more request to a connection that has held, or returns the zero charge. allowed is as in Grant.
func (m *account) try(held Charge, cost int64, allowed bool) Charge {
	switch {
	case !held.leavesRoomFor(cost):
	case !allowed:
		if m.takeLeaving(m.shared, cost, sharedBytes/2) {
			return Charge{requests: 1, shared: cost}
		}
	case held.reserve+cost <= reserveShare && m.reserve.TryAcquire(cost):
		return Charge{requests: 1, reserve: cost}
	case m.shared.TryAcquire(cost):
		return Charge{requests: 1, shared: cost}
	case held.requests == 0 && cost <= reserveShare:
		return m.tryLast(cost)
	}
	return Charge{}
}

func (m *account) tryLast(cost int64) Charge {
	if !m.share.TryAcquire(cost) {
		return Charge{}
	}
	if !m.lone.TryAcquire(cost) {
		m.share.Release(cost)
		return Charge{}
	}
	return m.enterLast(cost)
}

func (m *Budget) enterLast(cost int64) Charge {
	m.enteredLast.Store(m.now())
	m.unserved.Add(cost)
	return Charge{requests: 1, lone: cost}
}

// served takes a request out of its device's share. It keeps its memory until give.
func (m *account) served(c Charge) {
	if c.lone > 0 {
		m.share.Release(c.lone)
		m.unserved.Add(-c.lone)
	}
}

func (m *Budget) give(c Charge) {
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
func (m *account) queue(ctx context.Context, cost int64) (Charge, error) {
	m.countQueued(1)
	defer m.countQueued(-1)
	if cost <= reserveShare {
		if err := m.reserve.Acquire(ctx, cost); err != nil {
			return Charge{}, err
		}
		return Charge{requests: 1, reserve: cost}, nil
	}
	if err := m.share.Acquire(ctx, cost); err != nil {
		return Charge{}, err
	}
	if err := m.lone.Acquire(ctx, cost); err != nil {
		m.share.Release(cost)
		return Charge{}, err
	}
	return m.enterLast(cost), nil
}

func (m *Budget) countQueued(more int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queued += more
}

// Stage reserves memory for the data of requests that must wait, if so much would still be spare. It is for
// a protocol that has to read on meanwhile. Unstage gives it back.
func (m *Budget) Stage(bytes, spare int64) bool { return m.takeLeaving(m.staging, bytes, spare) }

func (m *Budget) takeLeaving(pool *semaphore.Weighted, bytes, spare int64) bool {
	m.mu.Lock() // or another caller could find the spare taken
	defer m.mu.Unlock()
	if !pool.TryAcquire(bytes + spare) {
		return false
	}
	pool.Release(spare)
	return true
}

// Unstage undoes Stage.
func (m *Budget) Unstage(bytes int64) { m.staging.Release(bytes) }

// Unused reports whether all memory has been given back. Nobody may be using the budget.
func (m *Budget) Unused() bool {
	for pool, size := range map[*semaphore.Weighted]int64{m.reserve: reserveBytes, m.shared: sharedBytes, m.lone: loneBytes, m.staging: StagingBytes} {
		if !pool.TryAcquire(size) {
			return false
		}
		pool.Release(size)
	}
	return true
}

// BufferCost is a positive length, as buf.Get rounds it.
func BufferCost(length int64) int64 {
	return max(int64(1)<<bits.Len64(uint64(length-1)), frontend.BlockSize)
}

// ZeroingCost stands for a request in each stretch, and for a block of zeros at each end that lies within a block.
func ZeroingCost(info *frontend.Info, offset, length int64) (cost int64) {
	if stretch := info.Stretch; stretch > 0 {
		cost = ((offset+length-1)/stretch - offset/stretch + 1) * MinCost
	}
	// Each end may lie in a group of which every stretch is met.
	const leastRun = 1 << 20
	cost += min((offset+length-1)/leastRun-offset/leastRun, 2*info.Turns) * MinCost
	if (offset|length)%frontend.BlockSize != 0 {
		cost += min(length, 2*frontend.BlockSize)
	}
	return cost
}
