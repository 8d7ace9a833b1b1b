package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

// When a partner dies, every unit that it shared asks to go on alone, whether or not a client waits for it. A client's unit
// must not queue behind all those, at the leader or here. So the idle units ask a few at a time, and one that a client comes to asks at once.
// A request that waits here is no less safe for that: it may commit at any time within its epoch.

const (
	// idleTogether bounds the idle units' claims against one partner that are on their way to the log.
	idleTogether = 256
	// idleFirst bounds them until the first answer, for which clients wait too. A fleet's pairs share fewer units.
	idleFirst = 32
	// The next wait idleRest times as long as those took, up to timing.Retry. So they leave most of the leader and of this server to clients.
	idleRest = 9
)

// idleClaims holds back the idle units' requests to drop an unreachable partner.
type idleClaims struct {
	held atomic.Int64 // len(byUnit), for the path of requests

	mu        sync.Mutex
	byUnit    map[cluster.UnitID]replica.Propose
	byPartner map[cluster.NodeID]*idleLine
}

type idleLine struct {
	// waiting may still name units that have gone ahead.
	waiting fifo.Queue[cluster.UnitID]
	sent    map[cluster.UnitID]bool
}

func canIdle(t replica.Topic) bool { return t.Kind == wire.Degrade && t.Cause == wire.Unreachable }

// admit reports whether an idle unit may ask now. If not, its request is kept.
func (c *idleClaims) admit(p replica.Propose) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byUnit == nil {
		c.byUnit, c.byPartner = map[cluster.UnitID]replica.Propose{}, map[cluster.NodeID]*idleLine{}
	}
	line := c.byPartner[p.Partner]
	if line == nil {
		line = &idleLine{sent: map[cluster.UnitID]bool{}}
		c.byPartner[p.Partner] = line
	}
	if len(line.sent) < idleFirst {
		line.sent[p.Claim.Unit] = true
		return true
	}
	c.byUnit[p.Claim.Unit] = p
	c.held.Store(int64(len(c.byUnit)))
	line.waiting.Push(p.Claim.Unit)
	return false
}

// take returns a unit's request, if it is kept here.
func (c *idleClaims) take(id cluster.UnitID) (p replica.Propose, kept bool) {
	if c.held.Load() == 0 {
		return p, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p, kept = c.byUnit[id]
	delete(c.byUnit, id)
	c.held.Store(int64(len(c.byUnit)))
	return p, kept
}

// ended takes claims that have had their answer, and returns the requests that may follow them. With all, it returns every one.
func (c *idleClaims) ended(partner cluster.NodeID, claims []wire.Claim, all bool) (next []replica.Propose) {
	c.mu.Lock()
	defer c.mu.Unlock()
	line := c.byPartner[partner]
	if line == nil {
		return nil
	}
	for _, claim := range claims {
		delete(line.sent, claim.Unit)
	}
	for line.waiting.Len() > 0 && (all || len(line.sent) < idleTogether) {
		id := line.waiting.Pop()
		if p, kept := c.byUnit[id]; kept && p.Partner == partner {
			delete(c.byUnit, id)
			next = append(next, p)
			if !all {
				line.sent[id] = true
			}
		}
	}
	c.held.Store(int64(len(c.byUnit)))
	return next
}

// propose carries out a replica.Propose. The unit is locked.
func (u *unit) propose(p replica.Propose) {
	if !canIdle(p.Topic) || u.replica.Awaited() || u.s.idle.admit(p) {
		u.s.ask(p)
	}
}

// hurry sends a unit's request now, if that has been held back.
func (s *Server) hurry(id cluster.UnitID) {
	if p, kept := s.idle.take(id); kept {
		s.ask(p)
	}
}

// endIdle follows the end of a request.
func (s *Server) endIdle(t replica.Topic, claims []wire.Claim, took time.Duration) {
	if s.idle.held.Load() == 0 {
		s.askNextIdle(t, claims)
		return
	}
	s.spawn(func() {
		if wait.Sleep(s.ctx, min(idleRest*took, timing.Retry)) {
			s.askNextIdle(t, claims)
		}
	})
}

// askNextIdle gives the places of some claims to others. If the partner has returned, those that wait have lost their cause, and are ended unsent.
func (s *Server) askNextIdle(t replica.Topic, claims []wire.Claim) {
	partner := s.partner(t.Partner)
	returned := partner != nil && partner.Back() && !partner.Suspect()
	for _, p := range s.idle.ended(t.Partner, claims, returned) {
		if returned {
			s.proposed(t, p.Claim)
		} else {
			s.ask(p)
		}
	}
}
