package placement

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/fact"
)

// Ownership is who may write to a volume.
//
// Two mounts of one file system each trust their own cache. So a volume that is not shared has one owner at a
// time, and a client that opened it before another wrote may not write: its cache is out of date.
//
// Both follow from one rule: whenever a writer in Writers ends, the fence rises above every
// generation issued so far. Only a generation above the fence can become the owner, and so
// only a writer that registered after the last one had ended.
//
// The log does not judge whether a writer is alive. A gateway that guesses
// wrong costs that writer its connection, and never lets two write.
type Ownership struct {
	// Owner is the last writer to have written, or nil if the volume is free or
	// shared. It outlasts a lost connection, which may leave a file system mounted.
	Owner *cluster.Writer `cbor:",omitempty"`
	// Writers are those that have not ended, in order of generation. Unless the
	// volume is shared there is at most one: the owner, or one of its identity
	// that has connected since. Clients of a free volume are not listed until they write.
	Writers []cluster.Writer `cbor:",omitempty"`
	Fence   cluster.Fence
	// Required is the fence's horizon as of the last writer to end with writes
	// that may still land. A unit must have it before it answers a later writer.
	Required cluster.Generation `cbor:",omitempty"`
	// Barred lists, in order, the identities that may not write.
	Barred []string `cbor:",omitempty"`
}

// Release takes a volume from its owner, or from all the writers of a shared one.
type Release struct {
	Name string
	// Owner, if set, is the identity that the operator was shown. Any other is refused.
	Owner string `cbor:",omitempty"`
	NoBar bool   `cbor:",omitempty"`
}

// Readmit lets a barred identity write again.
type Readmit struct{ Name, Identity string }

// Ownership returns who may write to a volume.
func (s *State) Ownership(id cluster.VolumeID) Ownership {
	if v := s.volumes[id]; v != nil {
		return v.Ownership
	}
	return Ownership{}
}

// Connected reports whether a writer's gateway still runs. An attach outlives its gateways.
func (s *State) Connected(w cluster.Writer) bool {
	return w.Attach || s.runs(w) && !s.Node(w.Gateway).Down
}

func (s *State) runs(w cluster.Writer) bool {
	n := s.Node(w.Gateway)
	return n != nil && !n.Removed && n.Joined == w.Joined
}

func (o *Ownership) ownerName() string {
	if o.Owner == nil {
		return ""
	}
	return o.Owner.Identity
}

func (o *Ownership) ownedBy(w cluster.Writer) bool { return o.Owner != nil && o.Owner.Is(w) }

func (o *Ownership) find(w cluster.Writer) int {
	return slices.IndexFunc(o.Writers, func(listed cluster.Writer) bool { return listed.Is(w) })
}

func (t *txn) writable(id cluster.VolumeID) (*volume, error) {
	if v := t.volumes[id]; v != nil && t.volumeNames[v.Name] == v {
		return v, nil
	}
	return nil, fmt.Errorf("volume %d does not exist", id)
}

func (t *txn) register(q *wire.Register) error {
	v, err := t.writable(q.Volume)
	if err != nil {
		return err
	}
	if q.Name != "" && q.Name != v.Name { // its gateway has yet to hear of the change
		return fmt.Errorf("volume %d is no longer called %s", v.ID, q.Name)
	}
	o, w := &v.Ownership, q.Writer
	a := &t.result.Registered
	switch continues := q.Since != 0 && !v.Shared && !o.ownedBy(w) && o.find(w) < 0; {
	case slices.Contains(o.Barred, w.Identity):
		a.Refusal = wire.Barred
	case continues && (q.Since <= o.Fence.Horizon || o.Owner != nil):
		a.Refusal = wire.Outdated
	default:
		t.endWriters(v, true, func(old cluster.Writer) bool {
			return old.Identity == w.Identity && slices.Contains(q.Fence, old.Generation) || v.Shared && !old.Attach && !t.runs(old)
		})
		a.Generation, a.Refusal = t.admitWriter(v, w)
		for _, other := range o.Writers {
			if !other.Is(w) && (!v.Shared || other.Identity == w.Identity) {
				a.Earlier = append(a.Earlier, other)
			}
		}
	}
	a.Fence, a.Owner = o.Required, o.ownerName()
	t.close()
	return nil
}

// admitWriter returns a writer's generation, or why it gets none.
func (t *txn) admitWriter(v *volume, w cluster.Writer) (cluster.Generation, wire.Refusal) {
	o := &v.Ownership
	switch at := o.find(w); {
	case at >= 0:
		return o.Writers[at].Generation, 0
	case o.Owner != nil && (o.Owner.Identity != w.Identity || len(o.Writers) > 0):
		return 0, wire.Owned
	case len(o.Writers) >= writers.MaxShared:
		return 0, wire.Crowded
	case v.Shared && o.Fence.Horizon == 0:
		t.raiseFence(v, false) // so that its units may forget the writers of an earlier release
	}
	t.p.Generation++
	if w.Generation = t.p.Generation; v.Shared || o.Owner != nil {
		o.Writers = append(slices.Clip(o.Writers), w)
	}
	return w.Generation, 0
}

