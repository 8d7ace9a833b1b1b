package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// A server deletes a copy only if the unit's record lets it, or the log has destroyed its
// volume. That a record or a delta leaves the copy out is never enough. Such a copy is
// a stray: it has no replica, its data stays, and the log is asked to set it aside.

// straysTogether bounds the strays in one request.
const straysTogether = 4096

// stray is a copy in the store that has no replica. incomplete is as its unit was when this server was last told.
type stray struct{ incomplete bool }

// blank reports whether the store has nothing of a unit that anybody could miss.
func (s *Server) blank(id cluster.UnitID) bool {
	head, _ := s.store.State(id)
	return head == cluster.Head{} && len(s.store.Regions(id)) == 0
}

// findStrays begins with every copy in the store as a stray, until a record claims it.
func (s *Server) findStrays() {
	for _, id := range s.store.Units() {
		s.strays[id] = stray{incomplete: s.mayBeIncomplete(id)}
	}
	wait.Signal(s.strayed)
}

// mayBeIncomplete goes by the catalog that this process found.
func (s *Server) mayBeIncomplete(id cluster.UnitID) bool {
	found := s.catalog.found
	return found == nil || found.Standings[id] == nil || found.Standings[id].Incomplete
}

// history returns the newest record, and whether this copy is of an incomplete unit.
func (u *unit) history() (rec *replica.Record, incomplete bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.replica.Record(), u.incomplete
}

func (u *unit) noteHistory(rec *replica.Record) {
	if aside := rec.AsideOn(u.s.id); aside != nil {
		u.incomplete = aside.Incomplete
	} else if rec.Holds(u.s.id) {
		u.incomplete = rec.Incomplete
	}
}

// leave ends a replica that the log no longer has here.
func (u *unit) leave() {
	s, rec := u.s, u.replica.Record()
	needless := rec.MayDelete(s.id) || s.blank(u.id)
	if needless {
		s.dropData(u.id) // the store hears first, so that a unit made again starts after the drop
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.units, u.id)
	s.droppedIn[u.id] = rec.Epoch
	if !needless {
		s.strays[u.id] = stray{incomplete: u.incomplete}
		wait.Signal(s.strayed)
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
		s.mu.Unlock()
		s.dropData(id)
	}
}

func (s *Server) dropData(id cluster.UnitID) {
	if err := s.store.Submit(store.Op{Kind: store.Drop, Unit: id}); err != nil {
		s.log.Warn("cannot delete a copy until the next start", "unit", id, "error", err)
	}
}

// reportStrays has the log set each stray aside. The record that says so gives the copy a replica again.
func (s *Server) reportStrays() {
	for ; s.ctx.Err() == nil; wait.Sleep(s.ctx, time.Second) {
		select {
		case <-s.ctx.Done():
			return
		case <-s.strayed:
		}
		for claims := range slices.Chunk(s.strayClaims(), straysTogether) {
			wait.Signal(s.strayed) // to look again, whatever the answer
			ctx, cancel := context.WithTimeout(s.ctx, wire.ChangeWait)
			changed, _ := s.member.Change(ctx, wire.Change{Kind: wire.SetAside, Claims: claims})
			cancel()
			s.adoptAnswer(changed)
		}
	}
}

func (s *Server) strayClaims() (claims []wire.Claim) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id, c := range s.strays {
		if !s.blank(id) {
			claims = append(claims, wire.Claim{Unit: id, Lacks: c.incomplete})
		}
	}
	return claims
}
