package link

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/procs"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A node's memory for other nodes' calls is shared as a switch shares its buffers: a connection may hold as much
// as is still free. So one busy caller gets half, n get a share each, and room is always left for a quiet one.
//
// This cannot deadlock. A connection is held up only by its own unanswered calls, since below memoryFloor it
// always reads. Gateways' calls wait for servers' calls, which wait only for a disk or for calls that were sent
// before them. And each of the two has a pool of its own, so clients cannot crowd replication out.
// Their answers may take a detour, which a stopped reader does not hold up (held.go).
// Calls that wait for anything else must stay within MayHoldBack.
//
// A gateway has a pool for workstations' calls, and one for fenced gateways'. The latter wait only for its calls to
// servers, and the former for those or the latter.
//
// The floors of many gateways add up, since each lets a large call in. So a server also books the data of each such call
// before it takes it, in order of arrival. What is booked waits for no later call, so that cannot deadlock either.
const (
	memoryFloor = 512 << 10
	// poolShare leaves half of Config.Memory for the garbage collector, the floors and buffers that are rounded up.
	poolShare = 4
	// forwardedPool, the size of each of a gateway's, lets one workstation have all of an NBD connection's 64 MiB under way.
	forwardedPool = 128 << 20
)

type memory struct {
	size                            int64 // of each of a server's pools; zero means no limit
	gateways, servers, workstations atomic.Int64
	bookable                        *semaphore.Weighted
	replySizes                      [256]atomic.Pointer[func(header []byte) int]
}

func (m *memory) init(bytes int64) {
	m.size = bytes / poolShare
	// Gateways that are cut off keep their unsent replies for a while. With more than a pool to book, they stop no others.
	m.bookable = semaphore.NewWeighted(max(m.size*3/2, MaxBody))
}

// SizeReplies tells how long a body each reply to a kind of call will have. That counts as with Request.Expect,
// and the call waits until there is room for it.
func (n *Node) SizeReplies(kind wire.Kind, size func(header []byte) int) {
	n.memory.replySizes[kind].Store(&size)
}

func (m *memory) replySize(kind wire.Kind, header []byte) int {
	size := m.replySizes[kind].Load()
	if size == nil {
		return 0
	}
	return min(max((*size)(header), 0), MaxBody)
}

// book counts a call's data against the inlet. It first waits until there is room, if that is large.
func (in *inlet) book(bytes int) error {
	if bytes == 0 {
		return nil
	}
	if bookable := in.to.memory.bookable; in.bounds(bytes) && !bookable.TryAcquire(int64(bytes)) {
		var err error
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			err = bookable.Acquire(in.ctx, int64(bytes))
		}()
		_ = in.holdUntil(ended) // Acquire ends with the inlet too
		<-ended
		if err != nil {
			return err
		}
	}
	in.conn.mu.Lock()
	defer in.conn.mu.Unlock()
	in.noteBooked(bytes)
	return nil
}

// tryBook is book, if that need not wait. It needs conn.mu.
func (in *inlet) tryBook(bytes int) (booked bool) {
	if booked = !in.bounds(bytes) || in.to.memory.bookable.TryAcquire(int64(bytes)); booked {
		in.noteBooked(bytes)
	}
	return booked
}

func (in *inlet) bounds(bytes int) bool {
	return bytes > procs.Small && in.to.memory.size > 0 && in.conn.remote.Role == cluster.Gateway
}

func (in *inlet) noteBooked(bytes int) {
	in.load.requestBytes += bytes
	if in.bounds(bytes) {
		in.load.booked += bytes
	}
}

// unbook is for a call that will never be answered.
func (c *conn) unbook(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.load.requestBytes -= bytes
	c.eased()
}

// MayHoldBack is how many bytes of servers' calls may stay unanswered for long: half of what would stop one connection.
func (n *Node) MayHoldBack() int64 {
	if n.memory.size == 0 {
		return maxRequestBytes / 4
	}
	return min(n.memory.size, maxRequestBytes) / 4
}

// overShare reports whether the inlet holds all that it may. It needs conn.mu, and brings the pools up to date.
func (in *inlet) overShare() bool {
	c, m := in.conn, &in.to.memory
	pool, size := &m.gateways, m.size
	switch {
	case c.remote.Role == cluster.Server:
		pool = &m.servers
	case c.node.self.Role == cluster.Gateway && c.remote.Role == cluster.Client:
		pool, size = &m.workstations, forwardedPool
	case c.node.self.Role == cluster.Gateway:
		size = forwardedPool
	}
	if size == 0 || !c.accepted || c.remote.Role == cluster.Manager {
		return in.load.full()
	}
	held := in.load.requestBytes + in.load.unsent
	taken := pool.Add(int64(held - in.load.pooled))
	in.load.pooled = held
	if spare := in.load.booked - held; spare > 0 {
		in.load.booked = held
		m.bookable.Release(int64(spare))
	}
	return in.load.full() || int64(held) >= max(memoryFloor, size-taken)
}
