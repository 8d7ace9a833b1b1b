package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
)

// firstAttempt is the number that a piece has when it is first sent.
const firstAttempt = 1

// exchange takes the replies to one attempt at a piece. It does not change while any may come, so they read it with no lock.
type exchange struct {
	d       *dispatcher
	p       *piece
	attempt int
	sentAt  time.Duration
	form
	// parallel is set if the gateway confirms the read, and asksLater if it then asks only after the primary's answer.
	parallel, asksLater bool

	// These callbacks are made at their first use.
	onPrimary   outcome
	onConfirmer [len(confirmers{})]outcome
}

// beginExchange runs once a piece has its hop and its stamps.
func (d *dispatcher) beginExchange(p *piece) *exchange {
	var x *exchange
	if p.attempt == firstAttempt && p.reusable != nil {
		x = &p.reusable.first
	} else {
		x = new(exchange)
	}
	x.d, x.p, x.attempt, x.sentAt = d, p, p.attempt, p.sentAt
	x.form, x.parallel = formOf(&p.io), p.to.confirmers[0] != nil
	x.asksLater = p.io.Length > wire.ParallelLimit || p.rereadsParent()
	if x.onPrimary == nil {
		x.onPrimary = x.primaryReplied
	}
	return x
}

func (x *exchange) primaryReplied(code wire.Code, header []byte, body buf.Buf) {
	front, header := x.cut(code, header)
	if x.parallel && code == wire.OK {
		named, toConfirm := wire.ParseSessions(header[:max(len(header)-wire.TrailerSize, 0)])
		if toConfirm { // otherwise the primary has confirmed it after all
			x.dataCame(named, front, header, body)
			return
		}
	}
	x.d.answer(x.p, x.attempt, front, code, header, body)
}

// confirmer returns the callback for one of the secondaries.
func (x *exchange) confirmer(i int) outcome {
	if x.onConfirmer[i] == nil {
		x.onConfirmer[i] = func(code wire.Code, header []byte, _ buf.Buf) { x.confirmerReplied(i, code, header) }
	}
	return x.onConfirmer[i]
}

// form says what begins the header of a good reply to a request.
type form struct{ scheduled, noted bool }

func formOf(io *wire.IO) form { return form{io.Scheduled, io.Rounds != wire.AtLevel7} }

// preamble is that beginning.
type preamble struct {
	timed wire.Timed
	note  wire.Note
}

func (f form) cut(code wire.Code, header []byte) (front preamble, rest []byte) {
	if f.scheduled && code == wire.OK {
		header = front.timed.Cut(header)
	}
	if f.noted && code == wire.OK {
		front.note, header = wire.CutNote(header)
	}
	return front, header
}
