package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// While one of a unit's two copies is away, a deputy takes that copy's place: a third server, which the entry that drops the copy
// names. It has none of the unit's data. It appends the primary's changes to a log, starting with those that the dropped copy may
// lack. So a copy can be dropped on little evidence, and yet no write is acknowledged on one disk.
//
// # Why the dropped copy and the log have every acknowledged write
//
// The dropped copy was required until that entry, and the deputy is required from then on, for writes and for reads (deputy_session.go).
// It stays so until the log counts a second copy, or dismisses it, which is the approval to write alone.
//
// # Why the primary can answer nothing after a relief
//
// The deputy ends the primary's session before it gives the end of its log, and takes no other in that epoch. A relief commits only
// in that epoch (relief.go). Only the process that the record names takes changes, since a later one has forgotten whom it shut out.
//
// No clock takes part. model/deputy.pml checks these rules, and journal/design/the-deputy.md has the choices.

// DeputyLog is the log of one Deputy. Neither method waits for the disk.
type DeputyLog interface {
	// End returns the mark after all that has been appended, and whether the log has begun.
	End() (mark wire.Receipt, begun bool)
	// Append adds a change and the mark after it. With no change it begins the log. Once it has reported false, it is Closed.
	Append(mark wire.Receipt, change *wire.LoggedChange) bool
	Closed() bool
}

// Deputy is a server's part as the deputy of one unit, from the entry that names it until one that does not.
//
// Like a Replica it has no locks, clocks or I/O. The caller sends an answer of wire.OK only once the log is durable up to that call.
type Deputy struct {
	joined cluster.Epoch
	node   func(cluster.NodeID) *cluster.Node
	log    DeputyLog
	rec    *Record

	// session is the last that was opened, and open is set until it ends.
	session wire.Session
	open    bool
	applied uint64 // its last Index
	term    cluster.Epoch
	// shutUntil is the first epoch in which a session may open, and leastJoined the earliest of the primary's processes that may open one.
	shutUntil, leastJoined cluster.Epoch
}

// NewDeputy takes the epoch at which this process joined, and a record that names its server. node is as in Host.
func NewDeputy(joined cluster.Epoch, node func(cluster.NodeID) *cluster.Node, log DeputyLog, rec *Record) *Deputy {
	return &Deputy{joined: joined, node: node, log: log, rec: rec}
}

// Adopt takes a newer record with the same deputy, named by the same entry.
func (d *Deputy) Adopt(rec *Record) { d.rec = rec }

// Open takes a request to start a session. The record in it has been adopted.
func (d *Deputy) Open(from cluster.NodeID, msg *wire.OpenLog) (wire.LogOpened, wire.Code) {
	age := msg.Session.Compare(d.session)
	switch {
	case d.rec.Epoch > msg.Epoch:
		return wire.LogOpened{Record: d.rec.Signed}, wire.Stale
	case d.rec.Epoch < msg.Epoch, from != d.rec.Primary, d.rec.Lost, d.isReplaced(msg.Session):
		return wire.LogOpened{}, wire.Busy
	case d.joined != d.rec.Deputy.Joined, d.reliefMayBeLost():
		return wire.LogOpened{}, wire.Denied
	case msg.Epoch < d.shutUntil:
		return wire.LogOpened{}, wire.Fenced
	case age < 0:
		return wire.LogOpened{}, wire.NoSession
	}
	if _, begun := d.log.End(); d.log.Closed() || !begun && !d.log.Append(msg.From, nil) {
		return wire.LogOpened{}, wire.NoSpace
	}
	if age > 0 {
		d.session, d.open, d.applied = msg.Session, true, 0
	}
	end, _ := d.log.End()
	return wire.LogOpened{End: end}, wire.OK
}

// reliefMayBeLost reports whether a relief may have committed in a lost end of the log. A later epoch then shows nothing.
func (d *Deputy) reliefMayBeLost() bool {
	dropped := d.node(d.rec.lastDropped())
	return d.shutUntil != 0 && (dropped == nil || dropped.MayBeAhead)
}

// isReplaced reports whether a later process than a session's has joined in the primary's name.
func (d *Deputy) isReplaced(session wire.Session) bool {
	n := d.node(d.rec.Primary)
	return n == nil || session.Joined < max(n.Joined, d.leastJoined)
}

// Follows reports whether a session is open, and is the named server's.
func (d *Deputy) Follows(from string, session wire.Session) bool {
	return d.open && d.session == session && !d.isReplaced(session) && d.node(d.rec.Primary).Name == from
}

// Apply takes one of a session's changes. They arrive in order, and some more than once.
func (d *Deputy) Apply(from string, msg *wire.Apply, data []byte) wire.Code {
	if !d.Follows(from, msg.Session) {
		return wire.NoSession
	}
	if msg.Index <= d.applied {
		return wire.OK
	}
	code := wire.NoSession
	if msg.Index == d.applied+1 {
		code = d.append(msg, data)
	}
	d.applied, d.open = msg.Index, code == wire.OK
	return code
}

func (d *Deputy) append(msg *wire.Apply, data []byte) wire.Code {
	before, _ := d.log.End()
	switch {
	case msg.Op == wire.ApplyTerm:
		d.term = msg.Head.Epoch
	case !isOrdered(msg.Op) || msg.Head.Seq != before.Head.Seq+1:
		return wire.Invalid
	case !d.log.Append(markAfter(before, d.term, msg), &wire.LoggedChange{Before: before, Term: d.term, Apply: *msg, Data: data}):
		return wire.NoSpace
	}
	return wire.OK
}

// isOrdered reports whether a kind of change takes a place in the unit's order.
func isOrdered(op wire.ApplyOp) bool {
	switch op {
	case wire.ApplyWrite, wire.ApplyZero, wire.ApplyRelink, wire.ApplyFence, wire.ApplyPendingReplicas:
		return true
	}
	return false
}

// markAfter returns the mark that a copy has once it has applied a change of some term. See local.mark.
func markAfter(before wire.Receipt, term cluster.Epoch, change *wire.Apply) wire.Receipt {
	after := wire.Receipt{Head: change.Head, Since: max(before.Since, term, change.Head.Epoch), Tag: uint64(uint32(change.Version))}
	if after.Tag == 0 {
		after.Tag = before.Tag
	}
	return after
}

// Give takes a request for the log. The record in it has been adopted. Unless it is refused, the caller reads the
// changes once the log is durable. For a request that shuts the primary out, it first stores that it has given a relief.
func (d *Deputy) Give(from cluster.NodeID, q *wire.TakeLog) wire.Code {
	switch {
	case d.rec.Epoch != q.Epoch:
		return wire.Busy
	case from == d.rec.Primary && !q.Shut: // its earlier process may be running still
		d.leastJoined = max(d.leastJoined, q.Joined)
	case !d.rec.MayRelieve(from):
		return wire.Denied
	case q.Shut:
		d.open, d.shutUntil = false, q.Epoch+1
	}
	return wire.OK
}

// PrimaryIsGivenUp reports whether an operator has declared the primary's disk lost.
func (d *Deputy) PrimaryIsGivenUp() bool { return d.rec.Deputy.PrimaryGivenUp }

// StandsBy reports whether a server is the unit's primary.
func (d *Deputy) StandsBy(id cluster.NodeID) bool { return d.rec.Primary == id }

// Bypassed reports whether the primary has restarted, and has not asked for the log since.
func (d *Deputy) Bypassed() bool {
	n := d.node(d.rec.Primary)
	return n != nil && n.Joined > max(d.rec.Deputy.Named, d.leastJoined)
}
