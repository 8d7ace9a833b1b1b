package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A follower that cannot store a write is no longer equal to the primary, and the unit is on one copy
// until a resync. So the primary refuses a write for which a follower has no space. Every reply says how
// full the follower's disk is, but another program may have filled it since. So if there has been no
// reply lately, the primary asks before any but a small write.

// unaskedBytes is how much may be on its way to a follower that has not replied lately. Its ballast has that much space.
const unaskedBytes = 256 << 10

// demand is what a request asks of the disks.
type demand uint8

const (
	// storing data needs a disk that is not full. An overwrite needs less, since a file system on a full volume must be able to delete files.
	storing demand = iota
	// trimming takes space where it hides a snapshot's or a parent's blocks. It may use most of a full disk's margin,
	// and so may the data at its edges. A trim that frees as much as it takes always goes on.
	trimming
	// fillingZeros takes space in the same way, and leaves the margin to the trims.
	fillingZeros
)

// checkSpace says whether every required copy has space for a request, or that they must be asked.
func (p *primary) checkSpace(q *Request, d demand) (code wire.Code, ask bool) {
	usesMargin := d == trimming || q.IO.Trims
	roomy := func(full, trimsFit bool) bool { return !full || usesMargin && trimsFit }
	usage := p.Store.Usage()
	if !roomy(usage.Full, usage.TrimsFit) && !p.local.fitsFullDisk(q, d, usage.Spent) {
		return wire.NoSpace, false
	}
	for _, f := range p.followers {
		if !f.required || !f.hasCopy() {
			continue
		}
		space := f.peer.Space()
		switch known := space.Recent || q.askedForSpace; {
		case roomy(space.Full, space.TrimsFit) && (known || int64(f.backlog)+p.local.mayTake(q, d) <= unaskedBytes):
		case p.local.fitsFullDisk(q, d, space.Spent):
		case known:
			return wire.NoSpace, false
		default:
			ask = true
		}
	}
	return wire.OK, ask
}

// fitsFullDisk reports whether a request needs no new space.
func (l *local) fitsFullDisk(q *Request, d demand, spent bool) bool {
	if d == trimming {
		return l.mayTake(q, d) <= 0
	}
	return d == storing && !spent && l.overwrites(q.hold.from, q.hold.to)
}

// overwrites reports whether every block of a range within one chunk is sure to have its space, in the layer that a write would go to.
// None of an Incomplete unit is: a lost block has no space, and what a store saved in format 4 does not say which are lost.
func (l *local) overwrites(from, to int64) bool {
	backed := l.Store.Backed(l.rec.ID, l.layerFor(from).At(from)/cluster.ChunkSize)
	return !l.rec.Incomplete && blocksOf(from, to).Without(backed).Empty()
}

// mayTake returns about the most space that a request takes, less what it frees.
func (l *local) mayTake(q *Request, d demand) (bytes int64) {
	from, to := q.hold.from, q.hold.to
	if d != trimming {
		return to - from
	}
	op := store.Op{Kind: store.Zero, Unit: l.rec.ID, Offset: from, Length: to - from}
	l.placeInLayer(&op)
	if l.rec.Incomplete { // there a trim makes each chunk present
		for at := op.Offset; at < op.Offset+op.Length; at += cluster.ChunkSize {
			if l.absent(at) {
				bytes += cluster.BlockSize
			}
		}
	}
	return bytes + l.Store.Growth(op)
}

// askForSpace has a write keep its range, and wait among the reads for a confirmation.
// The replies say how full the followers are. It counts as unread, so the confirmation does
// not answer it: popRead sends it through admit again.
func (c *clients) askForSpace(q *Request) {
	q.askedForSpace, q.unread, q.number = true, true, c.primary.confirmRead()
	c.reads.Push(q)
	c.wantTick()
}
