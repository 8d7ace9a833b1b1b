package replica

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// trust is whether this copy is known to hold every acknowledged write.
//
// After a restart the log's word that a copy is current is not enough, since the
// disk may have been reverted to an earlier state. The log itself catches a disk
// from before the server's last start. A later one is trusted only once its head
// has reached each of these:
//
//   - The head of a trusted copy, or else of every other current copy. The highest has
//     all that the others have, so it is whole unless every disk is old.
//   - The end of its deputy's log, and its own head as it asked for that deputy, if it has one.
//   - The floor in the record, and any that a manager has yet to put there. See Report and Floor.
//   - Every receipt that it has been shown. A primary gives a receipt with each answer,
//     and gateways keep the highest. An only copy also stores its receipts with two
//     gateways. The copy waits for the answers of them all, however long that
//     takes, unless a trusted copy has vouched for it.
//
// An untrusted copy does not serve, and asks the log to drop only copies that have
// no more than it. If it ends up alone and still falls short, it tells the log, and
// the unit waits for the right disk or an operator.
type trust struct {
	*env
	log   *proposer
	local *local

	trusted bool
	level   level
	// met lists the copies that had no more than this one when they were last compared.
	met []cluster.NodeID
	// behind lists the current copies that cannot go on beside this one, and have no more than it.
	behind []cluster.NodeID
	// shown is the highest head that a receipt or a late floor has shown to be needed.
	shown cluster.Head
	// metDeputy is set once a primary that has restarted has taken its deputy's log.
	metDeputy bool
	// gateways is how far the asking for their receipts has come, and round counts the times that it has begun.
	gateways inquiry
	round    int
}

// level is a finding that another current copy has no more than this one.
type level struct {
	found bool
	// with names that copy. Zero means all the others.
	with cluster.NodeID
	// vouched is set if that copy was trusted.
	vouched bool
}

type inquiry uint8

const (
	unasked inquiry = iota
	asking
	heard
)

// bornHere reports whether the unit began empty on this server while this process ran, so that its disk cannot be old.
func bornHere(e *env) bool {
	return e.rec.Born > e.Joined && e.rec.Target != e.Self && e.rec.Floor == cluster.Head{}
}

// judge trusts a current copy as soon as the evidence allows.
func (t *trust) judge() {
	switch {
	case t.rec.Contested():
		t.gateways = unasked // they may yet get receipts from the server's earlier process
	case !t.rec.Current(t.Self):
		t.level, t.met = level{}, nil
	case t.trusted:
	case t.isPrimary() && t.rec.Accepted > t.Joined:
		t.trusted = true // an operator has chosen this copy
	case t.gateways == unasked:
		t.gateways, t.round = asking, t.round+1
		t.out.push(AskGateways{t.round})
		t.judge()
	case !t.rec.Alone():
		t.judgeWithOthers()
	case t.gateways == heard && !t.awaitsDeputy():
		t.judgeAlone()
	}
}

// compare takes another current copy's head, and reports whether it is equal to this one's.
func (t *trust) compare(with cluster.NodeID, head cluster.Head, trusted bool) bool {
	order := t.local.head.Compare(head)
	if order >= 0 {
		t.level = level{found: true, with: with, vouched: trusted}
	} else if t.level.with == with || !t.rec.Current(t.level.with) {
		t.level = level{}
	}
	t.met = withMember(t.met, with, order >= 0)
	t.setBehind(with, order > 0)
	t.judgeWithOthers()
	return order == 0
}

func (t *trust) setBehind(id cluster.NodeID, behind bool) {
	t.behind = withMember(t.behind, id, behind)
}

// withMember adds an ID to a set, or takes it out.
func withMember(set []cluster.NodeID, id cluster.NodeID, member bool) []cluster.NodeID {
	set = slices.DeleteFunc(set, func(other cluster.NodeID) bool { return other == id })
	if member {
		set = append(set, id)
	}
	return set
}

// metAll reports whether no other current copy can have more than this one. Two restarted copies are not enough
// beside a third: if both disks were reverted, they would drop the only copy of a write, and then overwrite it.
func (t *trust) metAll() bool {
	return !slices.ContainsFunc(t.rec.InSync, func(id cluster.NodeID) bool { return id != t.Self && !slices.Contains(t.met, id) })
}

// judgeWithOthers judges one of several current copies. If the others lack the same
// writes, the primary has them dropped, so that judgeAlone can tell the log.
func (t *trust) judgeWithOthers() {
	switch {
	case t.trusted || !t.level.found || !t.level.vouched && t.gateways != heard:
	case t.local.head.Compare(t.needed()) >= 0:
		t.trusted = t.level.vouched || t.metAll()
	case t.isPrimary():
		for _, id := range t.rec.secondaries() {
			if t.level.with == 0 || slices.Contains(t.met, id) {
				t.setBehind(id, true)
			}
		}
	}
}

// judgeAlone judges an only copy. If it falls short, the log is told. A gateway forgets when it
// restarts, and the log must know that this start wrote nothing, so that the right disk is still welcome.
func (t *trust) judgeAlone() {
	needed := t.needed()
	switch lacking := t.local.head.Compare(needed) < 0; {
	case lacking && (!t.rec.Lacking || needed != t.rec.Floor):
		t.log.propose(Topic{Kind: wire.Renew, Cause: wire.Differs}, wire.Claim{Head: needed})
	case lacking:
	case t.rec.Lacking:
		t.log.propose(Topic{Kind: wire.Renew}, wire.Claim{Head: needed})
	default:
		t.trusted = true
	}
}

