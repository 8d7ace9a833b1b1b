package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
)

// A gateway asks the managers before it sends a piece, or beside it (ask_beside.go), and tells them before it answers. member/rounds.go says why.
// A piece that waits for a round is in no flow and no list. That wait is short, and ends by itself.

// rounds holds pieces back for that. The dispatcher's lock guards it. An attachment's is nil, and does nothing.
type rounds struct {
	d       *dispatcher
	routes  *routes
	tenures tenures
	// waiting counts the pieces that are asking or telling.
	waiting int
}

// unitRounds is what a gateway's rounds have found out about one record of a unit.
type unitRounds struct {
	// told is the last receipt that this gateway has had from a copy, and that most managers have had too. A server that forgot
	// a reply to this process would be stopped by its counts. So the term's other replies here are of the same history.
	told       wire.Receipt
	coverage   coverage
	contention contention
	lastAsked  lastAsked
	// neverReverted is from the primary's last wire.Note.
	neverReverted bool
}

func (u *route) rounds() *unitRounds {
	if u.used == nil {
		u.used = new(unitRounds)
	}
	return u.used
}

// roundWait is a piece's part in the rounds, and its member.Waiter.
type roundWait struct {
	rounds *rounds
	p      *piece
	began  time.Duration // on the admission's clock
	// asked is the managers' highest receipt. With unanimous, most of them had that very one.
	asked     wire.Receipt
	unanimous bool
	askTook   time.Duration
	// beside is nil unless the piece was sent without waiting for its ask.
	beside *askBeside
	// endedTerm is set once the unit has gone on without the write of a reply. No answer from that term counts from then on,
	// not even one whose server has done without the managers.
	endedTerm cluster.Epoch

	// These are the reply that waits. unused means that the piece may be freed after it.
	receipt wire.Receipt
	body    buf.Buf
	unused  bool
}

// asksFirst chooses who makes a new piece's rounds, and reports whether it now waits for one.
func (r *rounds) asksFirst(p *piece) (waits bool) {
	if r == nil {
		p.io.Rounds = wire.AtLevel7
		return false
	}
	managers, unit := r.routes.member.Rounds(), r.routes.units[p.io.Unit]
	p.io.Rounds = wire.ByServer
	switch mustAsk := r.needsAsk(p); {
	case unit == nil, unit.rounds().neverReverted, r.routes.handingOver(), !p.io.Op.HasReceipt():
	case !mustAsk && !p.io.Op.Writes():
		p.io.Rounds = wire.ByGateway
	case r.d.admission.now() < unit.rounds().contention.until:
	case mustAsk || unit.rounds().told == wire.Receipt{}: // the managers take no receipt that follows none of theirs
		return !r.asksBeside(p, unit.rounds()) && r.ask(p)
	case !managers.Late():
		p.io.Rounds = wire.ByGateway
	}
	return false
}

// ask returns false if the managers are late.
func (r *rounds) ask(p *piece) (waits bool) {
	waits = r.routes.member.Rounds().Ask(p.io.Unit, member.Terms{Company: r.company()}, r.await(p, asking))
	if !waits {
		r.waiting--
	}
	return waits
}

// company is how many pieces should share a round: half of those under way that may need one. So the wait is a small share of
// the time that they take anyway. Those that already wait count too, up to a few, beyond which a fuller round saves little.
// In a gateway with few pieces there is no wait at all.
func (r *rounds) company() int {
	const few = 8
	underWay := &r.d.pieces
	if underWay.len+r.waiting < few {
		return 0
	}
	alike := underWay.writes + underWay.uninformedReads
	return max(alike/2, min((alike+r.waiting)/2, few))
}

func (r *rounds) await(p *piece, s stage) *roundWait {
	p.stage, p.round.rounds, p.round.p, p.round.began = s, r, p, r.d.admission.now()
	p.trace.Enter(atManagers)
	r.waiting++
	return &p.round
}

// hold keeps a piece's reply back.
func (r *rounds) hold(p *piece, receipt wire.Receipt, body buf.Buf, unused bool) *roundWait {
	w := r.await(p, telling)
	w.receipt, w.body, w.unused = receipt, body.Retain(), unused
	return w
}

// takeAsked takes the outcome of an ask. Unless the piece can show the managers' receipt, the server is left to ask for itself.
func (w *roundWait) takeAsked(o member.Outcome) {
	if asked := o.Highest(); o.Verdict == member.Heard && w.rounds.mayShow(w.p, asked) {
		w.p.io.Rounds, w.asked, w.unanimous = wire.ByGateway, asked, len(o.Kept) == 1
	}
}

// mayShow is false if the sender's receipt must be weighed as well as the managers'. One of a later term says nothing of an
// earlier term's writes, and a request has room for only one receipt.
func (r *rounds) mayShow(p *piece, asked wire.Receipt) bool {
	own := r.d.receipts.of(p)
	return own == wire.Receipt{} || own.Since == asked.Since || own.Head.Compare(asked.Head) >= 0
}

