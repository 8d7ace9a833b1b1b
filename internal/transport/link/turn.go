package link

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"causeway/internal/base/buf"
)

// A trunk keeps its direct connection while a detour carries its calls, so when a cut heals, TCP delivers
// calls and replies that are seconds old. Turns keep those from mixing with the ones that replaced them.
//
// The caller numbers its choices of a carrier, and announces the number before any call. The other end
// starts a call only if no higher number has come from that process on that lane, by any connection. It
// repeats the number, and from then on sends only the replies of that turn. The caller takes none before
// that. So a connection that is used again is as good as a new one, and no two routes are ever live at once.

// turns is one connection's part in that.
type turns struct {
	// At the dialling end, guarded by peer.mu.
	chosen, announced uint64
	// heard is the last turn that the other end has named. The reader sets it under conn.mu.
	heard uint64
	// newest is nil until a turn is announced to the accepting end. Only the reader uses it.
	newest *newestTurn
}

// newestTurn is shared by all the connections of one process on one lane.
type newestTurn struct {
	mu   sync.Mutex // held around each handler
	turn uint64
	conn atomic.Pointer[conn] // that brought it
}

// caller is a process that announces turns. Of a node, only the last one is kept.
type caller struct {
	nonce string
	lanes [Urgent + 1]newestTurn
}

// beginTurn needs p.mu.
func (p *trunk) beginTurn(c *conn) {
	c.turns.chosen = p.lastTurn.Add(1)
}

// Turn changes whenever unanswered calls may be sent again. A call that was made and answered in one turn was sent once.
func (p *trunk) Turn() uint64 { return p.lastTurn.Load() }

// announceTurn needs p.mu. It does not wait for a call, so that those cancelled on the last carrier are dropped too.
func (p *trunk) announceTurn(c *conn, b *batch) {
	if t := &c.turns; t.announced != t.chosen {
		t.announced = t.chosen
		b.add(frameTurn, uint8(p.lane), t.chosen, nil, buf.Buf{})
	}
}

// current reports whether a reply that the reader has just read is of the connection's latest turn. It needs peer.mu.
func (t *turns) current() bool { return t.heard == t.chosen }

// turnHeard is current for any goroutine.
func (c *conn) turnHeard() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.turns.current()
}

func (c *conn) readTurn(f prefix) error {
	if f.header != 0 || f.body != 0 || Lane(f.tag) > Urgent {
		return errProtocol
	}
	c.mu.Lock()
	c.turns.heard = f.id
	if c.accepted {
		c.dropLarge()
		c.queue(frameTurn, f.tag, f.id, nil, buf.Buf{})
	}
	c.mu.Unlock()
	if !c.accepted {
		return nil
	}
	c.wake()
	newest := &c.node.callerOn(c).lanes[f.tag]
	newest.mu.Lock()
	defer newest.mu.Unlock()
	newest.turn, c.turns.newest = max(newest.turn, f.id), newest
	if newest.turn == f.id {
		newest.conn.Store(c)
	}
	return nil
}

// carrierOf returns the connection that last carried another node's calls here, or nil.
func (n *hub) carrierOf(name string, lane Lane) *conn {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if from := n.callers[name]; from != nil {
		return from.lanes[lane].conn.Load()
	}
	return nil
}

// workstationOn needs n.mu. There are too many workstations to remember, so each lasts only as long as its connections.
func (n *hub) workstationOn(c *conn) *caller {
	for other := range n.conns {
		if other.workstation != nil && other.contact == c.contact {
			return other.workstation
		}
	}
	return &caller{}
}

func (n *hub) callerOn(c *conn) *caller {
	if c.workstation != nil {
		return c.workstation
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if was := n.callers[c.remote.Name]; was == nil || was.nonce != c.nonce {
		n.callers[c.remote.Name] = &caller{nonce: c.nonce}
	}
	return n.callers[c.remote.Name]
}

// startInTurn runs the handler, unless the caller has moved on and so has sent the call again or given it up.
func (r *Request) startInTurn() (started bool) {
	if newest := r.lane; newest != nil {
		newest.mu.Lock()
		defer newest.mu.Unlock()
		if r.turn < newest.turn {
			return false
		}
	}
	handler := r.in.to.handlers[r.kind].Load()
	if r.in.closed() {
		return false
	}
	(*handler)(r)
	return true
}

// awaitHandlers returns once those that are running for other nodes have.
func (n *hub) awaitHandlers() {
	n.mu.RLock()
	callers := slices.Collect(maps.Values(n.callers))
	n.mu.RUnlock()
	for _, from := range callers {
		for i := range from.lanes {
			from.lanes[i].mu.Lock()
			from.lanes[i].mu.Unlock() //nolint:staticcheck // it only waits
		}
	}
}
