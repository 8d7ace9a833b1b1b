package owners

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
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

// OwnerName returns the owner's identity, if there is one.
func (o *Ownership) OwnerName() string {
	if o.Owner == nil {
		return ""
	}
	return o.Owner.Identity
}

// identities returns those of the writers and the owner.
func (o *Ownership) identities() (all []string) {
	for _, w := range o.Writers {
		all = append(all, w.Identity)
	}
	if o.Owner != nil {
		all = append(all, o.Owner.Identity)
	}
	return all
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

// lastFreedBy reports whether a process freed the volume, and nobody has owned it since. Any later owner
// would still be the owner, or its end would have raised the fence.
func (o *Ownership) lastFreedBy(w cluster.Writer) bool {
	return o.Owner == nil && o.Freed != nil && o.Freed.Token == w.Token && o.Freed.Horizon == o.Fence.Horizon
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
		t.noteOwningProcess(v, q.Process)
		t.EditClientTable(v.Name, func(r ClientTable) ClientTable { return r.wrote(v.ID, w, q.Tags, t.lost).listOwnersTags(v, q.Tags) })
		t.hashOldTags(v.Name)
	}
	a.Owner = o.OwnerName()
	return a
}

// Leave takes a connection's end. Only the owner's clean disconnect frees the volume.
func (t Change) Leave(q *wire.Leave) error {
	if t.before(6) {
		return t.leave5(q)
	}
	itself := func(w cluster.Writer) bool { return q.Token != 0 && w.Token == q.Token && w.Identity == q.Identity }
	same := func(w cluster.Writer) bool { return itself(w) && w.Incarnation == q.Incarnation }
	t.snapshotReaderLeft(q)
	if q.Incarnation != 0 { // the log does not know which of a socket's tags this process had
		t.noteRunning(q.Name, func(e ClientRecord) bool { return e.kind == socketTag && cluster.Principal(e.Identity) == q.Identity })
	}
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
	fencedOwnerLeft := o.Owner != nil && itself(*o.Owner) && len(o.Writers) == 0 && q.Generation >= o.Owner.Generation
	ownerEnded := len(ended) > 0 && o.ownedBy(ended[0])
	if q.Orderly && (ownerEnded || fencedOwnerLeft) {
		t.decide(v, fact.Fact{Kind: fact.Freed, Other: o.Owner.Identity})
		if o.Owner.Incarnation != 0 {
			o.Freed = &freed{o.Owner.Token, o.Owner.Generation, o.Fence.Horizon}
		}
		o.Owner = nil
	}
	return nil
}
