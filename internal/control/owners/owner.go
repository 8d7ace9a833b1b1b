package owners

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
// Both follow from one rule: whenever the owner's connection ends, the fence rises above every generation issued
// so far. Only a generation above the fence can become the owner, and so only a client that registered after the
// last one had ended. Until it writes it is not listed here, so its coming and going changes nothing for others.
// That covers a client for as long as it keeps its token. The client table covers one that reconnects without it.
//
// A unit knows a write by its generation and number, and acknowledges a pair that it has seen without storing it. So a
// generation is given to one incarnation only, however many hold its token.
//
// The log does not judge whether a writer is alive. A gateway that guesses wrong
// costs that writer a new generation, and never lets two write.
type Ownership struct {
	// Owner is the last writer to have written, or nil if the volume is free or
	// shared. It outlasts a lost connection, which may leave a file system mounted.
	Owner *cluster.Writer `cbor:",omitempty"`
	// Writers are those that have not ended, in order of generation. Unless the
	// volume is shared there is at most one: the owner. (Before format 4 it could
	// be one of the owner's identity that had yet to write.)
	Writers []cluster.Writer `cbor:",omitempty"`
	Fence   cluster.Fence
	// Required is the fence's horizon as of the last writer to end with writes
	// that may still land. A unit must have it before it answers a later writer.
	Required cluster.Generation `cbor:",omitempty"`
	// Offered is the last generation that was given to a client of an attach's socket.
	Offered cluster.Generation `cbor:",omitempty"`
	// Ended is the fence's horizon as of the last release, deletion or the like. No plain connection from before it carries on.
	Ended cluster.Generation `cbor:",omitempty"`
	// Changed is the time of day, in Unix nanoseconds, at which the owner's connection last began to write or ended.
	Changed int64 `cbor:",omitempty"`
	// Barred lists, in order, the identities that may not write. A certificate's name covers its tags.
	Barred []string `cbor:",omitempty"`
	// Released lists the last owners that the volume was taken from. Their fences may have yet to reach its servers.
	Released []string `cbor:",omitempty"`
	// Freed is the last process behind an attach to have freed the volume. It keeps its token past its clean disconnect.
	Freed *freed `cbor:",omitempty"`
}

// freed is an owner that disconnected cleanly, and the fence's horizon just after that.
type freed struct {
	Token               cluster.Nonce
	Generation, Horizon cluster.Generation
}

// Release takes a volume from its owner, or from all the writers of a shared one.
type Release struct {
	Name string
	// Owner, if set, is the identity that the operator was shown. Any other is refused.
	Owner string `cbor:",omitempty"`
	NoBar bool   `cbor:",omitempty"`
	// With Checked, Shown has all the identities that the operator was shown. Any other writer is refused.
	Checked bool     `cbor:",omitempty"`
	Shown   []string `cbor:",omitempty"`
	// From level 7, Connected has the principals that the gateways saw connected just before, in order.
	// Unless AllAnswered there may be more.
	Connected   []string `cbor:",omitempty"`
	AllAnswered bool     `cbor:",omitempty"`
	// From level 8, InUse means that the volume was in use when the operator was shown it. See forgetting.go.
	InUse bool `cbor:",omitempty"`
	// From level 8, LastClient, unless zero, is State.LastClient as the operator was shown it.
	LastClient cluster.Generation `cbor:",omitempty"`
}

// Readmit lets an identity that is barred or outdated write again.
type Readmit struct{ Name, Identity string }

// Writers returns a shared volume's writers, or the owner's connection. If that was lost,
// it returns those of its identity that may take its place.
func (s View) Writers(id cluster.VolumeID) []cluster.Writer {
	v, found := s.cluster.VolumeByID(id)
	if !found {
		return nil
	}
	o := &v.Ownership
	if o.Owner == nil || len(o.Writers) > 0 {
		return o.Writers
	}
	return slices.DeleteFunc(s.ListedClients(id).Open, func(w cluster.Writer) bool { return !o.Owner.MayReturnAs(w) })
}

func (o *Ownership) OwnerName() string {
	if o.Owner == nil {
		return ""
	}
	return o.Owner.Identity
}

func (o *Ownership) ownedBy(w cluster.Writer) bool { return o.Owner != nil && o.Owner.Is(w) }

func (o *Ownership) bars(identity string) bool {
	return slices.Contains(o.Barred, cluster.Principal(identity))
}

// mayBar reports whether a writer may be a barred client at a new address.
func (o *Ownership) mayBar(w cluster.Writer) bool {
	return slices.ContainsFunc(o.Barred, w.MayHaveMovedFrom)
}

