package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/member"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

// A server that returns must first shake hands with every gateway, and once a copy is filled clients wait
// for it. So it is left to do that, and each pair begins to fill copies and to open idle units at a moment of its own.
// The spread grows with the fleet and with the number of servers that are down, and is a few milliseconds in a small cluster.

// returnDelay is how long a pair's next sessions wait. A unit that a client comes to is opened at once.
type returnDelay struct {
	mu    sync.Mutex
	next  time.Duration // counts from the first copy after its return
	until time.Time
}

// lossSpread is the time over which partners spread their work for the servers that are down.
// A learner is given up after ten times StallAfter.
func lossSpread(v *member.View) time.Duration {
	return min(time.Duration(len(downServers(v))*len(v.Nodes()))*timing.PerNode, 8*time.Second, 8*v.Settings.StallAfter)
}

// ownReturnSpread is lossSpread if this server is one of those, and otherwise zero.
func (s *Server) ownReturnSpread() time.Duration {
	if v := s.member.View(); v.Node(s.id).Down {
		return lossSpread(v)
	}
	return 0
}

// awaitTurnToAsk puts off a restarted server's question to one gateway, until some copy needs the answers. Most have a
// partner to vouch for them. Each question takes a handshake, and a rack of a fleet would make 2,400 in one instant.
func (s *Server) awaitTurnToAsk(spread time.Duration) {
	ctx, cancel := context.WithTimeout(s.ctx, rand.N(spread+1))
	defer cancel()
	wait.Happens(ctx, s.gatewaysNeeded.done)
}

// takeLogWithinBudget has a returning copy keep to the rate that an operator has set for resyncs. A relief never waits. The unit is locked.
func (u *unit) takeLogWithinBudget(q replica.TakeLog) {
	s := u.s
	if !q.Returning || q.Unpaid == 0 {
		u.takeLog(q)
		return
	}
	s.spawn(func() {
		if _ = s.pacer.Spend(s.ctx, min(q.Unpaid, cluster.ChunkSize)); s.ctx.Err() != nil { // nothing else ends it
			return
		}
		u.do(func(r *replica.Replica) {
			if r.AwaitsPage(q) {
				u.takeLog(q)
			}
		})
	})
}

// latch is an event that happens once.
type latch struct {
	done chan struct{}
	set  func()
}

func (l *latch) init() {
	l.done = make(chan struct{})
	l.set = sync.OnceFunc(func() { close(l.done) })
}

func downServers(v *member.View) (down []cluster.NodeID) {
	for _, n := range v.Nodes() {
		if n.Down && n.Role == cluster.Server {
			down = append(down, n.ID)
		}
	}
	return down
}

// planReturns draws a delay for each partner that is down.
func (s *Server) planReturns(v *member.View) {
	spread := lossSpread(v)
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, id := range downServers(v) {
		if p := s.partners[id]; p != nil {
			p.returning.plan(spread)
		}
	}
}

// plan keeps a delay that was drawn from as wide a spread, since verdicts are lifted one by one.
func (d *returnDelay) plan(spread time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next < spread/4 {
		d.next = spread - rand.N(spread*3/4+1)
	}
}

// left returns how long a copy that starts now must wait.
func (d *returnDelay) left() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next > 0 && time.Now().After(d.until) {
		d.until = time.Now().Add(d.next)
	}
	d.next = 0
	return time.Until(d.until)
}
