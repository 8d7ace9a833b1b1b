package link

import (
	"context"
	"time"

	"causeway/internal/transport/timing"
)

// probeFor is how long Probe keeps trying.
const probeFor = 2 * timing.Retry

// work is whether anybody wants an answer from the peer. A link with no work is never silent, and needs no detour.
type work struct {
	wanted    bool          // there are calls or a probe
	usedUntil time.Duration // until when the direct link is worth watching for the calls' sake

	probing    bool // until the peer is heard from, or until probeUntil
	probeUntil time.Duration
	waiters    int           // in Reach
	reached    chan struct{} // closed for them when the peer is heard from; may be nil
}

func (w *work) noteWork(now time.Duration, hasCalls bool) {
	w.probing = w.probing && (now < w.probeUntil || w.waiters > 0)
	wanted := hasCalls || w.probing
	if wanted || w.wanted {
		w.usedUntil = now + watchFor
	}
	w.wanted = wanted
}

func (w *work) probe(now time.Duration) { w.probing, w.probeUntil = true, now+probeFor }

// answered notes that the peer has been heard from, by some route.
func (w *work) answered() {
	w.probing = false
	if w.reached != nil {
		close(w.reached)
		w.reached = nil
	}
}

// Probe gives the link work, a ping by any route, so that Silent and Cell get fresh evidence.
func (p *Peer) Probe() {
	p.update(func() {
		p.probe(p.clock)
		p.check = true
	})
}

// Reach probes the peer afresh and reports whether it answered, by any route, before ctx ended.
func (p *Peer) Reach(ctx context.Context) (answered bool) {
	var reached chan struct{}
	p.update(func() {
		if p.reached == nil {
			p.reached = make(chan struct{})
		}
		reached, p.waiters, p.check = p.reached, p.waiters+1, true
		p.probe(p.clock)
	})
	select {
	case <-reached:
		answered = true
	case <-ctx.Done():
	case <-p.node.ctx.Done():
	}
	p.update(func() {
		p.waiters--
		if !answered { // as in Cancel, the next to ask does not start from nothing
			p.probeUntil = p.clock + probeFor
		}
	})
	return answered
}

// awaited reports whether somebody waits for the peer: there is more than a Probe.
func (p *Peer) awaited() bool { return p.calls.first != nil || p.waiters > 0 }

// routine reports whether the peer is wanted only for reports, sweeps and watches.
func (p *Peer) routine() bool { return p.calls.routine() && p.waiters == 0 }
