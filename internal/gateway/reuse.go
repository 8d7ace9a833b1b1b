package gateway

import (
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
)

// A healthy request allocates nothing: its job and its pieces are used again. See journal/design/small-requests.md.
//
// A late reply must never find its piece serving another request, and a call that is cancelled may have its callback
// running already. So a piece is reused only if none of its calls was cancelled: it was sent once, was not hedged,
// and has had every reply. The goroutine that took the last one frees it, after done has returned.
// Any other piece is left to the garbage collector.
//
// No reply reaches a job except through a piece's done, which runs once and holds one of the job's counts.

// reusable is what a piece keeps from one request to the next.
type reusable struct {
	first exchange
	// endTurn is the done of a client's own piece.
	endTurn outcome
}

var sparePieces, spareJobs sync.Pool

// sparePiece returns an empty piece that may be reused. Its maker must not touch it after submitting it, except within done.
func sparePiece() *piece {
	p, found := sparePieces.Get().(*piece)
	if found {
		return p
	}
	fresh := newPiece(wire.IO{}, terms{})
	fresh.reusable = new(reusable)
	fresh.reusable.endTurn = func(code wire.Code, header []byte, body buf.Buf) {
		j := fresh.turn.Of.job
		j.e.dispatcher.admission.finish(fresh, code)
		j.finished(fresh, code, header, body)
	}
	return fresh
}

// hadEveryReply reports whether no call refers to a piece, other than the primary's if that is being answered.
// It needs the dispatcher's lock, and is asked before the piece is removed.
func (p *piece) hadEveryReply() bool {
	return p.attempt == firstAttempt && p.hedging.tries == 0 && !p.raced && p.parallel.calls == confirmerCalls{}
}

func (p *piece) free() {
	if p.reusable != nil {
		*p = piece{reusable: p.reusable}
		sparePieces.Put(p)
	}
}

func newJob() *job {
	j, found := spareJobs.Get().(*job)
	if found {
		return j
	}
	return new(job)
}

// free takes a job that has been answered. A limited one may still be in its line's hands.
func (j *job) free() {
	if !j.limited {
		*j = job{}
		spareJobs.Put(j)
	}
}
