package manager

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// Why copies that are reverted serve no old data, though they call no manager.
//
// Most managers have a reply's receipt before a client sees that reply, and each request shows the primary what most managers
// have. Two majorities overlap, so the primary is shown every write that was seen, if the receipts are of one history.
// Two rules keep them so:
//
//   - Reverted copies give a forgotten write's head to another, which may have asked before the first was told. The receipts then
//     differ in their salt, and only a copy can say whether one follows from another. So a gateway's receipt replaces only one that
//     its request showed the primary, or that the same process brought: a server that forgot a reply to it would have been found
//     out by its counts. A server may replace any, since it weighs the one that it gets back before it answers.
//   - A copy that goes on without another names a Limit. A higher receipt from an earlier epoch is of a write that only the
//     dropped copy has. It is refused, so that write is never acknowledged, and the dropped copy may be overwritten.
//     The limit may be late, so a receipt that a later term's writes have overtaken is refused too.
//
// A refusal only has a request repeated. No clock takes part, and model/rounds.pml checks the rules.

// teller is the process that brings a receipt.
type teller struct {
	// name is a hash, so that the table has no pointers for the collector to follow.
	name      uint64
	joined    cluster.Epoch
	isGateway bool
}

// keptReceipt is what a manager knows of one unit.
type keptReceipt struct {
	highest wire.Receipt
	toldBy  teller
	// unlogged is set until its head is taken as a floor, and listed while it is in its shard's list for that.
	unlogged, listed bool
	// unsaved is set from a rise until the table has stored that.
	unsaved bool
	// The unit has gone on in limitEpoch with what its primary inherited.
	limitEpoch cluster.Epoch
	inherited  cluster.Head
}

// take answers one receipt. At an equal head, that of the later term is the higher.
func (k *keptReceipt) take(from teller, r *wire.UnitReceipt) wire.KeptReceipt {
	answer, order := wire.KeptReceipt{Receipt: k.highest}, r.Receipt.Head.Compare(k.highest.Head)
	sameWrite := r.Receipt == k.highest || order == 0 && r.Receipt.Tag == k.highest.Tag && r.Receipt.Tag != 0
	follows := from == k.toldBy || order >= 0 && k.highest.Head.Compare(r.Follows) <= 0
	answer.PastLimit = !sameWrite && k.isPastLimit(r.Receipt)
	overtaken := k.highest.Since > r.Receipt.Since && k.highest.Head.Epoch > r.Receipt.Head.Epoch
	answer.Refused = answer.PastLimit || overtaken || from.isGateway && !sameWrite && !follows
	isHigher := order > 0 || order == 0 && r.Receipt.Since > k.highest.Since
	if isHigher && !answer.Refused {
		k.highest, k.toldBy, k.unlogged, k.unsaved = r.Receipt, from, true, true
	}
	return answer
}

// isPastLimit includes the epochs before the inherited head's, since a later Limit has replaced theirs.
func (k *keptReceipt) isPastLimit(r wire.Receipt) bool {
	wasInherited := r.Head.Epoch == k.inherited.Epoch && r.Head.Seq <= k.inherited.Seq
	return max(r.Head.Epoch, r.Since) < k.limitEpoch && !wasInherited
}

// limit keeps the first of an epoch's limits, which is the lowest.
func (k *keptReceipt) limit(l wire.Limit) {
	if l.Epoch > k.limitEpoch {
		k.limitEpoch, k.inherited = l.Epoch, l.Inherited
	}
}

// forgetUncounted takes the unit's record, or nil.
func (k *keptReceipt) forgetUncounted(s *placement.State, u *placement.Unit) {
	if !mayCount(s, u, k.highest.Head.Epoch) {
		k.highest, k.toldBy, k.unlogged, k.listed = wire.Receipt{}, teller{}, false, false
	}
	if !mayCount(s, u, k.limitEpoch) {
		k.limitEpoch, k.inherited = 0, cluster.Head{}
	}
}

// mayCount is false for an epoch of another history than the state's, or from before an accepted loss.
// It is true for one that the manager has yet to apply.
func mayCount(s *placement.State, u *placement.Unit, e cluster.Epoch) bool {
	return e > s.Epoch() || u != nil && u.Counts(cluster.Head{Epoch: e}) && s.Knows(e)
}