// admits reports whether the owner, if there is one, has lost its connection and may be this writer.
func (o *Ownership) admits(w cluster.Writer) bool {
	return o.Owner == nil || o.Owner.MayReturnAs(w) && len(o.Writers) == 0
}

func (o *Ownership) find(w cluster.Writer) int {
	return slices.IndexFunc(o.Writers, func(listed cluster.Writer) bool { return listed.Same(w) })
}

func (s View) writable(id cluster.VolumeID) (Volume, error) {
	v, found := s.cluster.VolumeByID(id)
	if !found || v.InTrash {
		return v, fmt.Errorf("volume %d does not exist", id)
	}
	return v, nil
}

// Register gives a connection a generation, or says why it may not write.
func (t Change) Register(q *wire.Register) (a wire.Registered, err error) {
	if t.before(6) {
		return t.register5(q)
	}
	v, err := t.writable(q.Volume)
	if err != nil {
		return a, err
	}
	if q.Name != "" && q.Name != v.Name { // its gateway has yet to hear of the change
		return a, fmt.Errorf("volume %d is no longer called %s", v.ID, q.Name)
	}
	if q.Shared != v.Shared {
		return a, fmt.Errorf("volume %s is no longer of the kind that was opened", v.Name)
	}
	o, w := &v.Ownership, q.Writer
	switch {
	case q.Lists != 0 && t.before(7):
	case q.Lists != 0:
		a.Refusal, a.Listed = t.list(v, q), true
	case o.bars(w.Identity):
		a.Refusal = wire.Barred
	case o.mayBar(w):
		a.Refusal = wire.Untagged
	case t.cluster.ShutsOut(v.Volume, w):
		a.Refusal = wire.ShutOut
	case q.Rival != 0 && o.Owner != nil && o.Owner.Token == q.Rival: // even if it was fenced on suspicion: its attach knows better
		a.Refusal = wire.Owned
	case v.outdated(q):
		a.Refusal, a.MayReturn = wire.Outdated, q.Plain && t.mayReturn(v, *q)
	case q.Since != 0 && t.sessionEnded(v, w):
		a.Refusal = wire.Replaced
	default:
		t.EndWriters(v, true, func(old cluster.Writer) bool {
			silent := slices.Contains(q.Fence, old.Generation) && t.clientOf(v, q).has(old)
			return silent || v.Shared && !old.Attach && !t.cluster.Runs(old)
		})
		switch {
		case v.Shared:
			a = t.admitSharedWriter(v, q)
		case q.Plain || q.Boot != 0:
			a = t.admitClient(v, q)
		default:
			a.Generation, a.Refusal = t.admitWriter(v, q)
		}
		a.Earlier = slices.Concat(a.Earlier, t.toSettle(v, q), t.earlierSessions(v, q))
	}
	a.Fence, a.Owner = o.Required, o.OwnerName()
	if !q.Plain && o.Owner != nil && o.Owner.Identity == w.Identity {
		a.OwnerToken = o.Owner.Token
	}
	return a, nil
}

// outdated reports whether another may have written since a writer had the generation that it goes on from.
// Being listed is no excuse: a late copy of its first registration may have done that.
func (v Volume) outdated(q *wire.Register) bool {
	o := &v.Ownership
	switch {
	case q.Plain && q.Since != 0 && q.Since <= o.Ended:
		return true
	case q.Since == 0 || v.Shared:
		return false
	case o.ownedBy(q.Writer): // it is outdated if another incarnation has written
		return q.Since < o.Owner.Generation
	case o.lastFreedBy(q.Writer):
		return q.Since < o.Freed.Generation
	}
	return q.Since <= o.Fence.Horizon || !o.admits(q.Writer)
}

// lastFreedBy reports whether a process freed the volume, and nobody has owned it since. Any later owner
// would still be the owner, or its end would have raised the fence.
func (o *Ownership) lastFreedBy(w cluster.Writer) bool {
	return o.Owner == nil && o.Freed != nil && o.Freed.Token == w.Token && o.Freed.Horizon == o.Fence.Horizon
}

// mayReturn reports whether a writer's client would be let in if it connected again. It only foretells: the return is vetted too.
//
// Unless the volume is shared, the writer must still be the owner. Another may have written otherwise, and
// the log would not know its return if the volume was released with no bar, or if that other has its tag.
func (t Change) mayReturn(v Volume, q wire.Register) bool {
	owns := v.Ownership.ownedBy(q.Writer)
	q.Writer.Token++ // a new connection has another
	return (v.Shared || owns && v.Ownership.admits(q.Writer)) && t.vet(t.clients.ClientTables[v.Name], v, &q).Refusal == 0
}

