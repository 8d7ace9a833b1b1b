package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why a copy that was reverted with its memory overwrites no copy that has more.
//
// A secondary calls no manager as it takes a write, so it can forget one unnoticed. A copy therefore asks to drop another only once
// it has reached the managers' receipt. But a gateway may still hold that write's reply, and tell the managers later. So a primary
// that goes on without a copy makes a second round, which names a limit: the highest receipt that can have been given. It weighs
// what the managers had until then, and they refuse any higher receipt from before this epoch (manager/receipts.go).
// So a write that it lacks is either shown to it, or never acknowledged.
//
// No copy is filled before that round has ended. An only copy also waits for it before it moves its head into the new epoch and
// serves, unless the managers are late. Its later receipts bear the new epoch, so the writes that were in flight are not refused.
// model/rounds.pml checks this.

// NameLimit is an Output. The caller has most managers take the limit, however long that takes, and gives their
// receipts to Weigh. Then it calls LimitNamed. If they are late, it calls LimitIsLate meanwhile.
type NameLimit struct{ wire.Limit }

func (NameLimit) output() {}

// naming is how far the round of an epoch has come.
type naming struct {
	epoch       cluster.Epoch
	late, named bool
}

// nameLimit begins that round, once in each epoch of a term in which some copy is not current.
func (p *primary) nameLimit() {
	allCurrent := !p.rec.Alone() && len(p.rec.Stale) == 0
	if allCurrent || p.naming.epoch == p.rec.Epoch || !p.trust.trusted {
		return
	}
	p.naming, p.latest = naming{epoch: p.rec.Epoch}, max(p.latest, p.rec.Epoch)
	p.out.push(NameLimit{wire.Limit{Unit: p.rec.ID, Epoch: p.rec.Epoch, Inherited: p.given()}})
}

func (p *primary) mayGoAlone() bool { return p.naming.late || p.naming.named }

func (p *primary) mayFill() bool { return p.naming.epoch != p.rec.Epoch || p.naming.named }

// LimitNamed ends a NameLimit.
func (r *Replica) LimitNamed(now time.Time, l NameLimit) {
	n := &r.primary.naming
	n.named = n.named || n.epoch == l.Epoch
	r.Step(now)
}

// LimitIsLate lets an only copy serve before the managers have answered.
func (r *Replica) LimitIsLate(now time.Time, l NameLimit) {
	n := &r.primary.naming
	n.late = n.late || n.epoch == l.Epoch
	r.Step(now)
}

// Weigh takes a manager's receipt, and reports whether the copy has that write, as far as it can tell. A primary that lacks it stops.
func (r *Replica) Weigh(now time.Time, receipt wire.Receipt) (has bool) {
	if receipt.Head == (cluster.Head{}) || !r.env.rec.Counts(receipt.Head) {
		return true
	}
	wasTrusted := r.trust.trusted
	if r.clients.checkReceipt(receipt); !r.trust.trusted {
		r.Step(now)
		return !wasTrusted // one that was in doubt serves nothing, and is judged by all the evidence
	}
	has = r.primary.leading || !r.lacks(receipt)
	if !has && r.relief.state == whole {
		r.relief.lacksReceipt = true
	}
	return has
}

// lacks reports whether a copy that does not lead may be without a receipt's write.
func (r *Replica) lacks(receipt wire.Receipt) bool {
	return r.MayLack(receipt.Head, receipt.Since) || r.env.rec.Counts(receipt.Head) && r.local.salts.contradict(receipt)
}
