package server

import (
	"context"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// gatherFor lets the units that one event touches share one request.
	gatherFor = time.Millisecond
	// askFor bounds one request, so that its reason is looked at again.
	askFor = 500 * time.Millisecond
	// askAgain is the pause after a request that changed nothing.
	askAgain = 50 * time.Millisecond
)

// topic is what the claims in one wire.Change have in common.
type topic struct {
	kind    wire.ChangeKind
	cause   wire.Cause
	partner cluster.NodeID
}

// asker gathers the units' requests to the log.
type asker struct {
	mu     sync.Mutex
	claims map[topic][]wire.Claim
}

// askToDegrade asks for this copy to be the only current one, if there is cause.
// It is safe for a trusted, current copy to ask at any time, and for the request
// to commit at any time within the epoch: until then, every acknowledged write needs this copy.
// An untrusted copy asks only if the other has no more than it, and then serves nothing: see trust.
func (u *unit) askToDegrade() {
	if !u.trusted && !u.differs || u.rec.Degraded || !u.rec.Current(u.s.id) || u.s.store.Usage().Failed {
		return
	}
	if cause := u.causeToDegrade(); cause != 0 {
		u.ask(topic{wire.Degrade, cause, u.other()}, wire.Claim{Head: u.durableHead})
	}
}

func (u *unit) causeToDegrade() wire.Cause {
	view := u.s.member.View()
	other := view.Node(u.other())
	if other == nil {
		return 0
	}
	peer := u.s.partner(other.ID).main
	switch {
	case u.differs || other.Failed:
		return wire.Differs
	case other.Down:
		// The verdict outlasts the fault by a window, so look first, but briefly.
		if peer.Probe(); peer.Silent() >= tick {
			return wire.Unreachable
		}
		u.watch()
	}
	var needed, stalled bool
	if f := u.partner; f != nil && u.rec.Primary == u.s.id {
		needed = f.owes() || len(u.parked) > 0
		stalled = f.stuck >= view.Settings.StallAfter
	} else if !u.nudgedUntil.IsZero() {
		needed = !u.due(u.nudgedUntil)
		// Witnesses refuse Unreachable while anybody reaches the primary, and an idle
		// primary never asks. So a long silence is a stall, as it is to a primary.
		beyondReach := needed && peer.Silent() >= view.Settings.StallAfter
		stalled = (beyondReach || !u.due(u.stalledUntil)) && u.durable == u.submitted
	}
	switch {
	case stalled && !u.s.watchdog.diskStalled.Load():
		return wire.Stalled
	case needed && peer.Silent() >= view.Settings.SuspectAfter && !peer.Trickling():
		return wire.Unreachable
	}
	return 0
}

// ask makes a request to the log, as a compare-and-swap on the unit's epoch.
func (u *unit) ask(t topic, claim wire.Claim) {
	if u.asking[t.kind] || !u.due(u.askAt) {
		return
	}
	u.asking[t.kind] = true
	claim.Unit, claim.Epoch = u.id, u.rec.Epoch
	a := &u.s.asker
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.claims == nil {
		a.claims = map[topic][]wire.Claim{}
	}
	if a.claims[t] = append(a.claims[t], claim); len(a.claims[t]) == 1 {
		u.s.spawn(func() { u.s.sendClaims(t) })
	}
}

func (s *Server) sendClaims(t topic) {
	time.Sleep(gatherFor)
	s.asker.mu.Lock()
	claims := s.asker.claims[t]
	delete(s.asker.claims, t)
	s.asker.mu.Unlock()

	ctx, cancel := context.WithTimeout(s.ctx, askFor)
	defer cancel()
	changed, err := s.member.Change(ctx, wire.Change{Kind: t.kind, Cause: t.cause, Partner: t.partner, Claims: claims})
	s.log.Debug("asked the log", "kind", t.kind, "cause", t.cause, "partner", t.partner, "units", len(claims), "error", err)
	s.adoptAnswer(changed)
	for _, claim := range claims {
		if u := s.unit(claim.Unit); u != nil && s.ctx.Err() == nil {
			u.mu.Lock()
			u.asking[t.kind] = false
			if u.rec.Epoch == claim.Epoch {
				u.askAt = time.Now().Add(askAgain)
			}
			u.step()
			u.unlock()
		}
	}
}
