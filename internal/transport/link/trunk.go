package link

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/health"
)

// trunk is the way to one other process, on one lane.
//
// It is a state machine under mu. Every event advances its clock, changes some
// fields, and calls decide, which acts on the state and plans the next look at it.
type trunk struct {
	node *hub
	peerKey

	published
	queue *health.PathQueue // shared by the lanes to one node

	links  standingLinks
	askers askers
	padded paddedVisits
	// keepaliveAt is when the monitor next reads the kernel's keepalive, on the node's clock. Only it uses this.
	keepaliveAt time.Duration

	delivering sync.Mutex // held around each done

	mu sync.Mutex
	schedule
	// users is the Peers that share it, and listeners those of them that wait for its next answer.
	users, listeners      []*Peer
	downBays, avoidedBays bayset
	calls                 callQueue
	lastTurn              atomic.Uint64
	work
	carrier  *conn // carries the calls; may be nil, and may be the direct connection
	steering steering
	directLink
	health health.Link
}

// newTrunk needs n.mu.
func newTrunk(n *hub, key peerKey) *trunk {
	p := &trunk{node: n, peerKey: key, queue: new(health.PathQueue)}
	for lane := range Urgent + 1 {
		if sibling := n.trunks[peerKey{key.name, lane}]; sibling != nil {
			p.queue = sibling.queue
		}
	}
	p.health = health.New(healthHost{p}, p.queue)
	p.padded.count.Store(rand.Uint32N(seldomJumbo))
	p.planned, p.steering.peer = never, p
	return p
}

// update applies an event.
func (p *trunk) update(event func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance()
	event()
	p.decide()
}

func (p *trunk) decide() {
	if p.node.ctx.Err() != nil {
		p.plan(never)
		return
	}
	wait := min(p.steering.step(), p.watchDirect(), p.discardCancelled())
	p.followBays()
	p.plan(min(wait, p.lookAtUsers()))
}

// Cell returns the state of the direct link.
func (p *trunk) Cell() cluster.Cell { return cluster.Cell(p.cell.Load()) }

// Loss returns what the direct link has lately lost of the packets that this end sent.
func (p *trunk) Loss() (loss cluster.PacketLoss) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.health.Loss()
}

func (p *trunk) bad() bool { return health.Bad(p.Cell()) }

// poorRelay reports whether a detour had better not use the direct link to this peer.
func (p *trunk) poorRelay() bool { return p.bad() || p.shaky.Load() }

// ponged takes a pong, with its sender's allowance. Only the pings that a late call causes have no padding.
func (p *trunk) ponged(c *conn, padded bool, allowance time.Duration) {
	p.update(func() {
		if !padded && c == p.carrier && !p.routine() {
			p.node.needlessPings.take(p.readAt, pingRate, 1, 2*pingBurst)
		}
		trip := p.clock - c.health.PingedAt
		p.provenPingAt.Store(max(p.provenPingAt.Load(), int64(p.readAt-trip)))
		p.shareTrip(c, trip)
		if allowance > 0 && isNode(c.remote.Role) {
			p.node.allowance.extend(p.readAt-trip, allowance)
		}
		p.node.settle(c.paid, c.paid, trip)
		c.paid = 0
		p.noteDelay(c, trip)
		if p.health.Pong(&c.health) {
			p.check = true
		}
		if c.relayed {
			p.steering.noteDetourTrip(c, trip)
		}
		if c == p.carrier {
			p.answered(c)
		}
		if c == p.observed() {
			p.directProven()
		}
	})
}

// own starts a connection that we have dialled.
func (p *trunk) own(c *conn) {
	c.peer = p
	if known := p.bays.Load(); known != nil && known.process == c.nonce { // so that a detour need not wait for its own table
		c.bays.CompareAndSwap(nil, known)
	}
	p.health.Opened(&c.health, c.greeting)
	c.start()
}

// lost is told of a connection that has ended.
func (p *trunk) lost(c *conn) {
	p.update(func() {
		observed := c == p.observed()
		if c == p.carrier {
			p.steering.carrierFailed()
		}
		p.drop(c)
		if observed {
			p.check = true
			p.putOffFirstDial()
		}
	})
}

// drop closes a connection that we dialled, and forgets any.
func (p *trunk) drop(c *conn) {
	if c == nil {
		return
	}
	if c == p.carrier {
		p.steering.setCarrier(nil)
	}
	for _, held := range []**conn{&p.steering.successor, &p.direct, &p.inbound} {
		if *held == c {
			*held = nil
		}
	}
	if !c.accepted {
		c.close()
	}
	if p.carrier != nil {
		p.carrier.wake() // calls may have been held back for c
	}
}

func (p *trunk) disconnect() {
	p.steering.endSearch()
	p.steering.endSoundPathSearch()
	p.endDials()
	p.drop(p.steering.successor)
	p.drop(p.carrier)
	p.drop(p.direct)
}
