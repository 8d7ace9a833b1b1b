package server

import (
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// trust is whether a copy is known to hold every acknowledged write.
//
// The log's word that a copy is current is not enough after a restart, since
// the disk may have been put back to an earlier state. The log catches a disk
// from before the server's last start (boots.go). One from later is trusted only
// if it has reached each of these:
//
//   - The other current copy's head, if there is one. The higher of the two has
//     all that the lower has, so it is whole unless both disks are old.
//   - The log's Floor (floors.go).
//   - Every receipt that it has been shown. Each request carries its sender's, and
//     the copy first waits for the gateways' (receipts.go), unless the other copy
//     is already trusted.
//
// An untrusted copy does not serve. It asks to be the only one only if the other
// has no more than it. If it then fails judgeAlone, the log records that, and the
// unit waits for the right disk or an operator.
type trust struct {
	trusted bool
	// level is set if the other current copy was found to have no more than this
	// one, and vouched if that copy was trusted.
	level, vouched bool
	// gateways is how far the asking for their receipts has come.
	gateways inquiry
	// shown is the highest head that a receipt has shown to be needed.
	shown cluster.Head
	// since is the Receipt.Since of this copy's latest spell as primary, and inherited its head when that began.
	since     cluster.Epoch
	inherited cluster.Head
}

// beginSpell runs when the copy starts to lead.
func (u *unit) beginSpell() { u.since, u.inherited = max(u.s.joined, u.rec.Epoch), u.head }

func (u *unit) receipt() wire.Receipt { return wire.Receipt{Head: u.reached(), Since: u.since} }

// checkReceipt takes a receipt as evidence, and stops a primary that it shows to lack writes.
//
// A receipt can come late, when the primary already serves and its own writes have
// carried its head past the lost ones. So one from an earlier spell is held against
// the head that this spell inherited. If the spell has acknowledged writes, the history
// has forked: no disk has both branches, and only an operator can choose. The same goes
// if the head has passed the receipt's, since no Floor could then tell the disks apart.
func (u *unit) checkReceipt(r wire.Receipt) {
	switch {
	case u.trusted && (!u.leading || r.Since >= u.since || r.Head.Compare(u.inherited) <= 0):
		return
	case !u.rec.Counts(r.Head):
		return
	case u.trusted:
		u.s.log.Error("this copy lacks writes that were acknowledged, and stops serving: see `causeway status`", "unit", u.id)
		if u.acknowledged.Compare(u.inherited) > 0 || u.head.Compare(r.Head) >= 0 {
			r.Head = u.rec.ForkedFloor()
		}
		u.trusted, u.level, u.vouched = false, true, true
		u.stopLeading()
	}
	u.shown = cluster.MaxHead(u.shown, r.Head)
}

// needed returns the head that all the evidence says a current copy has reached.
func (u *unit) needed() cluster.Head {
	if u.rec.Raises(u.shown) {
		return u.shown
	}
	return u.rec.Floor
}

// compare takes the other current copy's head, and reports whether it is equal.
func (u *unit) compare(other cluster.Head, trusted bool) bool {
	order := u.head.Compare(other)
	u.level, u.vouched, u.differs = order >= 0, trusted, order > 0
	u.judgeInPair()
	return order == 0
}

// judgeTrust trusts a current copy as soon as the evidence allows.
func (u *unit) judgeTrust() {
	switch {
	case !u.rec.Current(u.s.id):
		u.level = false
	case u.trusted:
	case u.rec.Primary == u.s.id && u.rec.Accepted > u.s.joined:
		u.trusted = true
	case u.gateways == unasked:
		u.gateways = toAsk
		wait.Signal(u.s.doubts)
		u.judgeTrust()
	case !u.rec.Degraded:
		u.judgeInPair()
	case u.gateways == heard:
		u.judgeAlone()
	}
}

// judgeInPair trusts one of two current copies. If both lack the same writes, the
// primary asks to be the only one, so that judgeAlone can tell the log.
func (u *unit) judgeInPair() {
	switch {
	case u.trusted || !u.level || !u.vouched && u.gateways != heard:
	case u.head.Compare(u.needed()) >= 0:
		u.trusted = true
	case u.rec.Primary == u.s.id:
		u.differs = true
	}
}

// judgeAlone trusts an only copy that has all that is needed. If it has not, the
// log is told: a gateway forgets when it restarts, and the log must know that
// this start wrote nothing, so that the right disk is still welcome.
func (u *unit) judgeAlone() {
	needed := u.needed()
	switch lacking := u.head.Compare(needed) < 0; {
	case lacking && (!u.rec.Lacking || needed != u.rec.Floor):
		u.ask(topic{kind: wire.Renew, cause: wire.Differs}, wire.Claim{Head: needed})
	case lacking:
	case u.rec.Lacking:
		u.ask(topic{kind: wire.Renew}, wire.Claim{Head: needed})
	default:
		u.trusted = true
	}
}

// waitsFor says what keeps a current copy from being trusted.
func (u *unit) waitsFor() (wire.Wait, bool) {
	wait := wire.Wait{Unit: u.id}
	if u.trusted || !u.rec.Current(u.s.id) || (u.rec.Degraded || u.level) && u.gateways != heard {
		return wait, false
	}
	if !u.rec.Degraded {
		wait.For = u.other()
	}
	return wait, true
}

// other returns the unit's other holder, for a primary or a secondary.
func (u *unit) other() cluster.NodeID {
	if u.rec.Primary == u.s.id {
		return u.rec.Secondary
	}
	return u.rec.Primary
}
