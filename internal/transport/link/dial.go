package link

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// A handshake costs as much CPU as hundreds of calls, and a fault that made every link start one would
// slow healthy nodes until they looked faulty too. So a link keeps its connection through an outage,
// and gets a new one only when that can help:
//
//   - Never while the peer's kernel acknowledges. Its process is late, and would only be later. The same goes for a queue.
//   - While no call waits, only once TCP's own retransmissions have had their chance, and in its turn.
//   - One handshake at a time. Dials may overlap, since one that is not answered costs a packet.

// Dials begin firstRedial apart, and back off to lastRedial. TCP's own back-off would find a heal late.
const firstRedial, lastRedial = 10 * timing.Tick, 2 * timing.Cut

var errNotNow = errors.New("no handshake for now")

// dialer makes a new direct connection during one outage.
type dialer struct {
	ctx    context.Context // of all its dials; nil before the first
	cancel context.CancelFunc

	dials       int
	firstDialAt time.Duration
	lastDialAt  time.Duration
	dialAt      time.Duration
	unhurried   bool // dialAt was set while nobody waited
	queued      bool // dialAt is its turn for a handshake
	invited     bool // the peer has dialled us or is back, so the cut has most likely healed
	needed      bool // by a path search, so the old connection is not worth waiting for
	// resendGap is the longest between TCP's retransmissions on the old connection, or zero if they back off.
	resendGap time.Duration

	refused     bool // the last dial to fail was answered so
	connected   bool // the other kernel has accepted a dial, first at connectedAt
	connectedAt time.Duration
	handshake   *handshake
}

type handshake struct {
	sock   *socket
	began  time.Duration
	paid   int // for its padding
	acks   health.AckWatch
	cancel context.CancelFunc
}

func (d *dialer) progress(now time.Duration) (dials health.Dials) {
	if h := d.handshake; h != nil {
		dials.Handshake, dials.Acks = h.sock, &h.acks
	}
	if !d.connected && d.dials > 0 {
		dials.Ignored = now - d.firstDialAt
	}
	return dials
}

func (d *dialer) end() {
	if d.cancel != nil {
		d.cancel()
	}
	d.ctx, d.cancel, d.handshake = nil, nil, nil
}

// hurried reports whether somebody waits for a route. A mere probe waits its turn, like an idle link.
func (p *trunk) hurried() bool { return p.health.Stalled() && p.awaited() }

// keepsFor returns how much longer the old connection is to be left to recover.
func (p *trunk) keepsFor() time.Duration {
	o, w := p.outage, p.observed()
	lasted := p.clock - o.Began
	switch {
	case w == nil:
		return 0
	case p.steering.allLossy() && p.hurried(): // the peer's answers are in TCP's back-off, which a new connection ends
		return 0
	case lasted < timing.MaxKeep && (p.unacked(w) < timing.DelayedAck || p.health.MayBeQueued()):
		return min(max(lasted/4, timing.DelayedAck/2), timing.MaxKeep-lasted)
	case o.needed:
		return 0
	case p.hurried(): // a call that meets an old silence is stalled at once, and mostly has a detour a moment later
		return p.health.StalledAt() + headStart - p.clock
	case o.connected && o.resendGap > 0: // a dial has got through, and so will the next retransmission
		return o.connectedAt + o.resendGap*5/4 - p.clock
	case o.invited:
		return 0
	}
	return KeepFor(int(p.node.counts.troubled.Load())) - lasted
}

// persist has TCP keep testing the connection of a link that is cut.
func (p *trunk) persist() {
	if w := p.observed(); w != nil {
		p.outage.resendGap = w.sock.persist()
	}
}