// needed returns the head that all the evidence says a current copy has reached.
func (t *trust) needed() cluster.Head {
	needed := t.rec.Floor
	if t.rec.Raises(t.shown) {
		needed = t.shown
	}
	if d := t.rec.Deputy; d != nil && t.isPrimary() && t.rec.Raises(d.PrimaryFloor) {
		needed = cluster.MaxHead(needed, d.PrimaryFloor)
	}
	return needed
}

// weigh takes a receipt as evidence, and reports whether it shows that a primary lacks writes.
//
// A receipt can come late, when new writes have carried the head past the lost ones. So it
// is held against the head that the next term inherited, be that the present term or one in
// the copy's list. If writes have been acknowledged since, the history has forked: no disk has
// both branches, and only an operator can choose. The same goes if the head has passed the
// receipt's, since no floor could then tell the disks apart.
//
// No receipt of the present term is above those that it has given, unless this process was reverted together with its memory.
// The head would not do, since a merge or a write that is not yet agreed moves it too. Such a process may be the only one that
// was reverted, so it compares itself with the others again before it drops any.
func (t *trust) weigh(receipt wire.Receipt, term *term) (refuted bool) {
	ofThisTerm := term.since <= receipt.Since && receipt.Since <= term.latest
	// A dropped copy may have changes that nobody saw. So may the gate of a primary that has yet to hear of its successor.
	isOvertaken := receipt.Since > term.latest && receipt.Head.Seq > t.local.headBefore().Seq
	contradicted := t.local.salts.contradict(receipt) && t.rec.Current(t.Self) && !isOvertaken
	harmless := !contradicted && (receipt.Since > term.latest || ofThisTerm && receipt.Head.Compare(term.given()) <= 0)
	switch {
	case t.trusted && (!term.leading || harmless) || !t.rec.Counts(receipt.Head):
		return false
	case receipt.Head.Compare(t.shown) <= 0 && t.local.head.Compare(t.shown) < 0 && !t.trusted:
		return false // it is known to lack more
	}
	var lacking, wrote bool
	switch later := t.local.terms.After(receipt.Since); {
	case t.trusted && (len(later) == 0 || later[0].Since == term.since):
		lacking, wrote = receipt.Head.Compare(term.inherited) > 0, term.acknowledged.Compare(term.inherited) > 0
	case len(later) > 0:
		lacking, wrote = receipt.Head.Compare(later[0].Inherited) > 0, later.Wrote()
	}
	lacking = lacking || contradicted
	if contradicted || lacking && (wrote || t.local.head.Compare(receipt.Head) >= 0) {
		receipt.Head = t.rec.ForkedFloor()
	}
	if lacking || !t.trusted {
		t.shown = cluster.MaxHead(t.shown, receipt.Head)
	}
	if refuted = lacking && t.trusted; refuted {
		t.trusted, t.level = false, level{found: true, vouched: true}
		if ofThisTerm && !t.rec.Alone() {
			t.level, t.met = level{}, nil
		}
		t.out.push(OldDisk{})
	}
	return refuted
}

// waitsFor says what keeps a current copy from being trusted.
func (t *trust) waitsFor() (wire.Wait, bool) {
	wait := wire.Wait{Unit: t.rec.ID}
	if t.trusted || !t.rec.Current(t.Self) {
		return wait, false
	}
	if t.awaitsDeputy() {
		wait.For = t.rec.Deputy.Server
		return wait, true
	}
	if (t.rec.Alone() || t.level.found) && t.gateways != heard {
		wait.For = t.Self
		return wait, true
	}
	if i := slices.IndexFunc(t.rec.InSync, func(id cluster.NodeID) bool { return id != t.Self }); i >= 0 {
		wait.For = t.rec.InSync[i]
	}
	return wait, true
}

// Receipt takes a gateway's answer to AskGateways. One that comes late still counts.
func (r *Replica) Receipt(now time.Time, receipt wire.Receipt) {
	r.clients.checkReceipt(receipt)
	r.Step(now)
}

// Floor takes a floor that is newer than the record. It must come before GatewaysHeard.
func (r *Replica) Floor(floor cluster.Head) {
	if t := &r.trust; !t.trusted && t.rec.Counts(floor) {
		t.shown = cluster.MaxHead(t.shown, floor)
	}
}

// AwaitsGateways reports whether the copy may yet need the gateways' answers to be trusted.
func (r *Replica) AwaitsGateways() bool { return !r.trust.trusted && r.trust.gateways == asking }

// NeedsGateways reports whether it does need them: no partner has vouched for it, or none can.
func (r *Replica) NeedsGateways() bool {
	return r.AwaitsGateways() && (r.env.rec.Alone() || r.trust.level.found)
}

// GatewaysHeard ends a round of AskGateways.
func (r *Replica) GatewaysHeard(now time.Time, round int) {
	if t := &r.trust; t.gateways == asking && t.round == round {
		t.gateways = heard
	}
	r.Step(now)
}
