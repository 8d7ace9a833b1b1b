package replica

import (
	"time"

	"causeway/internal/cluster"
)

// From its seal on, clients wait for a learner, and first for all the writes that it has been sent and has not stored.
// A unit on one copy accepts that. One that still has two current copies does not, or a server that was dropped for its narrow
// link would stall the unit for seconds at each return. So there a stale copy that has been filled trails until it keeps up.
// So does one whose server stutters. It gets every write meanwhile, and so is at hand if the unit needs it: see reserve.go.

// trailing is the state of a learner that has been filled, and not yet sealed.
type trailing struct {
	trails bool
	// At markedAt, the last change that it had been sent was marked.
	marked   uint64
	markedAt time.Time
}

// third reports whether a server has a stale copy beside two current ones.
func (r *Record) third(id cluster.NodeID) bool { return !r.Alone() && r.stale(id) }

// mustKeepUp and heldOff report whether the learner's seal waits for the one reason, or the other.
func (l *Learner) mustKeepUp() bool { return l.p.rec.third(l.f.id) && l.f.unacked.Len() > 0 }
func (l *Learner) heldOff() bool    { return l.p.rec.third(l.f.id) && !l.f.peer.Steady() }

// sealIfKeepingUp runs at each step while the learner trails.
func (l *Learner) sealIfKeepingUp() {
	p, f := l.p, l.f
	pastMark := !l.mustKeepUp() || f.unacked.Peek().index > l.marked
	switch {
	case l.heldOff():
	case !l.mustKeepUp() || pastMark && p.now.Sub(l.markedAt) <= p.Host.LagPatience():
		l.trails = false
		l.seal()
	case pastMark:
		l.marked, l.markedAt = f.sent, p.now
	}
	p.wantTick()
}

// fellBehind reports whether writers have outrun a learner that trails. Its job has ended, so it must begin again.
func (l *Learner) fellBehind() bool { return l.trails && !l.need.IsEmpty() }
