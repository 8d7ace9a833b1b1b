package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// An attach can go on waiting for what a client's requests waited for, after those have ended.

// AfterRoute calls f once a unit gives any answer, or at the deadline. f must not block.
func (r *Remote) AfterRoute(unit cluster.UnitID, f func()) {
	r.after(routeSeeker(wire.IO{Unit: unit}, terms{}), f)
}

// AfterParent calls f once one of the Orphans is answered, or at the deadline. f must not block.
func (r *Remote) AfterParent(orphan wire.IO, f func()) { r.after(newPiece(orphan, terms{}), f) }

func (r *Remote) after(p *piece, f func()) {
	p.terms = p.lasting(time.Now(), r.Deadline())
	p.done = func(wire.Code, []byte, buf.Buf) { f() }
	r.dispatcher.submit(p)
}

// Orphans finds the units of a clone on which a request has long waited for another server. Such a unit answers for its own blocks,
// and so is not Stuck. For each it returns a request that changes nothing, and needs the same blocks.
func (r *Remote) Orphans() map[cluster.UnitID]wire.IO {
	if v := r.latest.Load(); v == nil || v.Parent == (cluster.Parent{}) {
		return nil
	}
	orphans := map[cluster.UnitID]wire.IO{}
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	for p := range r.dispatcher.pieces.all() {
		if !p.awaitsCopy || time.Since(p.began) < grace {
			continue
		}
		io := wire.IO{Op: wire.Map, Unit: p.io.Unit, Offset: p.io.Offset, Length: p.io.Length, Snapshot: p.io.Snapshot}
		if p.io.Op != wire.Map {
			io.Op, io.Length = wire.Read, min(io.Length, cluster.ChunkSize)
		}
		orphans[io.Unit] = io
	}
	return orphans
}
