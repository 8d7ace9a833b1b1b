package server

import (
	"maps"
	"math"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/storage/store"
)

// dropAfter is how long a copy outlives its place in the log, so that a
// primary that has moved away can finish the writes that it has in flight.
const dropAfter = 2 * time.Second

// apply takes a delta from the managers.
func (s *Server) apply(m *member.Member, d *cluster.Delta) {
	first := s.member == nil
	if first {
		s.member, s.id, s.joined = m, m.Joined().ID, m.Joined().Epoch
	}
	if self := m.View().Node(s.id); self.Joined > s.joined {
		s.retire(self.Addr)
		return
	}
	s.learnFences(d)
	for rec, signed := range wire.Records(d.Units, d.Leap, d.Signatures) {
		s.adopt(rec, signed)
	}
	s.catalog.note(m.View(), d)
	s.mu.Lock()
	s.applied = d.Epoch
	maps.DeleteFunc(s.droppedIn, func(_ cluster.UnitID, e cluster.Epoch) bool { return e <= d.Epoch })
	s.mu.Unlock()

	if !d.Full && len(d.Nodes) == 0 && len(d.DeletedVolumes) == 0 {
		return
	}
	listed := map[cluster.UnitID]bool{}
	for _, rec := range d.Units {
		listed[rec.ID] = true
	}
	for _, u := range s.allUnits() {
		u.mu.Lock()
		unlisted := d.Full && !listed[u.rec.ID] && u.rec.Epoch <= d.Epoch
		if unlisted || slices.Contains(d.DeletedVolumes, u.rec.ID.Volume()) {
			u.drop()
		} else {
			u.step() // a partner may have gone down, or restarted
		}
		u.unlock()
	}
	if first {
		for _, id := range s.store.Units() {
			if !listed[id] {
				s.dropData(id)
			}
		}
	}
}

// retire ends the part of a process in whose name another has joined: what the
// log says of this server is no longer about this disk. It deletes nothing. It
// does not exit either, or a service manager would have it take the name back.
func (s *Server) retire(successor string) {
	s.log.Error(errReplaced.Error(), "its address", successor)
	s.replaced.Store(true)
	s.stop()
	s.mu.Lock()
	units := s.units
	s.units, s.applied = nil, math.MaxUint64 // no record is newer, so none makes a unit
	s.mu.Unlock()
	for _, u := range units {
		u.mu.Lock()
		u.end()
		u.unlock()
	}
}

// adoptAnswer takes the records in the leader's answer to a request.
func (s *Server) adoptAnswer(changed wire.Changed) {
	for rec, signed := range wire.Records(changed.Units, changed.Leap, changed.Signatures) {
		s.adopt(rec, signed)
	}
}

// adopt takes a record that is known to come from the log.
func (s *Server) adopt(rec cluster.Unit, signed *wire.Signed) {
	for {
		s.mu.Lock()
		u := s.units[rec.ID]
		// An older record may be of a unit that has since been dropped.
		if u == nil && rec.Holds(s.id) && rec.Epoch > max(s.applied, s.droppedIn[rec.ID]) {
			u = newUnit(s, rec, signed)
			s.units[rec.ID] = u
		}
		s.mu.Unlock()
		if u == nil {
			return
		}
		u.mu.Lock()
		dropped := u.dropped
		u.adopt(rec, signed)
		u.unlock()
		if !dropped {
			return
		}
	}
}

// adoptFromPartner takes a record that another server has passed on, if it is news and the log signed it.
func (u *unit) adoptFromPartner(signed *wire.Signed) {
	if rec, ok := u.s.member.FromPartner(signed, u.id, u.rec.Epoch); ok {
		u.adopt(rec, signed)
	} else {
		u.step()
	}
}

func (u *unit) adopt(rec cluster.Unit, signed *wire.Signed) {
	if rec.Epoch > u.rec.Epoch {
		u.rec, u.signed = rec, signed
		u.differs, u.nudgedUntil, u.stalledUntil = false, time.Time{}, time.Time{}
		u.askAt, u.learnAt = time.Time{}, time.Time{}
		if u.partner != nil {
			u.partner.openAt = time.Time{}
		}
	}
	u.step()
}

// dropIfUnplaced deletes the copy once the log has placed the unit elsewhere.
// The log does that only for a stale copy, or when a successor that already
// holds every acknowledged write has become current.
func (u *unit) dropIfUnplaced() {
	switch {
	case u.rec.Holds(u.s.id):
		u.dropAt = time.Time{}
	case u.dropAt.IsZero():
		u.dropAt = time.Now().Add(dropAfter)
		u.watch()
	case u.due(u.dropAt):
		u.drop()
	}
}

func (u *unit) end() {
	u.dropped = true
	u.stopLeading()
	u.stopFollowing()
}

func (u *unit) drop() {
	if u.dropped {
		return
	}
	u.end()
	// The store hears first, so that a unit made again starts after the drop.
	u.s.dropData(u.rec.ID)
	u.s.mu.Lock()
	delete(u.s.units, u.rec.ID)
	u.s.droppedIn[u.rec.ID] = u.rec.Epoch
	u.s.mu.Unlock()
}

func (s *Server) dropData(id cluster.UnitID) {
	if err := s.store.Submit(store.Op{Kind: store.Drop, Unit: id}); err != nil {
		s.log.Warn("cannot delete a copy until the next start", "unit", id, "error", err)
	}
}
