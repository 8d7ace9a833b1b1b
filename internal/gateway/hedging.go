package gateway

import (
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/gateway/hedge"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// hedgeTries is how often one read is offered to secondaries in one epoch. A refusal may be for a write that is about to end.
const hedgeTries = 4

// hedger sends reads to secondaries, as its policy says. The dispatcher's lock guards it. An attachment's is nil, and does nothing.
type hedger struct {
	d      *dispatcher
	routes *routes
	policy hedge.Policy

	hedged, diverted, answered atomic.Int64
}

// hedging is a read's part in that. It outlasts the attempts at the primary.
type hedging struct {
	// The read was first sent in this epoch at since, which is zero for a piece that is not hedged.
	epoch cluster.Epoch
	since time.Time
	late  bool
	// diverted is set while it has gone only to a secondary.
	diverted bool
	tries    int
	triedAt  time.Time
	call     *hedgeCall // nil unless a secondary has it
}

type hedgeCall struct {
	server cluster.NodeID
	peer   *link.Peer
	id     link.CallID
}

func (p *piece) hedgeable() bool {
	return p.io.Op == wire.Read && !p.seeksRoute && !p.probing && !p.awaitsCopy
}

// diverts runs before a piece is sent, and reports whether a secondary has it instead.
func (h *hedger) diverts(p *piece, to hop) bool {
	if h == nil || to.kind != wire.KindIO || !p.hedgeable() {
		p.hedging.end()
		return false
	}
	if !p.hedging.since.IsZero() && p.hedging.epoch == p.io.Epoch {
		return p.hedging.diverted
	}
	p.hedging.end()
	unit, now := h.routes.units[p.io.Unit], time.Now()
	p.hedging = hedging{epoch: p.io.Epoch, since: now}
	for _, id := range unit.currentCopies() {
		if h.policy.Slow(id) {
			h.try(id, p, unit, now)
		}
	}
	if !h.policy.Slow(unit.primary) {
		return false
	}
	if secondary := h.fitSecondary(p, unit, now); secondary != nil {
		p.hedging.diverted = true
		h.diverted.Add(1)
		h.send(p, unit, secondary, now)
	}
	return p.hedging.diverted
}

// review hedges the reads that are late. The dispatcher then places them, which sends those that have stopped being diverted.
func (h *hedger) review(now time.Time) {
	if h == nil {
		return
	}
	var late []*piece
	patience := h.policy.Patience()
	for p := range h.d.pieces.all() {
		state := &p.hedging
		if state.since.IsZero() || now.Sub(state.since) < patience {
			continue
		}
		unit := h.routes.units[p.io.Unit]
		if unit == nil || unit.epoch != p.io.Epoch || !p.hedgeable() {
			continue
		}
		h.policy.Late(h.holder(p, unit), !state.late, now)
		state.late, state.diverted = true, false
		if state.call == nil && state.tries < hedgeTries && now.Sub(state.triedAt) >= patience<<state.tries/4 {
			late = append(late, p)
		}
	}
	for _, p := range late {
		h.hedge(p, h.routes.units[p.io.Unit], now)
	}
}

// holder returns the server that a read waits for.
func (h *hedger) holder(p *piece, unit *route) cluster.NodeID {
	if p.hedging.diverted {
		return p.hedging.call.server
	}
	if p.parallel.named != (wire.Sessions{}) {
		for i, id := range unit.secondaries() {
			if p.parallel.followed[i] == (wire.Session{}) {
				return id
			}
		}
	}
	return unit.primary
}

func (h *hedger) hedge(p *piece, unit *route, now time.Time) {
	if holder := h.holder(p, unit); holder != unit.primary {
		// The primary turns to the managers if that secondary is late for it too.
		if h.policy.Fit(unit.primary, now) && h.policy.Spend(now) {
			p.parallel.unaided = true
			p.hedging.since, p.hedging.late = now, false
			h.policy.Beaten(holder, now)
			h.hedged.Add(1)
		}
		return
	}
	secondary := h.fitSecondary(p, unit, now)
	if secondary == nil {
		return
	}
	if p.hedging.tries == 0 {
		if !h.policy.Spend(now) {
			return
		}
		h.hedged.Add(1)
	}
	h.send(p, unit, secondary, now)
}

// fitSecondary may return nil. Each try starts at another.
func (h *hedger) fitSecondary(p *piece, unit *route, now time.Time) *cluster.Node {
	secondaries := unit.secondaries()
	for i := range secondaries {
		id := secondaries[(i+p.hedging.tries)%len(secondaries)]
		if peer := h.routes.peer(id); peer != nil && !overdue(peer) && h.policy.Fit(id, now) {
			return h.routes.view.Node(id)
		}
	}
	return nil
}

func (h *hedger) send(p *piece, unit *route, secondary *cluster.Node, now time.Time) {
	h.d.receipts.show(p)
	io, call := p.io, &hedgeCall{server: secondary.ID, peer: h.routes.peer(secondary.ID)}
	io.Joined = secondary.Joined
	p.hedging.call, p.hedging.triedAt = call, now
	p.hedging.tries++
	var room [wire.HedgeSize]byte
	header := wire.AppendHead(io.Append(room[:0]), unit.agreed)
	done := func(code wire.Code, header []byte, body buf.Buf) {
		if code, finished := h.replied(p, call, code, header); finished {
			p.done(code, header, body)
		}
	}
	if p.passedOn {
		call.id = call.peer.Pass(wire.KindHedge, header, buf.Buf{}, done)
	} else {
		call.id = call.peer.Call(wire.KindHedge, header, buf.Buf{}, done)
	}
}

// replied takes a secondary's answer. After any refusal the primary has the last word.
func (h *hedger) replied(p *piece, call *hedgeCall, code wire.Code, header []byte) (_ wire.Code, finished bool) {
	d, state := h.d, &p.hedging
	d.mu.Lock()
	defer d.mu.Unlock()
	if state.call != call {
		return code, false
	}
	unit, raced := h.routes.units[p.io.Unit], !state.diverted
	state.call, state.diverted = nil, false
	if code != wire.OK || unit == nil || !p.hedgeable() {
		if code == wire.Stale {
			h.routes.learnFrom(header, p.io.Unit)
		}
		code = d.place(p)
		return code, code != wire.OK
	}
	now := time.Now()
	h.policy.Answered(call.server, now.Sub(state.triedAt))
	if raced {
		h.policy.Beaten(unit.primary, now)
	}
	h.answered.Add(1)
	d.deadlines.answered(p)
	d.remove(p)
	return wire.OK, true
}

// served takes the header of a primary's good reply.
func (h *hedger) served(p *piece, header []byte) {
	if h == nil || p.to.kind != wire.KindIO || !p.io.Op.HasReceipt() {
		return
	}
	unit := h.routes.units[p.io.Unit]
	if unit == nil {
		return
	}
	unit.agreed = cluster.MaxHead(unit.agreed, wire.ParseAgreed(header))
	if !p.hedging.since.IsZero() {
		h.policy.Answered(unit.primary, time.Since(p.hedging.since))
	}
}

// try gives a slow server its trial, if that is due: the least of what it would have done for this read.
func (h *hedger) try(id cluster.NodeID, p *piece, unit *route, now time.Time) {
	peer := h.routes.peer(id)
	if peer == nil || !h.policy.BeginTrial(id, now) {
		return
	}
	kind, header := wire.KindVouch, wire.AppendUnit(nil, p.io.Unit)
	if id == unit.primary {
		h.d.receipts.show(p)
		io := p.io
		io.Length = 1
		kind, header = wire.KindIO, io.Append(nil)
	}
	end := func(served bool) {
		h.d.mu.Lock()
		defer h.d.mu.Unlock()
		h.policy.EndTrial(id, served, now, time.Now())
	}
	call := peer.Call(kind, header, buf.Buf{}, func(code wire.Code, _ []byte, _ buf.Buf) { end(code == wire.OK) })
	time.AfterFunc(timing.Retry, func() {
		if peer.Cancel(call) {
			end(false)
		}
	})
}

// end cancels the call to a secondary, if there is one.
func (state *hedging) end() {
	if state.call != nil {
		state.call.peer.Cancel(state.call.id)
	}
	*state = hedging{}
}
