package policy

import (
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// budget counts what the moves that run, and those being planned, take of the
// caps and of their targets' space.
type budget struct {
	*Brain
	settings           cluster.Settings
	running            int
	sending, receiving map[cluster.NodeID]int
	rackOut, rackIn    map[string]int
	reserved           map[cluster.NodeID]int64
}

func (b *Brain) newBudget() *budget {
	return &budget{
		Brain: b, settings: b.state.Settings(),
		sending: map[cluster.NodeID]int{}, receiving: map[cluster.NodeID]int{},
		rackOut: map[string]int{}, rackIn: map[string]int{},
		reserved: map[cluster.NodeID]int64{},
	}
}

// spend counts a move.
func (b *budget) spend(u *placement.Unit, target cluster.NodeID) {
	b.running++
	b.sending[u.Primary]++
	b.receiving[target]++
	b.rackOut[b.state.Node(u.Primary).Rack]++
	b.rackIn[b.state.Node(target).Rack]++
	b.reserved[target] += b.toCopy(u)
}

// toCopy estimates what a unit's move has yet to copy. Units are thin, and
// only a sender that has begun knows how much one holds; until then it is
// taken to be as full as its primary's average. If that is too low, the move
// pauses when its target fills.
func (b *budget) toCopy(u *placement.Unit) int64 {
	r, _ := b.matrix.Latest(u.Primary)
	if r == nil {
		return u.Size
	}
	for _, c := range r.Status.Copies {
		if c.Move && c.Unit == u.ID {
			return c.Left
		}
	}
	return int64(float64(u.Size) * min(1, float64(r.Status.Used)/float64(b.state.Load(u.Primary).Bytes)))
}

// sends reports whether the unit's primary is there to copy it.
func (b *budget) sends(u *placement.Unit) bool {
	return !u.Lost && !b.state.Node(u.Primary).Down && b.matrix.Fresh(u.Primary)
}

// sendSlot and receiveSlot report whether the caps allow one more move.
func (b *budget) sendSlot(u *placement.Unit) bool {
	return b.running < b.settings.MovesCluster && b.sending[u.Primary] < b.settings.MovesServer &&
		b.rackOut[b.state.Node(u.Primary).Rack] < b.settings.MovesRack
}

func (b *budget) receiveSlot(n *placement.Node) bool {
	return b.receiving[n.ID] < b.settings.MovesServer && b.rackIn[n.Rack] < b.settings.MovesRack
}

// spare returns how many bytes a server has below FullPercent, by its last
// report, and false if it has never said.
func (b *budget) spare(id cluster.NodeID) (int64, bool) {
	r, _ := b.matrix.Latest(id)
	if r == nil || r.Status.Capacity <= 0 {
		return 0, false
	}
	if r.Status.Full {
		return 0, true
	}
	return r.Status.Capacity/100*int64(b.settings.FullPercent) - r.Status.Used, true
}

// receives reports whether a server is known to be well, in reach of the
// unit's primary, and to have room for the unit beside all that it is being sent.
func (b *budget) receives(u *placement.Unit, n *placement.Node) bool {
	spare, known := b.spare(n.ID)
	return n.Takes() && u.AsideOn(n.ID) == nil && !n.Held && b.matrix.Fresh(n.ID) && !b.matrix.NoRoute(u.Primary, n.ID) &&
		known && spare > b.reserved[n.ID]+b.toCopy(u)
}