// redial starts a dial if one is due, and returns when to look again.
func (p *trunk) redial(to cluster.Address) time.Duration {
	n, o, hurried := p.node, p.outage, p.hurried()
	if hurried && o.unhurried {
		o.Began, o.dialAt, o.unhurried, o.queued = min(o.Began, p.clock), p.clock, false, false
	}
	if p.clock < o.dialAt {
		return o.dialAt - p.clock
	}
	if wait := p.keepsFor(); wait > 0 {
		return wait
	}
	// A process that ends breaks its links with the whole fleet at once.
	ended := o.refused && p.nonce != "" && !o.invited
	if wait := o.lastDialAt + n.spread() - p.clock; ended && !hurried && wait > 0 {
		return wait
	}
	// A dial that will be answered is of no use before its turn for a handshake.
	likely := o.connected || p.Cell() == cluster.Unknown && !p.stranger()
	if !hurried && likely && o.handshake == nil && !p.takeHandshakes(0) {
		p.awaitTurn()
		return o.dialAt - p.clock
	}
	if o.dials == 0 {
		o.firstDialAt = p.clock
	}
	gap := min(firstRedial<<min(o.dials, 4), lastRedial)
	if !hurried && (o.dials > 0 || p.Cell() == cluster.Cut) {
		gap = max(gap, n.troubleGap())
	}
	if p.down && !hurried {
		gap = max(gap, min(2*n.spread(), testFor)) // the whole fleet is dialling it, and the log will tell of its return
	}
	o.dials, o.lastDialAt = o.dials+1, p.clock
	o.dialAt, o.unhurried, o.queued = p.clock+jitter(gap)+p.dialJitter(), !hurried, false
	if !p.handshakeMayFinish() {
		p.dial(to)
	}
	return o.dialAt - p.clock
}

// dialJitter is a random wait before a dial that only reports and watches need. When a manager
// dies or restarts, every node would otherwise dial it at the same moment.
func (p *trunk) dialJitter() time.Duration {
	if !p.routine() {
		return 0
	}
	return rand.N(p.node.spread())
}

// handshakeMayFinish reports whether a handshake is under way, and better left alone than repeated.
func (p *trunk) handshakeMayFinish() bool {
	h := p.outage.handshake
	if h == nil {
		return false
	}
	young := p.clock-h.began < timing.MaxKeep || p.mayBeStarved()
	return young && h.acks.Read(h.sock, p.readAt) < lastRedial
}

// dialIsPromising reports whether a direct handshake is under way, with no sign
// of lost packets. A peer that we have never met is given long: when a whole
// cluster starts, every handshake is slow, and relays would only add to them.
func (p *trunk) dialIsPromising() bool {
	if p.outage == nil || p.outage.handshake == nil {
		return false
	}
	h, limit := p.outage.handshake, 3*headStart
	if p.nonce == "" {
		limit = 3 * health.LateAfter
	}
	return p.clock-p.outage.connectedAt < limit && h.acks.Read(h.sock, p.readAt) < timing.DelayedAck
}

func (p *trunk) dial(to cluster.Address) {
	n, o := p.node, p.outage
	if o.ctx == nil {
		o.ctx, o.cancel = context.WithCancel(n.ctx)
	}
	ctx, cancel := context.WithTimeout(o.ctx, handshakeTimeout)
	h := &handshake{cancel: cancel}
	why := forMain
	if p.lane != Main {
		why = forBulk
	}
	n.spawn(func() {
		defer cancel()
		c, err := n.dial(ctx, to.Addr, func(sock *socket) (*conn, error) {
			var proceed bool
			var pad uint32
			h.sock = sock
			p.update(func() {
				proceed = o == p.outage && p.beginHandshake(h)
				if proceed {
					pad, h.paid = n.affordPadding(p.probeSize(), smallProbe, forWatching)
				}
			})
			if !proceed {
				return nil, errNotNow
			}
			began := n.now()
			c, err := n.introduce(sock, to.Identity, why, pad)
			if err == nil && !isNode(n.self.Role) {
				err = n.askFormerGateways(ctx, c, n.now()-began)
			}
			return c, err
		})
		if worthWarning(err) {
			n.warn("cannot link to a node: check its address, credentials and release", "peer", p.name, "addr", to.Addr, "err", err)
		}
		if h.sock == nil {
			p.mu.Lock()
			o.refused = errors.Is(err, syscall.ECONNREFUSED)
			p.noteRefusal()
			p.mu.Unlock()
			return
		}
		p.update(func() {
			if o.handshake == h {
				o.handshake = nil
			}
			if err == nil {
				n.settle(h.paid, 0, c.greeting)
				n.noteHandshake(p.clock - h.began)
				p.adopt(o, c)
			}
		})
	})
}

// beginHandshake takes a dial that was answered, and reports whether to go on with it.
func (p *trunk) beginHandshake(h *handshake) bool {
	o := p.outage
	if !o.connected {
		o.connected, o.connectedAt = true, p.clock
	}
	if wait := p.keepsFor(); wait > 0 {
		o.dialAt = min(o.dialAt, p.clock+wait)
		return false
	}
	if p.handshakeMayFinish() || !p.mayMeet() {
		return false
	}
	if !p.hurried() && !p.takeHandshakes(1) {
		p.awaitTurn()
		return false
	}
	if o.handshake != nil {
		o.handshake.cancel()
	}
	h.began, o.handshake = p.clock, h
	return true
}