// admitWriter returns a writer's generation, or why it gets none.
func (t Change) admitWriter(v Volume, q *wire.Register) (cluster.Generation, wire.Refusal) {
	o, w := &v.Ownership, q.Writer
	switch at := o.find(w); {
	case at >= 0:
		return o.Writers[at].Generation, 0
	case !o.admits(w) && w.Untagged && o.Owner.Identity == w.Identity:
		return 0, wire.Untagged
	case !o.admits(w):
		return 0, wire.Owned
	case len(o.Writers) >= writers.MaxShared:
		return 0, wire.Crowded
	case v.Shared && o.Fence.Horizon == 0:
		t.RaiseFence(v, false) // so that its units may forget the writers of an earlier release
	}
	w.Generation = t.nextGeneration()
	if !q.Plain && !v.Shared {
		o.Offered = w.Generation
	}
	if v.Shared || q.Since != 0 && o.ownedBy(w) {
		o.Writers = append(slices.Clip(o.Writers), w)
	}
	return w.Generation, 0
}

// Own takes a writer's claim, which it makes before its first write.
func (t Change) Own(q wire.Own) (a wire.Owning) {
	if t.before(6) {
		return t.own5(q)
	}
	v, err := t.writable(q.Volume)
	if err != nil {
		return wire.Owning{Gone: true}
	}
	o, w := &v.Ownership, q.Writer
	switch at := o.find(w); {
	case o.bars(w.Identity):
		a.Refusal = wire.Barred
	case o.mayBar(w):
		a.Refusal = wire.Untagged
	case t.cluster.ShutsOut(v.Volume, w):
		a.Refusal = wire.ShutOut
	case at >= 0 && o.Writers[at] == w: // as for most shared writers, which must not each copy thousands of writers
	case at >= 0 && o.Writers[at].Generation == w.Generation:
		o.Writers = slices.Clone(o.Writers)
		o.Writers[at] = w
	case !o.admits(w):
		a.Refusal = wire.Owned
	case v.Shared || w.Generation <= o.Fence.Horizon || w.Generation > *t.generation:
		a.Refusal = wire.Outdated
	case t.sessionEnded(v, w):
		a.Refusal = wire.Replaced
	case q.Unproven && t.contested(v, w):
		a.Refusal = wire.Contested
	default:
		o.Writers = []cluster.Writer{w}
	}
	if a.Refusal == 0 && v.Shared && q.Began != 0 {
		a.Refusal = t.beginSharing(v, w, q.Began)
		a.Fence = o.Required
	}
	if a.Refusal == 0 && !v.Shared {
		if !o.ownedBy(w) || o.Owner.Generation != w.Generation {
			t.noteChange(v)
			if !t.before(8) { // the gateways must hear that another generation is about to write, even if it is the same client's
				t.log.Announce(v.ID, NewOwner)
			}
		}
		if !o.ownedBy(w) {
			t.decide(v, fact.Fact{Kind: fact.Owned, Other: w.Identity, Value: t.cluster.Name(w.Gateway)})
		}
		o.Owner = &w
		t.noteWriter(v, w)
		t.EditClientTable(v.Name, func(r ClientTable) ClientTable { return r.wrote(v.ID, w, q.Tags, t.lost).listOwnersTags(v, q.Tags) })
		t.hashOldTags(v.Name)
	}
	a.Owner = o.OwnerName()
	return a
}

func (t Change) Leave(q *wire.Leave) error {
	if t.before(6) {
		return t.leave5(q)
	}
	itself := func(w cluster.Writer) bool { return q.Token != 0 && w.Token == q.Token && w.Identity == q.Identity }
	same := func(w cluster.Writer) bool { return itself(w) && w.Incarnation == q.Incarnation }
	t.snapshotReaderLeft(q)
	left := ClientTable.left
	if t.before(7) {
		left = ClientTable.left6
	}
	t.EditClientTable(q.Name, func(r ClientTable) ClientTable { return left(r, q, same) })
	v, err := t.writable(q.Volume)
	if err != nil {
		return err
	}
	t.hashOldSharedWriters(v)
	t.arrivalLeft(v, q)
	o := &v.Ownership
	final := q.Orderly || v.Shared // it ends a generation whose answer never arrived, too
	ended := t.EndWriters(v, !q.Drained, func(w cluster.Writer) bool {
		return w.Generation == q.Generation && cmp.Or(q.Identity, w.Identity) == w.Identity || final && same(w)
	})
	// An owner that was fenced on suspicion still frees the volume with its clean disconnect, unless another incarnation has gone on.
	followed := o.Owner != nil && (len(o.Writers) > 0 || q.Generation < o.Owner.Generation)
	if q.Orderly && o.Owner != nil && (len(ended) > 0 && o.ownedBy(ended[0]) || itself(*o.Owner) && !followed) {
		t.decide(v, fact.Fact{Kind: fact.Freed, Other: o.Owner.Identity})
		if o.Owner.Incarnation != 0 {
			o.Freed = &freed{o.Owner.Token, o.Owner.Generation, o.Fence.Horizon}
		}
		o.Owner = nil
	}
	return nil
}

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

