package server

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// When a partner falls silent, every unit that it shares wants to go on without it. A rack at 10 PB has over 30,000, and
// their entries, records and rejoins would take the cores from the few that clients wait for. But a unit that takes no
// request while its partner is away keeps all its current copies, and needs none of that work. So the request of an
// idle unit is held here. It goes to the log once a client or a command (idle_commands.go) waits for the unit, the
// absence has lasted, or this server stops. If the partner answers first, it is never sent.
//
// A unit that fails over as a client comes to it costs a hundred times as much as one of a batch, and stalls that client.
// So those that clients have lately used follow the awaited ones together.
//
// Holding a request costs no safety, since it may commit at any time within its epoch, or never. But it would cost service if
// the managers were lost meanwhile, or this server crashed. So once the log has the partner down, all that are held against it are
// granted in one request, as deferred drops (deferred.go). Such a request is not sent: its unit takes the record that it was lent.
// See journal/design/idle-units-do-not-fail-over.md.

const (
	// idleWait outlasts most cuts and restarts. Each pair waits between once and twice as long, so that a rack's pairs
	// do not all ask at once.
	idleWait = 30 * time.Second
	// inUseFor is how long after a request a unit is expected to have another. Such units all ask within inUseSpread.
	inUseFor, inUseSpread = timing.Memory, timing.Retry / 2
	// idleTogether bounds the idle units that are dealt with at a time, and idlePause is the rest between their requests.
	idleTogether = 256
	idlePause    = 100 * time.Millisecond
	// idlePatience is how long into an absence an idle unit would rather ask again than go on with no deputy.
	idlePatience = 4 * idleWait
	// longestDeferPause bounds the pause after a request for deferred drops that has not got them all.
	longestDeferPause = 4 * time.Second
	// fewCopies is the size of a cluster in which nothing is held: all its units cost the log only milliseconds.
	fewCopies = 2048
)

// idleClaims holds the idle units' requests to drop an unreachable partner.
type idleClaims struct {
	count     atomic.Int64 // len(byUnit), for the path of requests
	asIfLarge bool

	mu     sync.Mutex
	byUnit map[cluster.UnitID]heldClaim
	// absent has the partners that an outwait attends to, with the signal that has it look at the requests again.
	absent map[cluster.NodeID]chan struct{}
}

type heldClaim struct {
	replica.Propose
	// inUse and mayDefer are as the request was made. One that may not be deferred counts as in use.
	inUse, mayDefer bool
	// lent is the record that follows the drop, if the log has deferred that.
	lent *replica.Record
}

// hold keeps a request. It returns a channel if the caller must start the partner's outwait.
func (c *idleClaims) hold(p heldClaim) (first <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byUnit == nil {
		c.byUnit, c.absent = map[cluster.UnitID]heldClaim{}, map[cluster.NodeID]chan struct{}{}
	}
	c.byUnit[p.Claim.Unit] = p
	c.count.Store(int64(len(c.byUnit)))
	look := c.absent[p.Partner]
	if look == nil {
		look = make(chan struct{}, 1)
		c.absent[p.Partner], first = look, look
	}
	wait.Signal(look)
	return first
}

// review has every outwait look at its requests again.
func (c *idleClaims) review() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, look := range c.absent {
		wait.Signal(look)
	}
}

// take returns a unit's request, if it is held.
func (c *idleClaims) take(id cluster.UnitID) (p heldClaim, held bool) {
	if c.count.Load() == 0 {
		return p, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p, held = c.byUnit[id]
	c.remove(id)
	return p, held
}

// remove needs c.mu.
func (c *idleClaims) remove(id cluster.UnitID) {
	delete(c.byUnit, id)
	c.count.Store(int64(len(c.byUnit)))
}

// forget ends a request, unless one of a later epoch has taken its place.
func (c *idleClaims) forget(claim wire.Claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byUnit[claim.Unit].Claim.Epoch == claim.Epoch {
		c.remove(claim.Unit)
	}
}

// setLent reports whether the request is still held.
func (c *idleClaims) setLent(claim wire.Claim, lent *replica.Record) (held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.byUnit[claim.Unit]
	if held = p.Claim.Epoch == claim.Epoch; held {
		p.lent = lent
		c.byUnit[claim.Unit] = p
	}
	return held
}

// list returns some of the requests against a partner, in the order of their units. They stay held.
func (c *idleClaims) list(partner cluster.NodeID, which func(heldClaim) bool) (list []heldClaim) {
	c.mu.Lock()
	for _, p := range c.byUnit {
		if p.Partner == partner {
			list = append(list, p)
		}
	}
	c.mu.Unlock()
	list = slices.DeleteFunc(list, func(p heldClaim) bool { return !which(p) })
	slices.SortFunc(list, func(a, b heldClaim) int { return cmp.Compare(a.Claim.Unit, b.Claim.Unit) })
	return list
}

func everyClaim(heldClaim) bool { return true }

// returned ends a partner's absence. A request that is held after this starts another.
func (c *idleClaims) returned(partner cluster.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.absent, partner)
}

func (c *idleClaims) partners() []cluster.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.absent))
}

func unreachable(partner cluster.NodeID) replica.Topic {
	return replica.Topic{Kind: wire.Degrade, Cause: wire.Unreachable, Partner: partner}
}