// bystander reports whether the link is wanted only for another node's sake.
func (p *trunk) bystander() bool { return !p.monitored && !p.buddy && !p.wanted }

// stranger reports whether it has also never been made.
func (p *trunk) stranger() bool { return p.bystander() && p.nonce == "" }

// mayMeet holds back a bystander's handshake with a node that is down. The whole fleet knocks at such a
// node, in case it has only one link left. When it returns with all of them, it is soon up and needs none of these.
//
// That node has been dialling every stranger too. They wait a moment while its own links are coming back.
func (p *trunk) mayMeet() bool {
	if p.stranger() && int64(p.readAt) < p.node.healingUntil.Load() && p.clock-p.outage.connectedAt < 2*testFor {
		return false
	}
	if !p.down || !p.bystander() || !p.node.trustsDown() {
		return true
	}
	if p.meetAt == 0 {
		wait := 4 * p.node.spread()
		p.meetAt = p.clock + wait + rand.N(wait)
	}
	return p.clock >= p.meetAt
}

// handshakeBudget returns the budget for a handshake that nobody waits for, with its rate and burst.
func (p *trunk) handshakeBudget() (b *budget, rate, burst float64) {
	n := p.node
	switch {
	case p.stranger():
		return &n.strangerHandshakes, strangerRate / n.strain(), idleBurst
	case p.nonce == "":
		return &n.firstHandshakes, IdleRate / n.strain(), idleBurst
	}
	rate, burst = RedialRate(n.size(), int(n.counts.troubled.Load()))
	return &n.idleHandshakes, rate / n.strain(), burst
}

// takeHandshakes spends that budget, and reports whether it had room for one.
func (p *trunk) takeHandshakes(count float64) bool {
	b, rate, burst := p.handshakeBudget()
	return b.take(p.node.now(), rate, count, burst-1+count)
}

// awaitTurn spreads the links that wait for a handshake over the least time that they need in all.
// Strain lowers the budget, but does not lengthen this: it may be over in a moment.
func (p *trunk) awaitTurn() {
	o, n := p.outage, p.node
	links := float64(n.counts.troubled.Load() + 1)
	all := time.Duration(links * float64(time.Second) / IdleRate)
	if _, rate, _ := p.handshakeBudget(); p.nonce != "" || p.stranger() {
		all = max(all, time.Duration(float64(time.Second)/rate))
	}
	o.dialAt, o.unhurried, o.queued = p.clock+tick+rand.N(all), true, true
	if p.observed() == nil {
		o.Began = o.dialAt // the wait is ours
	}
}

// redialSoon tests the link now: by a probe, or by its next dial, unless that waits its turn.
func (p *trunk) redialSoon() {
	p.check = true
	if o := p.outage; o != nil && !o.queued {
		o.dialAt = min(o.dialAt, p.clock+p.dialJitter())
	}
}

// RedialIfRefused is for a caller that needs a peer which may have restarted. It cuts short the pause after a refused dial.
func (p *Peer) RedialIfRefused() {
	p.update(func() {
		if p.outage != nil && p.outage.refused {
			p.redialSoon()
		}
	})
}

func (p *trunk) endDials() {
	if p.outage != nil {
		p.outage.end()
	}
}

// adopt takes a new direct connection, unless the old one has answered meanwhile.
func (p *trunk) adopt(o *outage, c *conn) {
	w := p.observed()
	if o != p.outage || p.node.ctx.Err() != nil || w != nil && !p.health.Overtakes(c.greeting, w.record(), timing.Stall) {
		c.close()
		return
	}
	if c.greeting < 2*health.BriskTrip && p.health.Overtakes(c.greeting, w.record(), health.SuspectAfter) {
		p.health.Blame() // the peer is quick, so the old connection lost packets
	}
	if p.direct == p.carrier {
		p.steering.carrierFailed()
	}
	p.met(c)
	p.drop(p.direct)
	p.direct = c
	p.own(c)
	p.directProven()
	p.answered(c)
}

// worthWarning reports whether a dial failed for a reason other than the network or a stopped peer.
func worthWarning(err error) bool {
	var handshake *handshakeError
	var network net.Error
	if errors.As(err, &handshake) {
		return !errors.As(err, &network) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF)
	}
	return errors.Is(err, errVersion) || errors.Is(err, errRevoked)
}
