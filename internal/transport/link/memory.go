package link

import (
	"sync/atomic"

	"causeway/internal/cluster"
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
}

// MayHoldBack is how many bytes of servers' calls may stay unanswered for long: half of what would stop one connection.
func (n *Node) MayHoldBack() int64 {
	if n.memory.size == 0 {
		return maxRequestBytes / 4
	}
	return min(n.memory.size, maxRequestBytes) / 4
}

// full reports whether the connection should read no more for now. It needs c.mu, and follows every change of the load.
func (c *conn) full() bool {
	m := &c.node.memory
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
		return c.load.full()
	}
	held := c.load.requestBytes + c.load.unsent
	taken := pool.Add(int64(held - c.load.pooled))
	c.load.pooled = held
	return c.load.full() || int64(held) >= max(memoryFloor, size-taken)
}
