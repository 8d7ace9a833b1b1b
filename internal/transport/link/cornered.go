package link

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

const (
	// Once maxFailures detours have failed within timing.Retry, every path is taken to be lossy.
	maxFailures = 6
	// corneredLeeway is the extra patience then. A change of route starts large requests again, and buys little.
	corneredLeeway = timing.Routine / 2
)

// detourFailures tells when a peer has no clean route.
type detourFailures struct {
	count int
	since time.Duration
	until time.Duration // the peer has no clean route until then
}

// note records a failure, and reports whether it is one too many.
func (f *detourFailures) note(now time.Duration) bool {
	if now-f.since > timing.Retry {
		f.count, f.since = 0, now
	}
	f.count++
	return f.count >= maxFailures
}

// detourFailed holds a failure against the relay. When one detour after another fails, the loss is
// at one of the two ends, and calls do best on a direct connection that repairs losses quickly.
// If the direct link is cut, it is rather the relays' links that fail.
func (p *Peer) detourFailed(c *conn) {
	p.node.routing(func(r *route.Router, now time.Duration) { r.Failed(now, c.relays) })
	tooMany := p.failures.note(p.clock)
	if !tooMany || p.queued() || p.cornered() || p.Cell() == cluster.Cut {
		return
	}
	p.failures.until = p.clock + timing.Memory
	p.node.haste.begin()
	if p.direct != nil && !p.direct.sock.hasty() {
		p.drop(p.direct)
	}
	p.redialSoon()
}

// cornered reports whether every route to the peer seems to be lossy.
func (p *Peer) cornered() bool { return p.clock < p.failures.until }
