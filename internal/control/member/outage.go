package member

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A server's tell outwaits a brief outage, unless most managers' kernels have acknowledged its receipt (posts.go).
// So does a read's ask, unless every gateway has answered in their place (canvass.go).

const (
	// briefOutage is as long as a write waits for the managers at level 7: once at its secondary, and once at its primary.
	briefOutage = 2 * timing.QuorumRead
	// onlyCopysOutage is longer, since no other copy knows of the write.
	onlyCopysOutage = timing.Retry
)

// outage is a stretch of time in which a server's managers are late.
type outage struct {
	// waited leaves out the pauses of this process.
	waited time.Duration
	// rounds counts those that have ended in it.
	rounds  int
	canvass canvass
}

func newOutage(waited time.Duration) *outage {
	return &outage{waited: waited, canvass: canvass{pace: pace{perNode: roundsPace}, called: map[string]bool{}, silent: map[string]bool{}}}
}

// holds reports whether a wait goes on although the managers are late. A gateway has no outage: it has its requests repeated.
func (o *outage) holds(w waiting) bool {
	switch {
	case o == nil:
		return false
	case w.poll != nil:
		return !w.poll.ended || !w.poll.isComplete() && o.waited < briefOutage
	case !w.tells || w.post != nil && w.post.arrived:
		return false
	case w.OnlyCopy:
		return o.waited < onlyCopysOutage
	}
	return o.waited < briefOutage
}

// mayHold reports whether any wait could still go on.
func (o *outage) mayHold() bool { return o.holds(waiting{tells: true, Terms: Terms{OnlyCopy: true}}) }

// renewOutage takes a round that was late, but brief. The next may be so too, and its tells must wait like the first's.
// As at level 7, that ends once the managers have been slow for some rounds in a row.
func (r *Rounds) renewOutage() {
	if r.outage.rounds++; r.outage.rounds < steadyRounds {
		r.outage.waited = 0
	}
}

// seekDetours looks for one to each manager whose machine does not accept a connection at once.
func (r *Rounds) seekDetours() {
	m := r.member
	for _, manager := range m.View().Managers {
		go func() {
			ctx, cancel := context.WithTimeout(m.ctx, timing.Tick)
			defer cancel()
			if peer := m.peer(manager.Name); !peer.Listens(ctx) && ctx.Err() != nil {
				seekDetour(m.ctx, peer)
			}
		}()
	}
}

// seekDetour makes a call that somebody waits for. A round's is routine, or the whole fleet would search for one paused manager.
func seekDetour(ctx context.Context, manager *link.Peer) {
	ctx, cancel := context.WithTimeout(ctx, briefOutage)
	defer cancel()
	_ = Echo(ctx, manager, buf.Buf{}, false) // any answer will do, or none
}

// holdUnanswered takes the tells and the reads that wait as an outage begins. Some managers may not have been sent even the present round.
func (r *Rounds) holdUnanswered() {
	for _, of := range r.unanswered() {
		for i := range of.waiting {
			switch w := &of.waiting[i]; {
			case w.tells:
				w.post = r.post(of.entries[w.entry])
			case w.Read:
				w.poll = r.poll(of.entries[w.entry].Unit)
			}
		}
	}
}
