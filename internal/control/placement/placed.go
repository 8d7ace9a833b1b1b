package placement

import (
	"cmp"
	"errors"
	"slices"

	"causeway/internal/cluster"
)

// The leader chooses the servers for new copies, and the entry carries its choice. The log only checks that and
// stores it. So a better choice needs no new format, and no manager can replay an entry to other servers.

// ErrPlacedTooEarly refuses a command whose servers were chosen on a state that has changed since.
// The log keeps no answer for it, so the leader chooses again and repeats the command.
var ErrPlacedTooEarly = errors.New("the servers changed while the new units were being placed, so nothing was done: try again")

// Places reports whether a command may need servers for new copies.
func (c *Command) Places() bool {
	return c.CreateVolume != nil || c.ResizeVolume != nil || c.StateSizes != nil || c.Accept != nil
}

// Place returns a command's Placed. That is empty if the log will refuse the command.
func (a *Allocator) Place(c *Command) (placed [][]cluster.NodeID) {
	for _, step := range a.PlaceInSteps(c) {
		placed = append(placed, step()...)
	}
	return placed
}

// PlaceInSteps divides Place into brief steps, each of which returns the next part. The state may change between them.
func (a *Allocator) PlaceInSteps(c *Command) (steps []func() [][]cluster.NodeID) {
	if c.Accept != nil {
		return append(steps, func() [][]cluster.NodeID { return a.placeAccepted(c.Accept) })
	}
	v, size := a.state.growth(c)
	if v == nil {
		return nil
	}
	added, err := a.state.unitsToAdd(v, size)
	if err != nil || added == 0 {
		return nil
	}
	// A volume without stripes is spread as if it had them, since its writer may fill any stretch of it.
	layout, copies, width := v.Layout(), v.CopyCount(), cmp.Or(v.Stripe.Width, DefaultStripe.Width)
	var sizes []int64
	for i, end := len(v.Records), len(v.Records)+added; i < end; i++ {
		sizes = append(sizes, layout.Below(i, size))
		if (i+1)%width == 0 || i+1 == end {
			group := sizes
			steps, sizes = append(steps, func() [][]cluster.NodeID { return a.newUnits(group, copies) }), nil
		}
	}
	return steps
}

// growth returns a volume as grow will find it, and the size that the command asks for. It returns nil if grow will not be reached.
func (s *State) growth(c *Command) (v *volume, size int64) {
	var unitSize int64
	var stripe cluster.Stripe
	switch {
	case c.CreateVolume != nil:
		v, size, unitSize, stripe = &volume{}, c.CreateVolume.Size, c.CreateVolume.UnitSize, c.CreateVolume.Stripe
		var err error
		if v.Copies, err = s.copiesFor(c.CreateVolume); err != nil {
			return nil, 0
		}
	case c.ResizeVolume != nil:
		return s.volumeNames[c.ResizeVolume.Name], c.ResizeVolume.Size
	case c.StateSizes != nil && s.volumeNames[c.StateSizes.Name] != nil:
		v, size, unitSize, stripe = new(*s.volumeNames[c.StateSizes.Name]), c.StateSizes.Size, c.StateSizes.UnitSize, c.StateSizes.Stripe
	default:
		return nil, 0
	}
	if v.setLayout(size, unitSize, stripe) != nil {
		return nil, 0
	}
	return v, size
}

// placeAccepted chooses a second copy for each accepted unit, in the order of their IDs. One that has none gets an empty list.
func (a *Allocator) placeAccepted(c *Accept) (placed [][]cluster.NodeID) {
	accepted := a.state.named[c.Server]
	var ids []cluster.UnitID
	for _, ref := range c.Units {
		ids = append(ids, ref.Unit)
	}
	for _, id := range distinct(ids) {
		u := a.state.Unit(id)
		if u == nil || accepted == nil {
			return nil
		}
		passed := u.passedOver()
		second := a.Partner([]cluster.NodeID{accepted.ID}, u.promised, func(n *Node) bool { return u.QuarantinedOn(n.ID) == nil && !slices.Contains(passed, n.ID) })
		placed = append(placed, slices.DeleteFunc([]cluster.NodeID{second}, func(id cluster.NodeID) bool { return id == 0 }))
	}
	return placed
}

// placer gives out servers while an entry is applied.
type placer interface {
	forNewUnit() []cluster.NodeID
	// forAccepted returns a server for the second copy, once the others have been set aside, or zero.
	forAccepted(u *Unit, accepted *Node) cluster.NodeID
}

func (t *txn) placer() placer {
	if t.before(6) {
		return t.newAllocator5(t.cmd.Hints)
	}
	return &chosen{t.State, t.cmd.Placed}
}

// placerFor returns a placer that has servers for so many new units.
func (t *txn) placerFor(units, copies int) (placer, error) {
	unfit := func(servers []cluster.NodeID) bool { return len(servers) != copies || !t.mayTake(servers) }
	p := t.placer()
	if c, isChosen := p.(*chosen); isChosen && (len(c.left) != units || slices.ContainsFunc(c.left, unfit)) {
		return nil, ErrPlacedTooEarly
	}
	return p, nil
}

// mayTake reports whether some servers may be given new copies, and are in different racks.
func (s *State) mayTake(servers []cluster.NodeID) bool {
	refuses := func(id cluster.NodeID) bool { return s.Node(id) == nil || !s.Node(id).Takes() }
	return !slices.ContainsFunc(servers, refuses) && s.apart(servers)
}

// chosen gives out the leader's choices, in order.
type chosen struct {
	state *State
	left  [][]cluster.NodeID
}

func (c *chosen) forNewUnit() (servers []cluster.NodeID) {
	if len(c.left) > 0 {
		servers, c.left = c.left[0], c.left[1:]
	}
	return servers
}

func (c *chosen) forAccepted(u *Unit, accepted *Node) cluster.NodeID {
	servers := c.forNewUnit()
	if len(servers) != 1 || !c.state.mayTake(servers) || c.state.InRack(servers, accepted.Rack) || u.QuarantinedOn(servers[0]) != nil {
		return 0
	}
	return servers[0]
}
