package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/timing"
)

// A gateway asks the managers before it sends a piece, and tells them before it answers. member/rounds.go says why.
// A piece that waits for a round is in no flow and no list. That wait is short, and ends by itself.

// contendedFor is how long a unit's rounds are left to its primary after the managers have refused a receipt. That happens
// when several gateways tell of the unit's writes at once, and each refusal costs a repeat.
const contendedFor = 5 * timing.Retry

// rounds holds pieces back for that. The dispatcher's lock guards it. An attachment's is nil, and does nothing.
type rounds struct {
	d       *dispatcher
	routes  *routes
	tenures tenures
}

// unitRounds is what a gateway's rounds have found out about one record of a unit.
type unitRounds struct {
	// told is the last receipt that this gateway has had from a copy, and that most managers have had too. A server that forgot
	// a reply to this process would be stopped by its counts. So the term's other replies here are of the same history.
	told     wire.Receipt
	coverage coverage
	// contendedUntil is on the admission's clock.
	contendedUntil time.Duration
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
	if r == nil || r.routes.view.Level < 8 {
		p.io.Rounds = wire.AtLevel7
		return false
	}
	managers, unit := r.routes.member.Rounds(), r.routes.units[p.io.Unit]
	p.io.Rounds = wire.ByServer
	switch mustAsk := r.needsAsk(p); {
	case unit == nil, unit.rounds().neverReverted, r.routes.handingOver(), !p.io.Op.HasReceipt():
	case !mustAsk && !p.io.Op.Writes():
		p.io.Rounds = wire.ByGateway
	case r.d.admission.now() < unit.rounds().contendedUntil:
	case mustAsk || unit.rounds().told == wire.Receipt{}: // the managers take no receipt that follows none of theirs
		return managers.Ask(p.io.Unit, r.company(p), r.await(p, asking))
	case !managers.Late():
		p.io.Rounds = wire.ByGateway
	}
	return false
}

// company is how many pieces should share a piece's round. It grows with those of its kind that are under way,
// so the wait is a small share of the time that they take anyway. A few have no wait at all.
func (r *rounds) company(p *piece) int {
	const few = 8
	alike := r.d.pieces.writes
	if !p.io.Op.Writes() {
		alike = r.d.pieces.uninformedReads
	}
	if alike < few {
		return 0
	}
	return alike / 2
}

func (r *rounds) await(p *piece, s stage) *roundWait {
	p.stage, p.round.rounds, p.round.p, p.round.began = s, r, p, r.d.admission.now()
	return &p.round
}

// takeAsked takes the managers' receipt. One of a later term says nothing of an earlier term's writes, and a request
// has room for only one receipt. So if its sender's must be weighed too, the server is left to ask for itself.
func (w *roundWait) takeAsked(o member.Outcome) {
	own, asked := w.rounds.d.receipts.of(w.p), o.Highest()
	if own == (wire.Receipt{}) || own.Since == asked.Since || own.Head.Compare(asked.Head) >= 0 {
		w.p.io.Rounds, w.asked, w.unanimous = wire.ByGateway, asked, len(o.Kept) == 1
	}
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
	}
}

// tellsFirst takes a piece that has succeeded and been removed. If it returns true, it finishes the piece itself, or sends it again.
func (r *rounds) tellsFirst(p *piece, receipt wire.Receipt, body buf.Buf, unused bool) (waits bool) {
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
	w := r.await(p, telling)
	w.receipt, w.body, w.unused = receipt, body.Retain(), unused
	if !r.routes.member.Rounds().Tell(told, member.Terms{Write: p.io.Op.Writes(), Company: r.company(p)}, w) {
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
	if p.stage == asking {
		if o.Verdict == member.Heard {
			w.takeAsked(o)
		}
		w.askTook = now - w.began
		d.startAndUnlock(p)
		return
	}
	switch unit := w.rounds.routes.units[p.io.Unit]; {
	case unit == nil:
	case o.Verdict == member.Heard:
		unit.rounds().noteTold(w.receipt)
		w.rounds.inform(p, w.receipt)
	case o.Verdict == member.Refused:
		unit.rounds().told, unit.rounds().contendedUntil = wire.Receipt{}, now+contendedFor
		unit.rounds().coverage = coverage{}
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
