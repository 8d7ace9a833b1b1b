package link

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
)

const (
	// sprint is how many relays a race tries in its first 30 ms. After that it
	// walks through the rest, and asks its neighbours which are worth trying.
	sprint = 16
	// An attempt whose relay has answered, and then one whose relay has reached the
	// peer, has this long to itself. Rivals' handshakes would only slow it down.
	answeredLead = 10 * time.Millisecond
	reachedLead  = 15 * time.Millisecond
	// A node's attempts share its CPU. So a lead lasts up to sharedLead longer, while they are getting on.
	sharedLead = 30 * time.Millisecond
	// An attempt has relayTimeout, plus the race's age in case everybody is slow.
	relayTimeout = time.Second
	// seekAfter is when a race first asks the neighbours.
	seekAfter = 40 * time.Millisecond
	maxOffers = 4
)

// race is a search for a relay that reaches the peer.
type race struct {
	ctx    context.Context
	cancel context.CancelFunc
	urgent bool // the calls are stalled, rather than on a link that is out of favour
	began  time.Duration

	queue     []cluster.Address // yet to be tried in this round
	offers    []cluster.Address
	free      int // offers that may be tried even if guesses have used up the budget
	rounds    int
	started   int
	running   map[string]bool // by relay: one attempt each
	triedAt   time.Duration   // the race's age at the last attempt
	nextAt    time.Duration
	leads     map[string]time.Duration // by relay: until when its running attempt holds new ones back
	seekAt    time.Duration
	firstDial bool // the race began for want of a connection, not for a stall
	roomy     bool // there are more relays than the sprint tries
	scouting  bool // see Peer.scouting
	gentle    bool // the peer is a manager: everybody misses it at once, and no I/O waits for it
	finished  bool
}

func (p *Peer) endRace() {
	if p.race != nil {
		p.race.finished = true
		p.race.cancel()
		p.race = nil
	}
}

// runRace starts the attempts that are due, and returns when the next is.
func (p *Peer) runRace() time.Duration {
	if !isNode(p.node.self.Role) {
		return never
	}
	if p.race == nil || p.stalled && !p.race.urgent || p.race.scouting != p.scouting() {
		p.beginRace()
	}
	r := p.race
	if r.started == 0 && r.firstDial && p.dialIsPromising() {
		r.began = p.clock + headStart
		r.nextAt, r.seekAt = r.began, r.began+seekAfter
	}
	for len(r.offers) > 0 && (r.free > 0 || p.node.mayGuess(firstGuess)) {
		r.free = max(r.free-1, 0)
		p.tryRelay(r, r.offers[0])
		r.offers = r.offers[1:]
	}
	for p.clock >= r.nextAt && !r.scouting {
		r.nextAt = p.clock + p.tryNextRelay(r)
	}
	age := p.clock - r.began
	far := age > seekFor || r.scouting
	if r.urgent && (r.roomy || far) && p.clock >= r.seekAt && (far || !p.seemsSlow()) && p.node.seek(p.name, far, r.scouting) {
		if far {
			r.free = 1
		}
		// Each new detour reaches one more node to ask.
		r.seekAt = p.clock + min(max(min(age, p.readAt-time.Duration(p.node.detouredAt.Load())), seekFor), 8*seekFor)
	}
	if r.scouting {
		return jitter(seekFor / 4)
	}
	if r.urgent && far {
		p.node.explore()
	}
	return r.nextAt - p.clock
}

// tryNextRelay starts an attempt if it may, and returns the wait before the next.
func (p *Peer) tryNextRelay(r *race) time.Duration {
	age := p.clock - r.began
	if len(r.queue) == 0 {
		r.queue = slices.DeleteFunc(p.relays(), func(a cluster.Address) bool { return r.running[a.Name] })
		r.roomy = r.roomy || len(r.queue) > sprint
		r.rounds++
	}
	gettingOn := p.readAt-time.Duration(p.node.steppedAt.Load()) < answeredLead
	for _, until := range r.leads {
		if p.clock < until || gettingOn && p.clock < until+sharedLead {
			return tick
		}
	}
	// While this node's detours are slow to set up, more attempts would only slow them further.
	if wait := r.triedAt + p.node.detourTime() - age; wait > 0 && r.started > 0 {
		return wait
	}
	if wait := r.triedAt + min(r.triedAt, time.Second) + tick - age; wait > 0 && r.started >= 2 && p.seemsSlow() {
		return wait
	}
	leave := float64(longShot)
	if r.urgent && r.started == 0 {
		leave = firstGuess
	} else if r.sprinting(age) {
		leave = nextGuess
	}
	if len(r.queue) == 0 || !p.node.mayGuess(leave) {
		return jitter(min(max(age/4, tick), 250*time.Millisecond))
	}
	p.favourWinner(r)
	p.tryRelay(r, r.queue[0])
	r.queue, r.triedAt = r.queue[1:], age
	return r.gap(age)
}

// seemsSlow reports whether the link has had a queue, or the peer's kernel has our
// ping. Then either the peer is slow, and handshakes would slow it more, or its
// answers are being lost, and most likely the first relays will do.
func (p *Peer) seemsSlow() bool {
	return p.carrier != nil && !p.carrier.relayed && (p.queued() || p.carrier.sock.delivered())
}

