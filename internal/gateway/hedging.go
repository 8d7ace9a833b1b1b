package gateway

import (
	"cmp"
	"slices"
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

	hedged, diverted, won atomic.Int64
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
	call     *hedgeCall // nil unless one is in flight
	// term is the Since of the primary's last answer.
	term cluster.Epoch
}

type hedgeCall struct {
	server, against cluster.NodeID
	peer            *link.Peer
	id              link.CallID
	late            bool
	// confirms is set for a wire.Confirm, which is of the data from one attempt.
	confirms bool
	attempt  int
	timed    wire.Timed // of its answer
	note     wire.Note
}

func (state *hedging) confirming() bool { return state.call != nil && state.call.confirms }

func (p *piece) hedgeable() bool {
	return p.io.Op == wire.Read && !p.seeksRoute && !p.probing && !p.awaitsCopy
}

// diverts runs before a piece is sent, and reports whether a secondary has it instead.
func (h *hedger) diverts(p *piece, to hop, now time.Time) bool {
	if h == nil || to.kind != wire.KindIO || !p.hedgeable() {
		p.hedging.end()
		return false
	}
	if !p.hedging.since.IsZero() && p.hedging.epoch == p.io.Epoch {
		return p.hedging.diverted
	}
	p.hedging.end()
	unit := h.routes.units[p.io.Unit]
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
		h.send(p, unit, secondary, unit.primary, now)
	}
	return p.hedging.diverted
}

// review hedges the reads that are late. The dispatcher then places them, which sends those that have stopped being diverted.
func (h *hedger) review(now time.Time) {
	if h == nil {
		return
	}
	var late []*piece
	patience, races := h.policy.Patience(), map[cluster.NodeID]hedge.Races{}
	count := func(p *piece) {
		if call := p.hedging.call; call != nil {
			r := races[call.against]
			r.Add(p.io.Length)
			races[call.against] = r
		}
	}
	for p := range h.d.pieces.all() {
		if h.noteLateness(p, patience, now) {
			count(p)
			late = append(late, p)
		}
	}
	for _, p := range late {
		state, unit := &p.hedging, h.routes.units[p.io.Unit]
		holder := holderOf(p, unit)
		if holder != unit.primary && state.call != nil && !state.confirming() { // the primary has answered since
			state.cancel()
		}
		rested := now.Sub(state.triedAt) >= patience<<state.tries/hedgeTries
		hasRoom := holder != unit.primary || h.policy.MayRace(holder, races[holder]) // a confirmation reads nothing
		if state.call == nil && state.tries < hedgeTries && rested && hasRoom {
			h.hedge(p, unit, holder, now)
			count(p)
		}
	}
}

// noteLateness reports whether a read is late, and tells the policy where.
func (h *hedger) noteLateness(p *piece, patience time.Duration, now time.Time) bool {
	state := &p.hedging
	if state.since.IsZero() || now.Sub(state.since) < patience && !slices.ContainsFunc(p.parallel.asked[:], overdue) {
		return false
	}
	unit := h.routes.units[p.io.Unit]
	if unit == nil || unit.epoch != p.io.Epoch || !p.hedgeable() {
		return false
	}
	if call := state.call; call != nil && now.Sub(state.triedAt) >= patience {
		h.policy.Late(call.server, !call.late, now)
		call.late = true
	}
	if !state.diverted {
		h.policy.Late(holderOf(p, unit), !state.late, now)
	}
	state.late, state.diverted = true, false
	return true
}

// holderOf returns the server that a read's attempt at the primary waits for.
func holderOf(p *piece, unit *route) cluster.NodeID {
	if p.parallel.named != (wire.Sessions{}) {
		for i, id := range unit.secondaries() {
			if p.parallel.followed[i] == (wire.Session{}) {
				return id
			}
		}
	}
	return unit.primary
}

// hedge tries to do without the holder. Only a read's first try is paid for.
func (h *hedger) hedge(p *piece, unit *route, holder cluster.NodeID, now time.Time) {
	var to *cluster.Node
	switch {
	case holder == unit.primary:
		to = h.fitSecondary(p, unit, now)
	case h.policy.Fit(unit.primary, now):
		to = h.routes.view.Node(unit.primary)
	}
	if to == nil || h.routes.peer(to.ID).BehindQueue() || h.inOwnQueue(p, holder, now) {
		return
	}
	if peer := h.routes.peer(holder); peer != nil && peer.Evidence().InCrowd(now.Sub(p.hedging.since)) {
		return
	}
	if p.hedging.tries == 0 {
		if !h.policy.Spend(now) {
			return
		}
		h.hedged.Add(1)
	}
	h.send(p, unit, to, holder, now)
}

