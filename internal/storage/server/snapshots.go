package server

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// answerSnapshot takes one step on many units. It starts them all before it waits for any, since writes are parked meanwhile.
func (s *Server) answerSnapshot(ctx context.Context, _ cluster.Identity, q wire.Snapshot) ([]wire.SnapshotUnit, wire.Code) {
	if q.Op < wire.HoldWrites || q.Op > wire.DeleteSnapshot || q.ID == 0 || q.Hold < 0 || q.Hold > wire.MaxHold {
		return nil, wire.Invalid
	}
	units, commits := make([]*unit, len(q.Units)), make([]commit, len(q.Units))
	for i := range q.Units {
		part := &q.Units[i]
		part.Code, units[i], commits[i] = wire.Busy, s.unit(part.Unit), newCommit()
		if units[i] == nil {
			continue
		}
		units[i].do(func(r *replica.Replica) {
			switch q.Op {
			case wire.HoldWrites:
				part.Position, part.Code = r.HoldWrites(time.Now(), q.Hold)
			case wire.Cut:
				part.Code = r.Cut(q.ID, part.Position, commits[i])
			case wire.DeleteSnapshot:
				part.Code = r.Delete(q.ID, commits[i])
				if r.Layers().Layers.Index(q.ID) >= 0 && part.Code == wire.OK {
					part.Code = wire.Busy
					units[i].startMerge(q.ID)
				}
			}
		})
	}
	for i := range q.Units {
		if q.Op != wire.HoldWrites && q.Units[i].Code == wire.OK {
			q.Units[i].Code = commits[i].await(ctx)
		}
	}
	return q.Units, wire.OK
}

// commit is the waiter of a replica.Committed. Nobody need wait for it.
type commit chan wire.Code

func newCommit() commit { return make(commit, 1) }

func (c commit) await(ctx context.Context) wire.Code {
	select {
	case code := <-c:
		return code
	case <-ctx.Done():
		return wire.Busy
	}
}

// commit gives the replica an event that ends with a replica.Committed, and waits for that.
func (u *unit) commit(event func(r *replica.Replica, waiter any) wire.Code) error {
	c := newCommit()
	code := get(u, func(r *replica.Replica) wire.Code { return event(r, c) })
	if code == wire.OK {
		code = c.await(u.s.ctx)
	}
	if code != wire.OK {
		return code
	}
	return nil
}
