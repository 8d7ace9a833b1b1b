package link

import (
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
func (p *trunk) answered(c *conn) {
	p.answeredBy = c.nonce
	if healed := p.Cell() == cluster.Cut && p.carrier == p.direct; p.sought() && !healed {
		p.foundAt = time.Now()
	}
	p.probing, p.seeking = false, false
	if len(p.listeners) > 0 {
		p.followBays()
		p.tellListeners(c)
	}
}

// probeNow gives the link work: a ping by any route.
func (p *trunk) probeNow() {
	p.probe(p.clock)
	p.check = true
}

func (p *trunk) seek(within time.Duration) {
	p.probe(p.clock)
	p.seeking, p.seekUntil = true, p.clock+within
}

func (p *trunk) sought() bool { return p.seeking && p.clock < p.seekUntil }

// awaited reports whether somebody waits for the peer: there is more than a Probe.
func (p *trunk) awaited() bool { return p.calls.first != nil || p.waiters > 0 || p.sought() }

// routine reports whether the peer is wanted only for reports, sweeps and watches.
func (p *trunk) routine() bool { return p.calls.routine() && p.waiters == 0 }