func (t *txn) own(q *wire.Own) error {
	v, err := t.writable(q.Volume)
	if err != nil {
		return err
	}
	o, w := &v.Ownership, q.Writer
	a := &t.result.Owning
	switch at := o.find(w); {
	case slices.Contains(o.Barred, w.Identity):
		a.Refusal = wire.Barred
	case at >= 0 && o.Writers[at].Generation == w.Generation:
		o.Writers = slices.Clone(o.Writers)
		o.Writers[at] = w
	case o.Owner != nil:
		a.Refusal = wire.Owned
	case v.Shared || w.Generation <= o.Fence.Horizon || w.Generation > t.p.Generation:
		a.Refusal = wire.Outdated
	default:
		o.Writers = []cluster.Writer{w}
	}
	if a.Refusal == 0 && !v.Shared {
		if !o.ownedBy(w) {
			t.decideOwner(v, ActionOwn, fact.Fact{Kind: fact.Owned, Other: w.Identity, Value: t.Name(w.Gateway)})
		}
		o.Owner = &w
	}
	a.Owner = o.ownerName()
	return nil
}

func (t *txn) leave(q *wire.Leave) error {
	v, err := t.writable(q.Volume)
	if err != nil {
		return err
	}
	o := &v.Ownership
	ended := t.endWriters(v, !q.Drained, func(w cluster.Writer) bool {
		return w.Generation == q.Generation && cmp.Or(q.Identity, w.Identity) == w.Identity
	})
	if len(ended) > 0 && q.Orderly && o.ownedBy(ended[0]) {
		o.Owner = nil
		t.decideOwner(v, ActionFree, fact.Fact{Kind: fact.Freed, Other: ended[0].Identity})
	}
	t.close()
	return nil
}

// endWriters fences the writers that ends picks, and returns them. It leaves
// an epoch open if servers must hear of that.
func (t *txn) endWriters(v *volume, mayLand bool, ends func(cluster.Writer) bool) (ended []cluster.Writer) {
	var left []cluster.Writer
	for _, w := range v.Ownership.Writers {
		if ends(w) {
			ended = append(ended, w)
		} else {
			left = append(left, w)
		}
	}
	if len(ended) > 0 {
		v.Ownership.Writers = left
		t.raiseFence(v, mayLand)
	}
	return ended
}

// raiseFence shuts out every generation so far but those in Writers. It is one
// record, however many units the volume has.
func (t *txn) raiseFence(v *volume, required bool) {
	o := &v.Ownership
	t.p.Generation++
	o.Fence = cluster.Fence{Horizon: t.p.Generation}
	for _, w := range o.Writers {
		o.Fence.Spared = append(o.Fence.Spared, w.Generation)
	}
	if required {
		o.Required = o.Fence.Horizon
	}
	if required || v.Shared { // a shared unit forgets the writers that its fence refuses
		c := t.epoch()
		c.fences = append(c.fences, v.ID)
	}
}

// fenceAll ends all of a volume's writers. Its owner stays, as after a lost connection.
func (t *txn) fenceAll(v *volume) {
	v.Ownership.Writers = nil
	t.raiseFence(v, true)
}

func (t *txn) decideOwner(v *volume, action Action, f fact.Fact) {
	c := t.epoch()
	c.owners = append(c.owners, v.ID) // for the catalogs of its servers
	f.Name = v.Name
	t.decide(Decision{Action: action, Volumes: []string{v.Name}, Fact: f})
}

func (t *txn) release(c *Release) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	o := &v.Ownership
	t.result.Volume = v.Volume
	var from []string
	for _, w := range o.Writers {
		from = append(from, w.Identity)
	}
	if o.Owner != nil {
		from = append(from, o.Owner.Identity)
	}
	if from = distinct(from); len(from) == 0 {
		return nil
	}
	if owner := o.ownerName(); cmp.Or(c.Owner, owner) != owner {
		return fmt.Errorf("volume %s changed hands after the release was confirmed, so nothing was done: run the command again", v.Name)
	}
	o.Owner = nil
	t.fenceAll(v)
	if !c.NoBar {
		o.Barred = distinct(slices.Concat(o.Barred, from))
	}
	t.decideOwner(v, ActionRelease, fact.Fact{Kind: fact.Released, Names: from, On: !c.NoBar})
	return nil
}

func (t *txn) readmit(c *Readmit) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	o := &v.Ownership
	t.result.Volume = v.Volume
	at := slices.Index(o.Barred, c.Identity)
	if at < 0 {
		return fmt.Errorf("%q is not barred from volume %s: `causeway volume show %[2]s` lists those that are", c.Identity, v.Name)
	}
	o.Barred = slices.Delete(slices.Clone(o.Barred), at, at+1)
	t.decideOwner(v, ActionReadmitWriter, fact.Fact{Kind: fact.Readmitted, Other: c.Identity})
	return nil
}
