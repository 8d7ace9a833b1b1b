package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// answerSnapshot takes one step on many units. It starts them all before it waits for any, since writes are parked meanwhile.
func (s *Server) answerSnapshot(ctx context.Context, _ cluster.Identity, q wire.Snapshot) ([]wire.SnapshotUnit, wire.Code) {
	if q.Op < wire.HoldWrites || q.Op > wire.Cut || q.Op == wire.Cut && q.ID == 0 || q.Hold < 0 || q.Hold > wire.MaxHold {
		return nil, wire.Invalid
	}
	units, commits := make([]*unit, len(q.Units)), make([]commit, len(q.Units))
	for i := range q.Units {
		part := &q.Units[i]
		part.Code, units[i], commits[i] = wire.Busy, s.unit(part.Unit), newCommit()
		if units[i] == nil || units[i].record().Epoch < part.Swapped {
			continue
		}
		units[i].do(func(r *replica.Replica) {
			switch q.Op {
			case wire.HoldWrites:
				part.Position, part.Code = r.HoldWrites(time.Now(), q.Hold)
			case wire.Cut:
				part.Code = r.Cut(q.ID, part.Position, commits[i])
			}
		})
	}
	if q.Hold > 0 {
		s.spawn(func() { s.endHolds(units, q.Hold) })
	}
	for i := range q.Units {
		if q.Op == wire.Cut && q.Units[i].Code == wire.OK {
			answer := commits[i].await(ctx)
			q.Units[i].Code, q.Units[i].Position.Head = answer.Code, answer.Promised // which the leader makes the floor
		}
	}
	return q.Units, wire.OK
}

// endHolds ends them on time if the leader falls silent, and not up to a tick later.
func (s *Server) endHolds(units []*unit, after time.Duration) {
	if !wait.Sleep(s.ctx, after) {
		return
	}
	for _, u := range units {
		if u != nil {
			u.do(func(r *replica.Replica) { r.Step(time.Now()) })
		}
	}
}

// answerPrune goes by each unit's table only once that is committed.
func (s *Server) answerPrune(ctx context.Context, _ cluster.Identity, q wire.Prune) (wire.Pruned, wire.Code) {
	a := wire.Pruned{Waits: map[wire.Code]int{}, Began: map[int]cluster.Epoch{}}
	tables, accepted := map[commit]cluster.LayerTable{}, map[commit]cluster.Epoch{}
	for id, epoch := range q.Units {
		u, c := s.unit(id), newCommit()
		if u == nil {
			continue
		}
		u.do(func(r *replica.Replica) {
			prune := r.Prune
			if !u.merge.running && u.merge.waits == wire.Corrupt {
				prune = r.PrunePastStuck
			}
			if r.Record().Epoch < epoch || prune(q.Delete, c) != wire.OK {
				return
			}
			tables[c], accepted[c] = r.Layers(), r.Record().Accepted
			if q.WantsBegan && !r.Incomplete() {
				a.Began[id.Index()] = began(s.store.Terms(id), r.Layers())
			}
			undeleted := func(id cluster.SnapshotID) bool { return !r.Layers().Deleted(id) }
			if merging := r.Layers().Layers.Merging(); merging != 0 && slices.ContainsFunc(q.Delete, undeleted) {
				a.Waits[u.merge.waits]++
				u.merge.terms = replica.MergeTerms{NoFormerCopies: q.NoFormerCopies, Cramped: q.Cramped}
				u.startMerge(merging)
			}
		})
	}
	delete(a.Waits, wire.OK)
	for c, table := range tables {
		if c.await(ctx).Code == wire.OK {
			a.Answered++
			compareTable(&q, table, accepted[c], &a)
		}
	}
	return a, wire.OK
}

// began returns an epoch before which a copy's unit cut no snapshot, or zero.
// A cut is a write, so it is in some term, and a copy that has lost nothing has its unit's first.
func began(terms cluster.Terms, table cluster.LayerTable) cluster.Epoch {
	switch {
	case len(terms) == 0 || terms[0].Inherited != cluster.Head{}:
		return 0
	case len(table.Layers) > 0: // the term may have begun between a snapshot's entry and its cut
		return min(terms[0].Since, cluster.Epoch(table.Layers[0].Snapshot))
	}
	return terms[0].Since
}

