package server

import (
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
// Holding a request costs no safety, since it may commit at any time within its epoch, or never. It can cost service: if
// this server crashes meanwhile, it cannot show that its disk is not old, and those units wait for the partner.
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
	// fewCopies is the size of a cluster in which nothing is held: all its units cost the log only milliseconds.
	fewCopies = 2048
)

// idleClaims holds the idle units' requests to drop an unreachable partner.
type idleClaims struct {
	count atomic.Int64 // len(byUnit), for the path of requests

	mu     sync.Mutex
	byUnit map[cluster.UnitID]heldClaim
	// absent has the partners that an outwait attends to, with the signal that has it look at the requests again.
	absent map[cluster.NodeID]chan struct{}
}

type heldClaim struct {
	replica.Propose
	inUse bool // as the request was made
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
func (c *idleClaims) take(id cluster.UnitID) (p replica.Propose, held bool) {
	if c.count.Load() == 0 {
		return p, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	claim, held := c.byUnit[id]
	delete(c.byUnit, id)
	c.count.Store(int64(len(c.byUnit)))
	return claim.Propose, held
}

// against lists the units whose requests name a partner.
func (c *idleClaims) against(partner cluster.NodeID) []cluster.UnitID {
	return c.units(func(p heldClaim) bool { return p.Partner == partner })
}

// units lists, in order, the units of some requests.
func (c *idleClaims) units(which func(heldClaim) bool) (units []cluster.UnitID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, p := range c.byUnit {
		if which(p) {
			units = append(units, id)
		}
	}
	slices.Sort(units)
	return units
}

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
	if p.Topic != unreachable(p.Partner) || u.replica.Awaited() || s.hasFewCopies() {
		s.ask(p)
		return
	}
	u.inLine = true
	inUse := u.usedAt != 0 && s.adviser.now()-u.usedAt < inUseFor
	if look := s.idle.hold(heldClaim{p, inUse}); look != nil {
		s.spawn(func() { s.outwait(p.Partner, look) })
	}
}

// hasFewCopies estimates the cluster's size, as if every node had as many copies as this one.
func (s *Server) hasFewCopies() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.units)*len(s.member.View().Nodes()) <= fewCopies
}

// hurry sends a unit's request now, if it is held.
func (s *Server) hurry(id cluster.UnitID) {
	if p, held := s.idle.take(id); held {
		s.ask(p)
	}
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
	for lasted := false; absence.Err() == nil; {
		select {
		case <-absence.Done():
		case <-lasts.C:
			lasted = true
		case <-look:
		}
		// The units that clients wait for go first, and a rack's pairs do not follow all at once.
		wait.Sleep(absence, idlePause+rand.N(min(lossSpread(s.member.View()), inUseSpread)+1))
		patient := time.Since(began) < idlePatience && s.member.View().Level >= cluster.DeputyChoiceLevel
		s.sendInTurns(absence, patient, s.idle.units(func(p heldClaim) bool {
			return p.Partner == partner && (lasted || p.inUse || s.woken.has(p.Claim.Unit.Volume()))
		}))
	}

	s.idle.returned(partner)
	for _, id := range s.idle.against(partner) {
		if p, held := s.idle.take(id); held {
			s.proposed(p.Topic, p.Claim)
		}
	}
}

// awaitStart returns once a new process serves. Its links answer well before that, and meanwhile a client that comes to
// an idle unit had better go on without it. A server that is starting holds every Open, even this one of no unit.
func awaitStart(ctx context.Context, server *link.Peer) {
	_, _ = link.Ask[wire.Open, wire.Opened](ctx, server, wire.KindOpen, wire.Open{})
}

func (s *Server) sendInTurns(ctx context.Context, patient bool, units []cluster.UnitID) {
	for turn := range slices.Chunk(units, idleTogether) {
		if ctx.Err() != nil {
			return
		}
		for _, id := range turn {
			if p, held := s.idle.take(id); held {
				p.Claim.Patient = patient && p.Claim.Deputy != 0 && !s.woken.has(id.Volume())
				s.ask(p)
			}
		}
		wait.Sleep(ctx, idlePause)
	}
}

// PrepareToStop sends every held request, so that a clean restart leaves no unit waiting for an absent partner.
// Call it before the server's context ends.
func (s *Server) PrepareToStop() {
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, partner := range s.idle.partners() {
		sending.Go(func() {
			for units := range slices.Chunk(s.idle.against(partner), idleTogether) {
				var claims []wire.Claim
				for _, id := range units {
					if p, held := s.idle.take(id); held {
						claims = append(claims, p.Claim)
					}
				}
				if s.submit(unreachable(partner), claims) != nil {
					return
				}
			}
		})
	}
}
