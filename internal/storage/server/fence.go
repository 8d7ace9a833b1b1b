package server

import (
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A fence reaches a unit in two ways.
//
// The log sends it to every server, which from then on refuses the writers that
// it shuts out. That is quick, but a server may be cut off from the log.
//
// Safety rests on the second way. Each request of a later writer names the
// fence, and is answered only once the fence is in the writer table of every
// required copy. It takes its place in the unit's order like a write, so a fenced
// writer's write is either before it, where the later writer sees it, or refused,
// whichever copy is primary by then. Units that nobody touches cost nothing.

// fencing is how far a primary's fence has come.
type fencing struct {
	// horizonAt is the op that last raised the writer table's horizon.
	horizonAt opNumber
	// fenced is the horizon that every required copy has on disk.
	fenced cluster.Generation
}

func (s *Server) learnFences(d *cluster.Delta) {
	for id, fence := range d.Fences {
		if fence.Horizon > s.fence(id).Horizon {
			s.fences.Store(id, &fence)
		}
	}
	for _, id := range d.DeletedVolumes {
		s.fences.Delete(id)
	}
}

var noFence cluster.Fence

// fence returns the newest fence of a volume that the log has sent.
func (s *Server) fence(id cluster.VolumeID) *cluster.Fence {
	if fence, ok := s.fences.Load(id); ok {
		return fence.(*cluster.Fence)
	}
	return &noFence
}

// behindFence reports whether an admitted request may go on now. If not, it has been refused or parked.
func (u *unit) behindFence(r *request) bool {
	if r.io.Fence > u.writers.Horizon {
		fence := u.s.fence(u.id.Volume())
		if fence.Horizon < r.io.Fence && !u.rec.Shared { // it spares nobody, so its horizon says it all
			fence = &cluster.Fence{Horizon: r.io.Fence}
		}
		if fence.Horizon < r.io.Fence || u.orderFence(fence) != wire.OK {
			r.answer(wire.Busy, nil, buf.Buf{})
			return false
		}
	}
	if r.io.Fence > u.fenced && !r.io.Op.Writes() { // a write is acknowledged after the fence anyway
		u.parked = append(u.parked, r)
		u.watch()
		return false
	}
	return true
}

// roomForWriter makes sure that the writer table can take a write's generation without forgetting a live one.
func (u *unit) roomForWriter(g cluster.Generation) bool {
	if fence := u.s.fence(u.id.Volume()); u.writers.Crowds(g) && fence.Horizon > u.writers.Horizon {
		_ = u.orderFence(fence) // if that fails, there is still no room
	}
	return !u.writers.Crowds(g)
}

func (u *unit) orderFence(fence *cluster.Fence) wire.Code {
	head := cluster.Head{Epoch: u.rec.Epoch, Seq: u.head.Seq + 1}
	if code := u.submit(store.Op{Kind: store.SetState, Head: head, Writers: new(u.writers.Behind(fence))}, nil); code != wire.OK {
		return code
	}
	u.writers = u.writers.Behind(fence)
	u.lastOrdered, u.horizonAt = u.submitted, u.submitted
	for _, f := range u.followers {
		if f.required && f.state == streaming { // a learner gets the table with its seal
			f.send(wire.Apply{Op: wire.ApplyFence, Head: head, Detail: wire.Marshal(fence)}, buf.Buf{}, nil)
		}
	}
	return wire.OK
}