// inOwnQueue reports whether a heavy client's read is most likely late for the queue that the scheduler lets it make.
// That queue can bring the answers in bunches, so a server whose kernel answers is heard until it is suspect.
func (h *hedger) inOwnQueue(p *piece, holder cluster.NodeID, now time.Time) bool {
	peer := h.routes.peer(holder)
	heard := peer != nil && !suspect(peer) && !peer.Evidence().Mute
	stoodStill := now.Sub(h.policy.MovedUp(holder, p.hedging.since))
	return heard && stoodStill < timing.MaxPatience && h.d.admission.isHeavy(p)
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

// send asks a secondary for the read, or the primary to confirm the data that it has given.
func (h *hedger) send(p *piece, unit *route, to *cluster.Node, against cluster.NodeID, now time.Time) {
	h.d.receipts.show(p)
	call := &hedgeCall{server: to.ID, against: against, peer: h.routes.peer(to.ID), confirms: to.ID == unit.primary}
	p.hedging.call, p.hedging.triedAt = call, now
	p.hedging.tries++
	if p.hedging.diverted { // its window then follows it to the secondary
		h.d.admission.stamp(p, now)
	}
	var room [wire.HedgeSize]byte
	io := p.io
	io.Joined, io.Scheduled = to.Joined, p.io.Scheduled && p.hedging.diverted
	form := formOf(&io)
	done := func(code wire.Code, header []byte, body buf.Buf) {
		front, header := form.cut(code, header)
		call.timed, call.note = front.timed, front.note
		h.replied(p, call, code, header, body)
	}
	if call.confirms {
		io.Op, io.Offset, io.Length = wire.Confirm, 0, 0
		call.attempt, call.id = p.attempt, call.peer.Call(wire.KindIO, io.Append(room[:0]), buf.Buf{}, done)
		return
	}
	header := wire.AppendHead(io.Append(room[:0]), unit.agreed)
	call.id = call.peer.Pass(p.passedOn, wire.KindHedge, header, buf.Buf{}, done)
}

// replied takes the answer to a hedge. After any refusal the primary has the last word.
func (h *hedger) replied(p *piece, call *hedgeCall, code wire.Code, header []byte, body buf.Buf) {
	d, state := h.d, &p.hedging
	d.mu.Lock()
	if state.call != call {
		d.mu.Unlock()
		return
	}
	won, raced := code == wire.OK && p.hedgeable(), !state.diverted
	state.call, state.diverted = nil, false
	if call.confirms {
		won = won && call.attempt == p.attempt && wire.ParseReceipt(header).Since == state.term
		p.parallel.unaided = p.parallel.unaided || !won // a drop renames the term, and then the confirmers may never answer
		body = p.parallel.data.Retain()
		defer body.Release()
	}
	var finished bool
	firstLoss := won && raced && !h.policy.Slow(call.against)
	if won {
		now := time.Now()
		h.policy.Answered(call.server, now.Sub(state.triedAt), call.late)
		if firstLoss {
			h.policy.Beaten(call.against, now)
		}
		h.won.Add(1)
		p.timed = cmp.Or(call.timed, p.timed)
		d.deadlines.answered(p)
		d.receipts.keep(&p.io, header)
		d.remove(p)
		p.insight.hedged(call.note)
		finished = !d.rounds.tellsFirst(p, wire.ParseReceipt(header), body, false)
	} else {
		if code == wire.Stale {
			h.routes.learnFrom(header, p.io.Unit)
		}
		code = d.place(p)
		finished = code != wire.OK
	}
	hasFew := d.rest <= busyRest
	d.mu.Unlock()
	if finished {
		p.done(code, header, body)
	}
	if firstLoss && hasFew { // the loser's other late reads need not wait for the next tick
		d.review(false)
	}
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
		p.hedging.term = wire.ParseReceipt(header).Since
		h.policy.Answered(unit.primary, time.Since(p.hedging.since), p.hedging.late)
		h.policy.LeftQueue(unit.primary, p.hedging.since, time.Now())
	}
}

// try gives a slow server its trial, if that is due: the least of what it would have done for this read.
func (h *hedger) try(id cluster.NodeID, p *piece, unit *route, now time.Time) {
	peer := h.routes.peer(id)
	if peer == nil || overdue(peer) || !h.policy.BeginTrial(id, now) {
		return
	}
	kind, header := wire.KindVouch, p.io.Vouch().Append(nil)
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

func (state *hedging) cancel() {
	if state.call != nil {
		state.call.peer.Cancel(state.call.id)
		state.call = nil
	}
}

func (state *hedging) end() {
	state.cancel()
	*state = hedging{}
}
