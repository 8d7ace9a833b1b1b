package link

import (
	"context"
	"time"

	"causeway/internal/cluster"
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
	seekUntil  time.Duration // see Seek
	seeking    bool          // the peer has not been heard from since
	foundAt    time.Time     // see Found
	answeredBy string        // see Process
	waiters    int           // in Reach
	reached    chan struct{} // closed for them when the peer is heard from; may be nil
}

func (w *work) noteWork(now time.Duration, hasCalls bool) {
	w.probing = w.probing && (now < w.probeUntil || w.seeking && now < w.seekUntil || w.waiters > 0)
	wanted := hasCalls || w.probing
	if wanted || w.wanted {
		w.usedUntil = max(now, w.seekUntil) + watchFor
	}
	w.wanted = wanted
}

func (w *work) probe(now time.Duration) { w.probing, w.probeUntil = true, now+probeFor }

// answered notes that the peer has been heard from, by some route.
func (p *Peer) answered(c *conn) {
	p.answeredBy = c.nonce
	if healed := p.Cell() == cluster.Cut && p.carrier == p.direct; p.sought() && !healed {
		p.foundAt = time.Now()
	}
	p.probing, p.seeking = false, false
	if p.reached != nil {
		close(p.reached)
		p.reached = nil
	}
}

// Process names the peer's process that last answered, by any route. It is empty until one has.
func (p *Peer) Process() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answeredBy
}

// Probe gives the link work, a ping by any route, so that Silent and Cell get fresh evidence.
func (p *Peer) Probe() {
	p.update(func() {
		p.probe(p.clock)
		p.check = true
	})
}

// Seek is for a caller that gives up now and will be back within the time given. Until then the link
// looks for a route as hard as if somebody waited, and it keeps the one that it finds.
func (p *Peer) Seek(within time.Duration) {
	p.update(func() {
		p.probe(p.clock)
		p.seeking, p.seekUntil = true, p.clock+within
	})
}

func (p *Peer) sought() bool { return p.seeking && p.clock < p.seekUntil }

// Found returns when a Seek last showed that its caller had given up too soon: the peer was only late, or there was a detour.
func (p *Peer) Found() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.foundAt
}

// Reach probes the peer afresh and reports whether it answered, by any route, before ctx ended.
func (p *Peer) Reach(ctx context.Context) (answered bool) {
	var reached <-chan struct{}
	p.update(func() {
		reached, p.waiters, p.check = p.nextAnswer(), p.waiters+1, true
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

// NextAnswer returns a channel that is closed when the peer is next heard from. Unlike Reach it sends nothing.
func (p *Peer) NextAnswer() (answered <-chan struct{}) {
	p.update(func() { answered = p.nextAnswer() })
	return answered
}

func (w *work) nextAnswer() <-chan struct{} {
	if w.reached == nil {
		w.reached = make(chan struct{})
	}
	return w.reached
}

// awaited reports whether somebody waits for the peer: there is more than a Probe.
func (p *Peer) awaited() bool { return p.calls.first != nil || p.waiters > 0 || p.sought() }

// routine reports whether the peer is wanted only for reports, sweeps and watches.
func (p *Peer) routine() bool { return p.calls.routine() && p.waiters == 0 }