// propose carries out a replica.Propose. The unit is locked.
func (u *unit) propose(p replica.Propose) {
	s := u.s
	if u.replica.Record().MayRelieve(s.id) { // that has shut the primary out already, so the log cannot defer it
		s.askToRelieve(p)
		return
	}
	if p.Topic != unreachable(p.Partner) || !u.replica.Record().Current(s.id) || u.replica.Awaited() || s.hasFewCopies() {
		s.ask(p)
		return
	}
	u.inLine = true
	mayDefer := u.replica.MayDeferDrop()
	inUse := !mayDefer || u.usedAt != 0 && s.adviser.now()-u.usedAt < inUseFor
	if look := s.idle.hold(heldClaim{Propose: p, inUse: inUse, mayDefer: mayDefer}); look != nil {
		s.spawn(func() { s.outwait(p.Partner, look) })
	}
}

// hasFewCopies estimates the cluster's size, as if every server had as many copies as this one.
func (s *Server) hasFewCopies() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !s.idle.asIfLarge && len(s.units)*s.member.View().Servers() <= fewCopies
}

// hurry has the unit go on without its partner now, if it holds a request for that. The unit is locked.
func (u *unit) hurry() {
	if p, asks := u.release(); asks {
		u.s.ask(p)
	}
}

// release stops holding the unit's request. It returns that if the log has yet to grant it. The unit is locked.
func (u *unit) release() (_ replica.Propose, asks bool) {
	p, held := u.s.idle.take(u.id)
	return p.Propose, held && !u.useLent(p.lent)
}

// releaseAll is release for several units.
func (s *Server) releaseAll(held []heldClaim) (asking []replica.Propose) {
	for _, h := range held {
		u := s.unit(h.Claim.Unit)
		if u == nil {
			s.idle.forget(h.Claim)
			continue
		}
		u.do(func(*replica.Replica) {
			if p, asks := u.release(); asks {
				asking = append(asking, p)
			}
		})
	}
	return asking
}

// outwait attends to the requests against one partner until that answers. Those that are left then end unsent.
func (s *Server) outwait(partner cluster.NodeID, look <-chan struct{}) {
	absence, end := context.WithCancel(s.ctx)
	defer end()
	peer := s.partner(partner).main
	process, answered := peer.Process(), peer.NextAnswer()
	s.spawn(func() {
		if wait.Happens(absence, answered) && peer.Process() != process {
			wait.Sleep(absence, lossSpread(s.member.View())/8) // a rack's partners would all be pinging it as it starts
			awaitStart(absence, peer)
		}
		end()
	})

	began, lasts := time.Now(), time.NewTimer(idleWait+rand.N(idleWait))
	defer lasts.Stop()
	var askAgain <-chan time.Time
	for lasted, deferPause := false, idlePause; absence.Err() == nil; {
		select {
		case <-absence.Done():
		case <-lasts.C:
			lasted = true
		case <-askAgain:
		case <-look:
		}
		// The units that clients wait for go first, and a rack's pairs do not follow all at once.
		if !wait.Sleep(absence, idlePause+rand.N(min(lossSpread(s.member.View()), inUseSpread)+1)) {
			break
		}
		patient := time.Since(began) < idlePatience && s.member.View().Level >= cluster.DeputyChoiceLevel
		if s.waiveUseless(partner); !s.deferDrops(partner, patient) {
			deferPause = min(2*deferPause, longestDeferPause)
			askAgain = time.After(deferPause)
		}
		s.sendInTurns(absence, patient, s.idle.list(partner, func(p heldClaim) bool {
			return lasted || p.inUse || s.woken.has(p.Claim.Unit.Volume()) || s.isFromBeforeGap(p)
		}))
	}
	s.endAbsence(partner)
}

// endAbsence ends the requests against a partner that has returned, and waives those that were granted.
func (s *Server) endAbsence(partner cluster.NodeID) {
	s.idle.returned(partner)
	for _, h := range s.idle.list(partner, everyClaim) {
		u := s.unit(h.Claim.Unit)
		if u == nil || s.ctx.Err() != nil {
			s.idle.forget(h.Claim)
			continue
		}
		u.do(func(r *replica.Replica) {
			if p, held := s.idle.take(u.id); held {
				u.waiveLent(p.lent)
				r.Proposed(time.Now(), p.Topic, p.Claim.Epoch)
			}
		})
	}
}

// awaitStart returns once a new process serves. Its links answer well before that, and meanwhile a client that comes to
// an idle unit had better go on without it. A server that is starting holds every Open, even this one of no unit.
func awaitStart(ctx context.Context, server *link.Peer) {
	_, _ = link.Ask[wire.Open, wire.Opened](ctx, server, wire.KindOpen, wire.Open{})
}

func (s *Server) sendInTurns(ctx context.Context, patient bool, held []heldClaim) {
	for turn := range slices.Chunk(held, idleTogether) {
		if ctx.Err() != nil {
			return
		}
		for _, p := range s.releaseAll(turn) {
			p.Claim.Patient = patient && p.Claim.Deputy != 0 && !s.woken.has(p.Claim.Unit.Volume())
			s.ask(p)
		}
		wait.Sleep(ctx, idlePause)
	}
}

// PrepareToStop sends every held request that the log has yet to grant, so that a clean restart leaves no unit waiting for an
// absent partner. The next Join enacts the others. Call it before the server's context ends.
func (s *Server) PrepareToStop() {
	defer s.awaitLogsBeginning()
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, partner := range s.idle.partners() {
		sending.Go(func() {
			for turn := range slices.Chunk(s.idle.list(partner, isUngranted), idleTogether) {
				var claims []wire.Claim
				for _, p := range s.releaseAll(turn) {
					claims = append(claims, p.Claim)
				}
				if s.submit(unreachable(partner), claims) != nil {
					return
				}
			}
		})
	}
}
