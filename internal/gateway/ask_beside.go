package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/timing"
)

// Why a read may be sent before its ask has ended.
//
// An ask only fetches the receipt that the request shows. For a unit that nobody writes, that is the same each time. So such a read
// is sent at once with the last one, and its reply is held until the ask, which began after the read did, has brought that very receipt.
// The copy has then been shown all that it would have been, and the managers have been asked as late. After any other outcome the
// reply is thrown away, and the read is sent again as if it had asked first. A wrong guess costs only that.
// See journal/design/asking-beside-a-read.md.

// quietFor is how long the managers' receipt must have stood still before it is guessed.
const quietFor = timing.Retry

// lastAsked is the receipt that a unit's asks have brought since a time, on the admission's clock.
type lastAsked struct {
	receipt wire.Receipt
	since   time.Duration
	known   bool
}

func (l *lastAsked) note(o member.Outcome, now time.Duration) {
	if heard := o.Verdict == member.Heard; !heard || !l.known || l.receipt != o.Highest() {
		*l = lastAsked{o.Highest(), now, heard}
	}
}

// askBeside is an ask whose read is under way. The dispatcher's lock guards it. It outlives a piece that fails.
type askBeside struct {
	rounds *rounds
	unit   *unitRounds
	guess  wire.Receipt
	// outcome is valid once it has ended.
	outcome member.Outcome
	ended   bool
	// held is nil until a reply waits for it.
	held *roundWait
}

// asksBeside reports whether a piece that must ask can be sent at once. One that may inform its client asks first, and only once.
func (r *rounds) asksBeside(p *piece, unit *unitRounds) bool {
	if p.io.Op.Writes() || p.insight.tenure != nil || !r.isQuiet(p, &unit.lastAsked) {
		return false
	}
	a := &askBeside{rounds: r, unit: unit, guess: unit.lastAsked.receipt}
	if !r.routes.member.Rounds().Ask(p.io.Unit, member.Terms{Company: r.company()}, a) {
		return false
	}
	p.io.Rounds, p.round.asked, p.round.beside = wire.ByGateway, a.guess, a
	return true
}

func (r *rounds) isQuiet(p *piece, last *lastAsked) bool {
	knowsOfLater := r.d.receipts.of(p).Head.Compare(last.receipt.Head) > 0
	return last.known && r.d.admission.now()-last.since >= quietFor && !knowsOfLater && r.mayShow(p, last.receipt)
}

func (a *askBeside) confirmsGuess() bool {
	return a.ended && a.outcome.Verdict == member.Heard && a.outcome.Highest() == a.guess
}

// awaitsAsk takes a good reply, and reports whether that is held. It then finishes the piece itself, or sends it again.
func (r *rounds) awaitsAsk(p *piece, receipt wire.Receipt, body buf.Buf, unused bool) (held bool) {
	a := p.round.beside
	switch {
	case a == nil, p.io.Rounds != wire.ByGateway: // another gateway or the server has made the rounds
		return false
	case a.confirmsGuess():
		p.round.unanimous = len(a.outcome.Kept) == 1
		return false
	}
	a.held = r.hold(p, receipt, body, unused)
	if a.ended {
		go a.RoundEnded(a.outcome)
	}
	return true
}

// RoundEnded implements member.Waiter.
func (a *askBeside) RoundEnded(o member.Outcome) {
	r, d := a.rounds, a.rounds.d
	d.mu.Lock()
	w, now := a.held, d.admission.now()
	a.outcome, a.ended = o, true
	a.unit.lastAsked.note(o, now)
	if w == nil {
		d.mu.Unlock()
		return
	}
	p, body := w.p, w.body
	p.trace.Enter(inQueue)
	r.waiting--
	switch {
	case !a.confirmsGuess():
		w.beside, w.asked = nil, wire.Receipt{}
		w.repeat(o)
		w.takeAsked(o)
		d.startAndUnlock(p)
	case r.tellsFirst(p, w.receipt, body, w.unused):
		d.mu.Unlock()
		body.Release()
	default:
		d.mu.Unlock()
		w.answer(now - w.began)
	}
}