func (r *race) sprinting(age time.Duration) bool {
	return r.urgent && r.rounds == 1 && r.started < sprint && len(r.queue) > 0 && age < time.Second
}

func (p *Peer) beginRace() {
	p.endRace()
	r := &race{urgent: p.stalled, scouting: p.scouting(), began: p.clock, running: map[string]bool{}, leads: map[string]time.Duration{}}
	if p.carrier == nil && !p.held() && !p.bad() {
		r.began, r.firstDial = r.began+headStart, true // nothing is known against the direct link
	} else if r.urgent {
		p.node.counts.races.Add(1)
	}
	to, _ := p.node.lookUp(p.name)
	if r.gentle = to.Role == cluster.Manager && p.node.self.Role != cluster.Manager; r.gentle && p.carrier == nil {
		r.began += rand.N(managerLeeway) // a reset skips the patience that spreads a time-out's races
	}
	if way := p.node.Peer(p.name, Main).detour.Load(); way != nil && p.lane == Bulk {
		r.offers, r.free = slices.Clone((*way)[len(*way)-1:]), 1 // it works for the other lane
	}
	r.nextAt, r.seekAt = r.began, r.began+seekAfter
	r.ctx, r.cancel = context.WithCancel(p.node.ctx)
	p.race = r
}

// gap is the wait before the next attempt. The sprint starts 1, 1, 2, 4 and 8 in turn.
func (r *race) gap(age time.Duration) time.Duration {
	switch {
	case !r.urgent:
		return jitter(min(max(age/2, 50*time.Millisecond), 2*time.Second))
	case r.gentle || !r.sprinting(age):
		return jitter(min(max(age/10, 25*time.Millisecond), 150*time.Millisecond))
	case r.started <= 2:
		return tick
	case r.started&(r.started-1) == 0:
		return 2 * tick
	}
	return 0
}

func (p *Peer) tryRelay(r *race, relay cluster.Address) {
	n := p.node
	target, known := n.lookUp(p.name)
	if r.started++; !known || r.running[relay.Name] {
		return
	}
	r.running[relay.Name] = true
	timeout := min(relayTimeout+max(p.clock-r.began, 0), handshakeTimeout)
	pad := uint32(largeProbe)
	if r.firstDial || p.slack(p.carrier) > 0 || p.queued() {
		pad = smallProbe
	}
	began, relays := n.now(), p.chainTo(relay)
	lead := func(d time.Duration) {
		now := n.now()
		n.steppedAt.Store(int64(now))
		p.update(func() { r.leads[relay.Name] = p.clock + min(max(d, now-began), sharedLead) })
	}
	n.spawn(func() {
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		defer cancel()
		var needed bool
		c, err := n.dial(ctx, relays[0].Addr, func(sock *socket) (*conn, error) {
			lead(answeredLead)
			if err := relays.open(n, sock, p.name); err != nil {
				return nil, err
			}
			lead(reachedLead)
			return n.introduce(sock, target.Identity, forRelayed, "", pad)
		})
		if err == nil {
			n.steppedAt.Store(int64(n.now()))
			n.detouredAt.Store(int64(n.now()))
			n.noteDetour(n.now() - began)
		}
		p.update(func() {
			delete(r.running, relay.Name)
			delete(r.leads, relay.Name)
			if err == nil {
				c.relayed, c.relays = true, relays
				p.relayConnected(r, c)
			}
			needed = err != nil && r.urgent && !r.finished && !r.scouting && p.clock-p.stalledAt >= connectTimeout
		})
		if needed { // the relay is out of reach, or may lead to another that is not
			n.Peer(relay.Name, Main).scout()
		}
	})
}

// relayConnected takes the first finisher, unless the carrier has resumed. A
// peer that is slow rather than cut off answers its old connection, which needs
// half a round trip, before it finishes a new one, which needs three.
func (p *Peer) relayConnected(r *race, c *conn) {
	resumed := p.carrier != nil && !p.overtakes(c, p.carrier, stallAfter)
	if r.urgent && resumed && !r.finished {
		r.nextAt = max(r.nextAt, p.clock+c.greeting) // no more while all routes are this slow
	}
	if r.finished || r.urgent && resumed || p.node.ctx.Err() != nil {
		c.close()
		return
	}
	p.own(c)
	p.node.log.Info("on a detour", "peer", p.name, "relay", strings.Join(c.relays.names(), ","), "silent", p.quiet(p.carrier).Round(time.Millisecond),
		"search", (p.clock - r.began).Round(time.Millisecond), "tries", r.started, "round_trip", c.greeting.Round(time.Millisecond))
	p.node.guesses.refund(r.started)
	p.lastRelay = c.relays.last()
	p.node.mu.Lock()
	p.node.lastRelay = c.relays.last()
	p.node.mu.Unlock()
	if resumed {
		p.endRace()
		p.handOver(c)
		return
	}
	p.carrierFailed()
	p.switchTo(c)
}
