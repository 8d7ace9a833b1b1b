package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/transport/timing"
)

// Requests before a clean disconnect are still carried out, but the volume is not free until they end. So they wait for a route only for
// the usual time. As ever, that is no limit on those that wait their turn: it counts only while the connection stands still.

// Parting implements frontend.Export.
func (e *export) Parting(writesAhead bool) {
	if e.writer != nil { // last, so that no other connection's write overtakes those that are held back here
		defer e.writer.noteCleanDisconnect(e, writesAhead)
	}
	if e.parting.Swap(true) {
		return
	}
	if e.writer != nil {
		e.writer.settleClosing(e)
	}
	if usual := e.usualDeadline(); e.timeout() > usual {
		e.watchParting(usual, 0, e.served.Load())
	}
}

// watchParting gives the requests up once none has been served for the usual time. still is how much of that has passed.
func (e *export) watchParting(usual, still time.Duration, served uint64) {
	time.AfterFunc(beatEvery, func() {
		closed := e.closed.Load() // first, since no request follows it
		idle := e.reads.Load()+e.writes.Load() == 0
		switch latest := e.served.Load(); {
		case closed && idle, e.ctx.Err() != nil:
		case idle, latest != served: // an idle one waits for memory, or for its client to take replies
			e.watchParting(usual, 0, latest)
		case still+beatEvery < usual, e.dispatcher.inMovingFlow(&e.ended, time.Now().Add(-usual)),
			e.dispatcher.admission.waitsItsTurn(e, time.Now().Add(-usual)),
			still < usual+timing.LongestWait && e.dispatcher.hasQueued(&e.ended, usual):
			e.watchParting(usual, still+beatEvery, served)
		default:
			e.giveUp()
			if !e.ended.Load() { // the requests finished just now, and more may be buffered
				e.watchParting(usual, 0, latest)
			}
		}
	})
}

// inMovingFlow reports whether one of a connection's pieces waits behind others that have been answered since a time.
func (d *dispatcher) inMovingFlow(flag *atomic.Bool, since time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	inLine := func(p *piece) bool { return p.givenUp == flag && !p.awaitsCopy }
	seen := map[*flow]bool{}
	for p := range d.pieces.all() {
		f := p.flow
		if f.movedAt.After(since) && (inLine(p) || !seen[f] && slices.ContainsFunc(f.queue, inLine)) {
			return true
		}
		seen[f] = true
	}
	return false
}

// hasQueued reports whether one of a connection's pieces is under way, and might be spared at the usual deadline.
func (d *dispatcher) hasQueued(flag *atomic.Bool, usual time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for p := range d.pieces.all() {
		if p.givenUp == flag && !p.awaitsCopy && d.deadlines.waitsItsTurn(p, now, usual) {
			return true
		}
	}
	return false
}