// note takes what a server has said with a good reply.
func (r *rounds) note(p *piece, note wire.Note) {
	if r == nil || p.io.Rounds == wire.AtLevel7 {
		return
	}
	p.insight.note = note
	if unit := r.routes.units[p.io.Unit]; unit != nil {
		unit.rounds().neverReverted = note&wire.NeverReverted != 0
		if p.io.Rounds == wire.ByServer && p.io.Op.Writes() { // the managers' receipt is no longer this gateway's
			unit.rounds().coverage = coverage{}
		}
		if p.io.Rounds == wire.ByServer && note&wire.NeverReverted == 0 {
			unit.rounds().contention.serverToldAt = r.d.admission.now()
		}
	}
}

// tellsFirst takes a piece that has succeeded and been removed. If it returns true, it finishes the piece itself, or sends it again.
func (r *rounds) tellsFirst(p *piece, receipt wire.Receipt, body buf.Buf, unused bool) (waits bool) {
	if r.awaitsAsk(p, receipt, body, unused) {
		return true
	}
	defer r.inform(p, receipt)
	if p.round.endedTerm != 0 && receipt.Since <= p.round.endedTerm {
		p.retryAt = time.Now().Add(maxBackoff)
		go r.await(p, telling).RoundEnded(member.Outcome{Verdict: member.PastLimit})
		return true
	}
	if p.io.Rounds != wire.ByGateway || receipt.Head == (cluster.Head{}) || !r.needsTell(p, receipt) {
		return false
	}
	unit := r.routes.units[p.io.Unit]
	if unit == nil || unit.rounds().told.Covers(receipt) {
		return false
	}
	told := wire.UnitReceipt{Unit: p.io.Unit, Receipt: receipt, Follows: unit.rounds().told.Head}
	if w := &p.round; w.unanimous && p.io.Seen == w.asked {
		if receipt.Head.Compare(w.asked.Head) <= 0 {
			unit.rounds().noteTold(receipt)
			return false
		}
		told.Follows = cluster.MaxHead(told.Follows, w.asked.Head)
	}
	w := r.hold(p, receipt, body, unused)
	if !r.routes.member.Rounds().Tell(told, member.Terms{Write: p.io.Op.Writes(), Company: r.company()}, w) {
		go w.RoundEnded(member.Outcome{Verdict: member.Late})
	}
	return true
}

func (u *unitRounds) noteTold(receipt wire.Receipt) {
	if receipt.Supersedes(u.told) {
		u.told = receipt
	}
}

// RoundEnded implements member.Waiter.
func (w *roundWait) RoundEnded(o member.Outcome) {
	d, p := w.rounds.d, w.p
	d.mu.Lock()
	now := d.admission.now()
	p.trace.Enter(inQueue)
	w.rounds.waiting--
	if p.stage == asking {
		w.askTook += now - w.began
		if o.Verdict == member.Heard && w.isOutdated(now) && w.rounds.ask(p) {
			d.mu.Unlock()
			return
		}
		if unit := w.rounds.routes.units[p.io.Unit]; unit != nil {
			unit.rounds().lastAsked.note(o, now)
		}
		w.takeAsked(o)
		d.startAndUnlock(p)
		return
	}
	switch unit := w.rounds.routes.units[p.io.Unit]; {
	case unit == nil:
	case o.Verdict == member.Heard:
		unit.rounds().noteTold(w.receipt)
		w.rounds.inform(p, w.receipt)
	case o.Verdict == member.Refused:
		unit.rounds().told, unit.rounds().coverage = wire.Receipt{}, coverage{}
		unit.rounds().contention.noteRefused(now, w.rounds.isOwners(p))
	}
	if o.Verdict != member.Heard {
		w.repeat(o)
		d.startAndUnlock(p)
		return
	}
	d.mu.Unlock()
	w.answer(now - w.began)
}

// answer passes on the reply that has waited. To a scheduler the wait is the server's, and not a queue in the network.
func (w *roundWait) answer(took time.Duration) {
	p, body, unused := w.p, w.body, w.unused
	p.timed.Answered += took
	var header []byte
	if p.forwarded() {
		header = w.receipt.Append(nil)
	}
	p.done(wire.OK, header, body)
	body.Release()
	if unused {
		p.free()
	}
}

// repeat readies a piece whose reply the managers have not taken. The unit knows a write again by its number.
func (w *roundWait) repeat(o member.Outcome) {
	w.body.Release()
	w.body, w.p.io.Rounds = buf.Buf{}, wire.ByServer
	switch o.Verdict {
	case member.Refused: // so that the primary weighs theirs, even if it cannot reach them
		w.asked = o.Highest()
	case member.PastLimit:
		w.endedTerm = w.receipt.Since
	}
}
