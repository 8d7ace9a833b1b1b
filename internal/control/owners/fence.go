package owners

import (
	"slices"

	"causeway/internal/cluster"
)

// EndWriters fences the writers that ends picks, and returns them. It leaves
// an epoch open if servers must hear of that.
func (t Change) EndWriters(v Volume, mayLand bool, ends func(cluster.Writer) bool) (ended []cluster.Writer) {
	o := &v.Ownership
	for _, w := range o.Writers {
		if ends(w) {
			ended = append(ended, w)
		}
	}
	if len(ended) == 0 { // as for most registrations, which must not each copy thousands of writers
		return nil
	}
	if o.Writers = slices.DeleteFunc(slices.Clone(o.Writers), ends); len(o.Writers) == 0 {
		o.Writers = nil
	}
	t.noteChange(v)
	t.RaiseFence(v, mayLand)
	return ended
}

func (t Change) noteChange(v Volume) {
	if !t.before(4) {
		v.Ownership.Changed = t.entry.Wall
	}
}

// RaiseFence shuts out every generation so far but those in Writers. It is one
// record, however many units the volume has.
func (t Change) RaiseFence(v Volume, required bool) {
	o := &v.Ownership
	o.Fence = cluster.Fence{Horizon: t.nextGeneration()}
	for _, w := range o.Writers {
		o.Fence.Spared = append(o.Fence.Spared, w.Generation)
	}
	if required {
		o.Required = o.Fence.Horizon
	}
	if required || v.Shared { // a shared unit forgets the writers that its fence refuses
		t.log.Announce(v.ID, NewFence)
	}
}

// FenceAll ends all of a volume's writers. Its owner stays, as after a lost connection.
func (t Change) FenceAll(v Volume) {
	v.Ownership.Writers = nil
	t.RaiseFence(v, true)
	if !t.before(4) {
		v.Ownership.Ended = v.Ownership.Fence.Horizon
	}
}