func (t Change) Release(v Volume, c *Release) error {
	if t.before(6) {
		return t.release5(v, c)
	}
	o := &v.Ownership
	from := t.absentSharedWriters(v)
	for _, w := range o.Writers {
		from = append(from, w.Identity)
	}
	if o.Owner != nil {
		from = append(from, o.Owner.Identity)
	}
	from = distinct(from)
	if owner := o.OwnerName(); len(from) > 0 && cmp.Or(c.Owner, owner) != owner {
		return fmt.Errorf("volume %s changed hands after the release was confirmed, so nothing was done: run the command again", v.Name)
	}
	if err := c.checkShown(v); err != nil {
		return err
	}
	t.noteReleased(o)
	if c.NoBar {
		t.forgetClients(v, c, from)
	} else {
		t.releaseUnlisted(v)
	}
	if len(from) == 0 {
		return nil
	}
	o.Owner = nil
	t.FenceAll(v)
	if v.Shared {
		t.log.Announce(v.ID, WritersEnded)
	}
	if !c.NoBar {
		barred := slices.Clone(o.Barred)
		for _, identity := range from {
			barred = append(barred, cluster.Principal(identity))
		}
		o.Barred = distinct(barred)
	}
	t.decide(v, fact.Fact{Kind: fact.Released, Names: from, On: !c.NoBar})
	return nil
}

func (t Change) Readmit(v Volume, c *Readmit) error {
	if t.before(6) {
		return t.readmit5(v, c)
	}
	o := &v.Ownership
	unknown := t.UnlistedOn(v.Name)
	if cluster.IsAddress(c.Identity) { // the operator speaks for the client that has it now, but any that a restore has forgotten may move there
		if t.unlistedFor(v).mayBeOutdated(c.Identity) {
			return fmt.Errorf("since the managers were restored, an outdated client of volume %s could return at any address, so %s cannot be readmitted: "+
				"give that client a tag and readmit /TAG, or run `causeway volume release %[1]s --no-bar` once all clients have unmounted", v.Name, c.Identity)
		}
		unknown = nil
	}
	outdated := func(e ClientRecord) bool { return e.Identity == c.Identity && v.Outdates(e) }
	listed := o.bars(c.Identity) || slices.ContainsFunc(t.clients.ClientTables[v.Name], outdated) || t.tagIsOutdated(t.clients.ClientTables[v.Name], v, c.Identity, 0)
	hashed := t.unhash(v.Name, c.Identity)
	reader := t.readmitSnapshotReader(c)
	if !listed && !hashed && !unknown.mayBeOutdated(c.Identity) {
		if reader { // its cache of the volume itself, if it has one, stays listed
			return nil
		}
		return fmt.Errorf("%q is not barred from volume %s: `causeway volume show %[2]s` lists those that are", c.Identity, v.Name)
	}
	t.hashEarlierRuns(v, c.Identity)
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		// A guest that is not outdated stays. It may be saved, and the next write must outdate it.
		return r.Forget(func(e ClientRecord) bool { return outdated(e) || e.Identity == c.Identity && t.lost(e) && !e.Guest })
	})
	t.readmitTag(v, c.Identity)
	unknown.clear(c.Identity)
	o.Barred = slices.DeleteFunc(slices.Clone(o.Barred), func(barred string) bool { return barred == cluster.Principal(c.Identity) })
	t.decide(v, fact.Fact{Kind: fact.Readmitted, Other: c.Identity})
	return nil
}

// OutdatedConnections returns an identity's outdated connections to a volume whose ends the log has not heard of.
func (s View) OutdatedConnections(id cluster.VolumeID, identity string) (open []cluster.Writer) {
	v, _ := s.cluster.VolumeByID(id)
	for _, e := range s.clients.ClientTables[v.Name] {
		if e.Identity == identity && v.Outdates(e) && !s.lost(e) {
			open = append(open, e.Writer)
		}
	}
	return open
}