// compareTable adds to an answer how one unit differs from the log. accepted is as in the unit's record.
//
// A merging layer shows a log that was restored that its snapshot had been deleted. But an accepted copy may be of a
// history that was passed over, or may just lack the snapshot (replica/mixed.go). So it takes none from the other units.
func compareTable(q *wire.Prune, table cluster.LayerTable, accepted cluster.Epoch, a *wire.Pruned) {
	note := func(list *[]cluster.SnapshotID, id cluster.SnapshotID) {
		if !slices.Contains(*list, id) {
			*list = append(*list, id)
		}
	}
	for _, id := range q.Delete {
		if !table.Deleted(id) {
			note(&a.Left, id)
		}
	}
	for _, l := range table.Layers {
		switch {
		case slices.Contains(q.Delete, l.Snapshot) || cluster.Epoch(l.Snapshot) > q.AsOf:
		case slices.Contains(q.Keep, l.Snapshot) && cluster.Epoch(l.Snapshot) <= accepted:
		case l.Merging:
			note(&a.Merging, l.Snapshot)
		case !slices.Contains(q.Keep, l.Snapshot):
			note(&a.Unlisted, l.Snapshot)
		}
	}
}

type snapshotSpaces = map[cluster.SnapshotID]wire.SnapshotSpace

func (s *Server) answerSnapshotSpace(ctx context.Context, from cluster.Identity, ids []cluster.UnitID) (snapshotSpaces, wire.Code) {
	sums, code := s.answerSnapshotUnits(ctx, from, ids)
	if code != wire.OK {
		return nil, code
	}
	for _, id := range ids {
		for snapshot, room := range s.store.SnapshotSpace(id) {
			sums[snapshot] = sums[snapshot].Plus(wire.SnapshotSpace{Held: room.Held, Own: room.Own})
		}
	}
	return sums, wire.OK
}

// answerSnapshotUnits leaves the bytes out, since counting those takes a look at every chunk of every layer.
func (s *Server) answerSnapshotUnits(_ context.Context, _ cluster.Identity, ids []cluster.UnitID) (snapshotSpaces, wire.Code) {
	sums := snapshotSpaces{}
	for _, id := range ids {
		u := s.unit(id)
		if u == nil {
			return nil, wire.Busy
		}
		rec := u.record()
		whole := look(u, (*replica.Replica).ServesWhole)
		for _, l := range s.store.Layers(id).Layers {
			var room wire.SnapshotSpace
			if !l.Merging && !rec.LostSnapshot(l.Snapshot) {
				room.Units = 1
			}
			if whole {
				room.Whole = room.Units
			}
			sums[l.Snapshot] = sums[l.Snapshot].Plus(room)
		}
	}
	return sums, wire.OK
}

// answerInherits passes over lost chunks, as a Fill does.
func (s *Server) answerInherits(_ context.Context, _ cluster.Identity, q wire.Flatten) (int64, wire.Code) {
	u := s.unit(q.Unit)
	if u == nil {
		return 0, wire.Busy
	}
	first, err := s.firstInherited(q.Unit, q.From, q.To, u.record().LostEnd())
	if err != nil {
		return 0, wire.Invalid
	}
	return first, wire.OK
}

// commit is the waiter of a replica.Committed. Nobody need wait for it.
type commit chan replica.Committed

func newCommit() commit { return make(commit, 1) }

func (c commit) await(ctx context.Context) replica.Committed {
	select {
	case answer := <-c:
		return answer
	case <-ctx.Done():
		return replica.Committed{Code: wire.Busy}
	}
}

// commit gives the replica an event that ends with a replica.Committed, and waits for that.
func (u *unit) commit(event func(r *replica.Replica, waiter any) wire.Code) error {
	c := newCommit()
	code := get(u, func(r *replica.Replica) wire.Code { return event(r, c) })
	if code == wire.OK {
		code = c.await(u.s.ctx).Code
	}
	if code != wire.OK {
		return code
	}
	return nil
}
