package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// A copy with data that no record covers (origin.go) is a stray. It has no replica, so nothing can overwrite
// it, and the log is asked to quarantine it. That a record or a delta leaves it out is no reason to delete it.
//
// A stray goes if the log has destroyed its volume, or if the record lets it and the unit's primary agrees.
// The permission may be months old, and the copies that it rested on may have died since, unknown
// to the log. So the primary must say that it serves the unit now, from two copies, and that
// they need none of this one's blocks (needless.go). Until then the copy stays.

const (
	// straysTogether bounds the strays in one request.
	straysTogether = 4096
	// needlessWait bounds the wait for a primary's word.
	needlessWait = time.Second
)

// stray is a copy in the store that has no replica. rec is its unit's newest record, if one has come.
type stray struct {
	origin
	rec *replica.Record
	// unsettled is set if its replica ended with ops still in the store, so that a chunk's version may be ahead of its blocks.
	unsettled bool
	// ahead is its head, once the primary has said that the unit may lack some of its writes.
	ahead cluster.Head
}

// permitted reports whether the log lets the server delete this very copy.
func (c stray) permitted(self cluster.NodeID) bool {
	return c.rec != nil && c.rec.MayDelete(self) && c.rec.Covers(c.covered)
}

// blank reports whether the store has nothing of a unit that anybody could miss.
func (s *Server) blank(id cluster.UnitID) bool {
	head, _ := s.store.State(id)
	return head == cluster.Head{} && len(s.store.Regions(id)) == 0
}

// findStrays begins with every copy in the store as a stray, until a record claims it.
func (s *Server) findStrays() {
	for _, id := range s.storedUnits() {
		s.strays[id] = stray{origin: s.foundOrigin(id)}
	}
	s.settling.Wake()
}

// leave ends a replica for which the log has no place.
func (u *unit) leave() {
	s, rec := u.s, u.replica.Record()
	blank := s.blank(u.id)
	if blank {
		s.dropData(u.id) // the store hears first, so that a unit made again starts after the drop
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.units, u.id)
	s.droppedIn[u.id] = rec.Epoch
	if !blank {
		s.strays[u.id] = stray{origin: u.origin, rec: rec, unsettled: !u.replica.Settled()}
		s.settling.Wake()
	}
}

// destroyedStrays lists the strays of volumes that the log has destroyed.
func (s *Server) destroyedStrays(destroyed *cluster.Destroyed) (ids []cluster.UnitID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id := range s.strays {
		if destroyed.Has(id.Volume()) {
			ids = append(ids, id)
		}
	}
	return ids
}

// dropStrays deletes strays that no record can claim again.
func (s *Server) dropStrays(ids []cluster.UnitID) {
	for _, id := range ids {
		s.mu.Lock()
		delete(s.strays, id)
		s.activeUnits.noteUnsaved(id)
		s.mu.Unlock()
		s.dropData(id)
	}
}

func (s *Server) dropData(id cluster.UnitID) {
	if err := s.store.Submit(store.Op{Kind: store.Drop, Unit: id}); err != nil {
		s.log.Warn("cannot delete a copy until the next start", "unit", id, "error", err)
	}
}

// settleStrays deletes each stray that is needless, and has the log quarantine the others.
// The record that says so gives the copy a replica again.
func (s *Server) settleStrays() {
	s.dropNeedless()
	// The answer also tells of a permission that has been taken back, or of a new primary to ask.
	for claims := range slices.Chunk(s.strayClaims(), straysTogether) {
		s.settling.Wake() // to look again, whatever the answer
		ctx, cancel := context.WithTimeout(s.ctx, wire.ChangeWait)
		changed, _ := s.member.Change(ctx, wire.Change{Kind: wire.Quarantine, Claims: claims})
		cancel()
		s.adoptAnswer(changed)
	}
}

func (s *Server) strayClaims() (claims []wire.Claim) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id, c := range s.strays {
		if !s.blank(id) || c.permitted(s.id) {
			claims = append(claims, wire.Claim{Unit: id, Epoch: c.covered, Head: c.ahead, Lacks: c.incomplete})
		}
	}
	return claims
}

// dropNeedless asks the primaries about the strays that the log lets go.
func (s *Server) dropNeedless() {
	byPrimary := map[cluster.NodeID][]wire.Claim{}
	s.mu.RLock()
	for id, c := range s.strays {
		if c.permitted(s.id) {
			byPrimary[c.rec.Primary] = append(byPrimary[c.rec.Primary], s.claimToDrop(id, c))
		}
	}
	s.mu.RUnlock()
	var asking sync.WaitGroup
	for primary, all := range byPrimary {
		asking.Go(func() {
			for claims := range slices.Chunk(all, straysTogether) {
				s.askToDrop(primary, claims)
			}
		})
	}
	asking.Wait()
}

// claimToDrop shows the primary the head of a copy that may have come on another disk (replica/returned.go).
func (s *Server) claimToDrop(id cluster.UnitID, c stray) wire.Claim {
	claim := wire.Claim{Unit: id, Epoch: c.covered}
	head, _ := s.store.State(id)
	if head = replica.WholeUpTo(s.store, id, head); s.member.View().Node(s.id).MayHaveBrought(head) {
		claim.Head, claim.Since = head, s.store.Terms(id).Reached(head)
	}
	return claim
}

func (s *Server) askToDrop(primary cluster.NodeID, claims []wire.Claim) {
	if s.member.View().Node(primary) == nil { // a record can come ahead of the delta that names its servers
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, needlessWait)
	defer cancel()
	needless, err := link.Ask[[]wire.Claim, []wire.Claim](ctx, s.partner(primary).main, wire.KindNeedless, claims)
	if err != nil {
		return
	}
	s.mu.Lock() // so that no record claims a copy between the check and the drop
	defer s.mu.Unlock()
	for _, claim := range needless {
		switch c := s.strays[claim.Unit]; {
		case !c.permitted(s.id) || c.covered != claim.Epoch || s.retired.Load() != nil:
		case claim.Head != cluster.Head{}:
			c.ahead = claim.Head
			s.strays[claim.Unit] = c
		default:
			delete(s.strays, claim.Unit)
			s.activeUnits.noteUnsaved(claim.Unit)
			s.droppedIn[claim.Unit] = c.rec.Epoch
			s.dropData(claim.Unit)
		}
	}
}
