package member

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A server's ask does without late managers at once, since only reverted memory makes it matter. A tell guards against old disks too.
// So it goes on that soon only if its receipt will arrive anyway: the managers' machines accept connections, and so they are
// only paused or slow (posts.go). Otherwise they are dead, starting or cut off. The server then seeks detours, and its tells outwait a brief outage.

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
	// listening is set once most managers' machines have accepted a connection.
	listening bool
}

// holds reports whether a wait goes on although the managers are late. A gateway has no outage: it has its requests repeated.
func (o *outage) holds(w waiting) bool {
	switch {
	case o == nil || o.listening || !w.tells:
		return false
	case w.OnlyCopy:
		return o.waited < onlyCopysOutage
	}
	return o.waited < briefOutage
}

// mayHold reports whether any wait could still go on.
func (o *outage) mayHold() bool { return o.holds(waiting{tells: true, Terms: Terms{OnlyCopy: true}}) }

// diagnose finds out whether most managers listen.
func (r *Rounds) diagnose(o *outage) {
	m := r.member
	ctx, cancel := context.WithTimeout(m.ctx, onlyCopysOutage)
	defer cancel()
	managers := m.View().Managers
	listens := make(chan bool, len(managers))
	for _, manager := range managers {
		go func() {
			peer := m.peer(manager.Name)
			detour := time.AfterFunc(timing.Tick, func() { seekDetour(m.ctx, peer) })
			defer detour.Stop()
			listens <- peer.Listens(ctx) && !r.refuses(manager.Name)
		}()
	}
	lacking := len(managers)/2 + 1
	for range managers {
		if <-listens {
			lacking--
		}
		if lacking == 0 {
			r.noteListening(o)
			return
		}
	}
}

// refuses is true of a manager that would throw a post away.
func (r *Rounds) refuses(manager string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.refusing[manager]
}

// seekDetour makes a call that somebody waits for. A round's is routine, or the whole fleet would search for one paused manager.
func seekDetour(ctx context.Context, manager *link.Peer) {
	ctx, cancel := context.WithTimeout(ctx, briefOutage)
	defer cancel()
	_ = Echo(ctx, manager, buf.Buf{}, false) // any answer will do, or none
}

func (r *Rounds) noteListening(o *outage) {
	r.mu.Lock()
	var over endings
	if o.listening = true; o == r.outage {
		r.beginPosts(time.Now())
		over = r.letGo()
	}
	r.mu.Unlock()
	over.deliver()
}
