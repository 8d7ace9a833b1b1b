package gateway

import (
	"cmp"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why an informed client needs no round for a read, and no ask for a write.
//
// An ask fetches a receipt that covers every write which any client has seen. A client is informed about a unit if it has such
// a receipt already. That rests on the volume's tenure, in which one generation may write:
//
//   - Earlier tenures. One request has made both rounds in this one, and was answered by the primary once their writers were shut
//     out. Its receipt covers all their writes, and the gateway shows that or a higher one with each request.
//   - This tenure. Only the owner has every receipt, so no other client is informed. Nor is a reader of a volume with no owner,
//     since its gateway may miss the next. The owner's reads name its generation,
//     unless they overlap a write that has not succeeded, which a viewer may have seen.
//   - Snapshots never change, so one such read of a snapshot informs every client about it, and about the earlier ones.
//
// A tell keeps old disks from taking back what a read has shown. An owner's read needs none if the copy says that the owner
// wrote last, and if it overlaps no unfinished write as its reply comes: it then shows only writes that have been told.
// That holds whatever the gateway has heard of tenures. Any other read tells, unless its gateway has told that receipt before.
//
// Only reverted memory makes an ask matter, since a copy that restarts consults every manager. So a gateway that misses the end of
// its client's tenure gives no wrong answer unless copies are reverted too. And an owner is informed only while its gateway has a lease,
// which the next owner after a release waits out: see manager/leases.go. journal/design/informed-clients.md has the options.

// tenures has each volume's. Each that the managers send is a new one, even if it is equal: they send one with a
// restore, a gap, a rollback or an accepted loss. A unit's new record also ends what was known of that unit.
type tenures map[cluster.VolumeID]*cluster.Tenure

func (ts tenures) follow(d *cluster.Delta, deleted []*cluster.Volume) {
	for _, v := range deleted {
		delete(ts, v.ID)
	}
	for id, tenure := range d.Tenures {
		ts[id] = &tenure
	}
}

// coverage says which of a unit's data is covered by the receipt that its gateway has told.
type coverage struct {
	tenure *cluster.Tenure
	// term is the receipt's.
	term cluster.Epoch
	// present means all that earlier tenures wrote. snapshot is the last that is covered.
	present  bool
	snapshot cluster.SnapshotID
}

func (c *coverage) includes(io *wire.IO) bool {
	if io.Snapshot == 0 {
		return c.present
	}
	return io.Snapshot <= c.snapshot
}

// insight is a piece's part in all this.
type insight struct {
	// writer has the writes of a read's client, in the process that has the connection. It is nil for one that may only read.
	writer *numbering
	// accounted is set for a read that has waited for its writes, to what accountsFor said then. See overlap.go.
	accounted cluster.Generation
	// tenure is the one that the piece was submitted in, if its client could be informed in that.
	tenure *cluster.Tenure
	// informed is set if it was, and term is then the coverage's.
	informed bool
	term     cluster.Epoch
	// note came with its reply.
	note wire.Note
}

// nameWriter has an owner's read name its generation, as it is submitted.
func (d *dispatcher) nameWriter(p *piece) {
	if in := &p.insight; in.writer != nil && d.readsNameWriters {
		p.io.Writer.Generation = cmp.Or(in.accounted, in.writer.accountsFor(&p.io))
	}
}

// overtaken reports whether a read that names its generation may show a write of its own client that has not succeeded.
// A gateway cannot see that in a read that was forwarded to it, so the sender repeats such a read with no generation.
func (p *piece) overtaken() bool {
	named := p.io.Writer.Generation
	return p.insight.writer != nil && named != 0 && p.insight.writer.accountsFor(&p.io) != named
}

// accountsFor returns an owner's generation, if each of its writes to a read's blocks has succeeded. Otherwise it returns zero.
// A write that has failed may land until one from beyond the barrier succeeds, whose receipt then covers it.
func (n *numbering) accountsFor(read *wire.IO) cluster.Generation {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.accountsIn(n.units[read.Unit], read)
}

// accountsIn needs the lock. The sequence may be nil.
func (n *numbering) accountsIn(s *sequence, read *wire.IO) cluster.Generation {
	if s != nil && (s.barrier != 0 && s.succeeded <= s.barrier || s.writesTo(read.Offset, read.Length, s.last)) {
		return 0
	}
	return n.generation
}

// tenureOf returns the volume's, unless a piece's client may miss writes in it.
func (r *rounds) tenureOf(p *piece) *cluster.Tenure {
	io := &p.io
	tenure := r.tenures[io.Unit.Volume()]
	switch {
	case tenure == nil, io.Snapshot == cluster.Bottom, !r.routes.member.HearsLeader():
		return nil
	case io.Snapshot != 0:
		return tenure
	case tenure.Shared:
		return nil
	case tenure.Owner != 0 && io.Writer.Generation == tenure.Owner && r.routes.member.KnowsOfReleases():
		return tenure
	}
	return nil
}

// needsAsk reports whether a new piece must bear the managers' receipt. If not, it is given its gateway's.
func (r *rounds) needsAsk(p *piece) bool {
	unit, tenure := r.routes.units[p.io.Unit], r.tenureOf(p)
	if unit == nil || tenure == nil {
		return true
	}
	p.insight.tenure = tenure
	if known := &unit.rounds().coverage; known.tenure == tenure && known.includes(&p.io) && p.learntFrom(unit.rounds().told) {
		p.insight.informed, p.insight.term, p.round.asked = true, known.term, unit.rounds().told
		return false
	}
	return true
}

// learntFrom reports whether a forwarded piece's sender knows of no write beyond a receipt that this gateway has told.
// It may, after a change of gateway. Its own receipt would not do then, since that has no salt.
func (p *piece) learntFrom(told wire.Receipt) bool {
	own := p.io.Seen
	switch {
	case !p.forwarded(), own == wire.Receipt{}, own.Head == told.Head:
		return true
	case p.io.Snapshot != 0: // later writes do not matter, but an earlier term's receipt must be weighed
		return own.Since == told.Since
	}
	return told.Covers(own)
}

// needsTell reports whether the managers must have the receipt of a piece's good reply, before that goes on.
// One from another term is told, so that the managers can refuse it.
func (*rounds) needsTell(p *piece, receipt wire.Receipt) bool {
	in := &p.insight
	switch {
	case !in.informed || p.io.Op.Writes() || receipt.Since != in.term:
		return true
	case p.io.Snapshot != 0:
		return false
	}
	return in.note&wire.WroteLast == 0 || p.overtaken()
}

// inform takes the receipt of a good reply as it comes, and again if the managers are told of it.
func (r *rounds) inform(p *piece, receipt wire.Receipt) {
	in := &p.insight
	if r == nil || in.tenure == nil || in.informed && receipt.Since == in.term {
		return
	}
	unit := r.routes.units[p.io.Unit]
	if unit == nil {
		return
	}
	known := &unit.rounds().coverage
	if in.informed { // its copy has begun another term, so the next request asks
		*known = coverage{}
		return
	}
	isTold := receipt.Head == cluster.Head{} || unit.rounds().told.Covers(receipt)
	if p.io.Rounds != wire.ByGateway || !isTold || in.tenure != r.tenures[p.io.Unit.Volume()] {
		return
	}
	if known.tenure != in.tenure || known.term != receipt.Since {
		*known = coverage{tenure: in.tenure, term: receipt.Since}
	}
	known.present = known.present || p.io.Snapshot == 0 && p.io.Fence >= in.tenure.Fence
	known.snapshot = max(known.snapshot, p.io.Snapshot)
}

// hedged takes the note of a reply that informs nobody: a secondary's receipt covers only the blocks that it has read.
func (in *insight) hedged(note wire.Note) {
	if in.note = note; !in.informed {
		in.tenure = nil
	}
}

// answersUntold reports whether a read's receipt may be ahead of the managers'. Its sender is then given the one that was shown.
func (p *piece) answersUntold() bool {
	return p.insight.informed && p.io.Op == wire.Read && p.io.Rounds == wire.ByGateway && p.stage != telling
}
