package policy

import (
	"maps"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// budget counts what the moves that run, and those being planned, take of the
// caps and of their targets' space.
type budget struct {
	*Planner
	settings           cluster.Settings
	running            int
	sending, receiving map[cluster.Machine]int
	rackOut, rackIn    map[string]int
	reserved           map[cluster.NodeID]int64
}

func (b *Planner) newBudget() *budget {
	return &budget{
		Planner: b, settings: b.state.Settings(),
		sending: map[cluster.Machine]int{}, receiving: map[cluster.Machine]int{},
		rackOut: map[string]int{}, rackIn: map[string]int{},
		reserved: map[cluster.NodeID]int64{},
	}
}

// spend counts a move.
func (b *budget) spend(u *placement.Unit, target cluster.NodeID) {
	b.takeSlots(u, target)
	b.reserved[target] += b.toCopy(u, target)
}

func (b *budget) takeSlots(u *placement.Unit, target cluster.NodeID) {
	from, to := b.state.Node(u.Primary).Machine(), b.state.Node(target).Machine()
	b.running++
	b.sending[from]++
	b.receiving[to]++
	b.rackOut[from.Rack]++
	b.rackIn[to.Rack]++
}

// sendSlot and receiveSlot report whether the caps allow one more move.
func (b *budget) sendSlot(u *placement.Unit) bool {
	from := b.state.Node(u.Primary).Machine()
	return b.running < b.settings.MovesCluster && b.sending[from] < b.settings.MovesServer &&
		b.rackOut[from.Rack] < b.settings.MovesRack
}

func (b *budget) receiveSlot(n *placement.Node) bool {
	return b.receiving[n.Machine()] < b.settings.MovesServer && b.rackIn[n.Rack] < b.settings.MovesRack
}

// spare returns how many bytes a server has below FullPercent, and before it
// refuses moves, by its last report; and false if it has never said.
func (b *budget) spare(id cluster.NodeID) (int64, bool) {
	r, _ := b.matrix.Latest(id)
	if r == nil || r.Status.Capacity <= 0 {
		return 0, false
	}
	return r.Status.Spare(b.settings.FullPercent), true
}

// OverFull reports whether a server has said that it has no space to spare.
func (b *Planner) OverFull(id cluster.NodeID) bool {
	spare, known := (&budget{Planner: b, settings: b.state.Settings()}).spare(id)
	return known && spare <= 0
}

// fit reports whether a server is known to be well enough for new copies.
func (b *budget) fit(n *placement.Node) bool {
	return n.Takes() && !n.Held && b.matrix.Fresh(n.ID) && !b.hung(n.ID)
}

// reaches reports whether a server is fit, and the unit's primary could send it the unit.
func (b *budget) reaches(u *placement.Unit, n *placement.Node) bool {
	return u.QuarantinedOn(n.ID) == nil && b.inReach(u, n)
}

// inReach is reaches, but for a quarantined copy on the server, and that a move there would replace.
func (b *budget) inReach(u *placement.Unit, n *placement.Node) bool {
	return b.fit(n) && !b.matrix.NoRoute(u.Primary, n.ID) && !b.setbacks[copyID{u.ID, n.ID}].stalled
}

// receives reports whether reaches holds, and the server has space for
// the unit on top of all that it is being sent.
func (b *budget) receives(u *placement.Unit, n *placement.Node) bool {
	spare, known := b.spare(n.ID)
	return known && b.reaches(u, n) && spare > b.reserved[n.ID]+b.toCopy(u, n.ID)
}

// offered reports whether a server may be a new move's target. It is like receives, but a server that the unit
// has lately filled gets no second try, though dropping that partial copy has made space again.
func (b *budget) offered(u *placement.Unit, n *placement.Node) bool {
	_, tried := b.setbacks[copyID{u.ID, n.ID}]
	return !tried && b.receives(u, n)
}

// setback is a move's target that stalled or filled up. It is forgotten at
// until, or when the server restarts, which is how most disks are repaired.
type setback struct {
	stalled bool
	until   time.Duration
	joined  cluster.Epoch
}

// setBack remembers that a unit's move got nowhere, for long enough that two other targets get their turns.
func (b *budget) setBack(u *placement.Unit, stalled bool) {
	b.setbacks[copyID{u.ID, u.Target}] = setback{stalled, b.now + 3*max(b.settings.Cooldown, b.patience()), b.state.Node(u.Target).Joined}
}

func (b *Planner) forgetSetbacks() {
	maps.DeleteFunc(b.setbacks, func(id copyID, s setback) bool { return b.now >= s.until || b.state.Node(id.on).Joined != s.joined })
}
