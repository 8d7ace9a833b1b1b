package gateway

import (
	"slices"
	"time"

	"causeway/internal/transport/timing"
)

// A gateway whose links to the servers lose packets still answers its attach promptly, and still makes progress. So nothing
// else takes a piece away from it, and it cannot just give the piece back: every other gateway may be as bad.
// Instead each gateway says how its links are, and an attach whose pieces wait at a lossy one moves them to a sound one.

const (
	// rescueAfter is how long a gateway holds a piece before its links are asked about.
	rescueAfter = timing.Retry
	// rescuePause follows a rescue that was in vain. In a partition the lossy gateway may have the only route.
	rescuePause = 3 * timing.Lap
)

func (g *Gateway) lossy() bool { return g.member.UnsoundShare() > 0.5 }

func (g *Gateway) sound() bool {
	self := g.self()
	return g.member.UnsoundShare() <= 0.25 && g.member.HearsLeader() && !self.Slow && !self.Draining && self.Fenced == 0
}

// Holders returns the gateways at which pieces have waited for long enough to be rescued.
func (r *Remote) Holders() (names []string) {
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	now := time.Now()
	if now.Before(r.router.rescuesFrom) {
		return nil
	}
	for p := range r.dispatcher.pieces.all() {
		heldLong := !p.watch.heldSince.IsZero() && now.Sub(p.watch.heldSince) >= rescueAfter
		waitedInLine := p.refusals == 0 && now.Sub(p.began)+p.io.Waited >= rescueAfter // a slow gateway is sent a request's pieces one by one
		if at := p.to.peer; at != nil && (heldLong || waitedInLine) && !slices.Contains(names, at.Name()) {
			names = append(names, at.Name())
		}
	}
	return names
}

// Rescue makes a sound gateway the current one, and takes all pieces back from a lossy one.
// To send them again is as safe as after any other change of gateway.
func (r *Remote) Rescue(lossy, sound string) {
	d, h := r.dispatcher, &r.router.handover
	d.mu.Lock()
	for _, p := range d.changeGateway(h, lossy, h.candidate(sound)) {
		p.rescued = true
	}
	d.mu.Unlock()
	d.review(false)
}

// changeGateway makes another the current one, and returns the pieces that it has taken back from the old one. A review sends them.
func (d *dispatcher) changeGateway(h *handover, old string, to *candidate) (recalled []*piece) {
	h.use(to)
	h.preferred = slices.DeleteFunc(h.preferred, func(k *preferredGateway) bool { return k.peer.Name() == old })
	for p := range d.pieces.all() {
		if at := p.to.peer; at != nil && at.Name() == old {
			d.recall(p)
			recalled = append(recalled, p)
		}
	}
	return recalled
}
