package manager

import (
	"maps"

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

// maxUnjudged bounds the units of which a manager that is behind the log keeps the word of a server that it cannot yet judge.
const maxUnjudged = 1 << 16

// teller is the process that brings a receipt.
type teller struct {
	node   cluster.NodeID
	joined cluster.Epoch
}

// keptReceipt is what a manager knows of one unit.
type keptReceipt struct {
	highest wire.Receipt
	toldBy  teller
	// The unit has gone on in limitEpoch with what its primary inherited.
	limitEpoch cluster.Epoch
	inherited  cluster.Head
}

// take answers one receipt. At an equal head, that of the later term is the higher.
func (k *keptReceipt) take(from teller, isGateway bool, r *wire.UnitReceipt) wire.KeptReceipt {
	answer, order := wire.KeptReceipt{Receipt: k.highest}, r.Receipt.Head.Compare(k.highest.Head)
	sameWrite := r.Receipt == k.highest || order == 0 && r.Receipt.Tag == k.highest.Tag && r.Receipt.Tag != 0
	follows := from == k.toldBy || order >= 0 && k.highest.Head.Compare(r.Follows) <= 0
	answer.PastLimit = !sameWrite && k.isPastLimit(r.Receipt)
	overtaken := k.highest.Since > r.Receipt.Since && k.highest.Head.Epoch > r.Receipt.Head.Epoch
	answer.Refused = answer.PastLimit || overtaken || isGateway && !sameWrite && !follows
	isHigher := order > 0 || order == 0 && r.Receipt.Since > k.highest.Since
	if isHigher && !answer.Refused {
		k.highest, k.toldBy = r.Receipt, from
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

// forgetUncounted drops what is of another history than the state's, or from before an accepted loss.
// It keeps what is of epochs that the manager has yet to apply.
func (k *keptReceipt) forgetUncounted(s *placement.State, u *placement.Unit) {
	counts := func(e cluster.Epoch) bool {
		return e > s.Epoch() || u != nil && u.Counts(cluster.Head{Epoch: e}) && s.Knows(e)
	}
	if !counts(k.highest.Head.Epoch) {
		k.highest, k.toldBy = wire.Receipt{}, teller{}
	}
	if !counts(k.limitEpoch) {
		k.limitEpoch, k.inherited = 0, cluster.Head{}
	}
}

// keptReceipts is in memory only. The floors that they raise are in the log.
type keptReceipts struct {
	of map[cluster.UnitID]*keptReceipt
	// unjudged has the word of servers that hold no copy in this manager's state, but may in a later one.
	// A made-up receipt would stop its unit, so it counts only once the state agrees.
	unjudged map[cluster.UnitID]*unjudgedWord
	// left is how many units there were after the last prune.
	left int
}

func newKeptReceipts() keptReceipts {
	return keptReceipts{of: map[cluster.UnitID]*keptReceipt{}, unjudged: map[cluster.UnitID]*unjudgedWord{}}
}

type unjudgedWord struct {
	keptReceipt
	server cluster.NodeID
}

// unit returns what counts of a unit, whose record may be nil.
func (ks *keptReceipts) unit(s *placement.State, id cluster.UnitID, u *placement.Unit) *keptReceipt {
	k := ks.of[id]
	if k == nil {
		k = new(keptReceipt)
		ks.of[id] = k
	}
	if word := ks.unjudged[id]; word != nil && u != nil && u.HasCopy(word.server) {
		k.take(word.toldBy, false, &wire.UnitReceipt{Receipt: word.highest})
		k.limit(wire.Limit{Epoch: word.limitEpoch, Inherited: word.inherited})
		delete(ks.unjudged, id)
	}
	k.forgetUncounted(s, u)
	return k
}

// wordOf returns the place for a server's word on a unit that it may hold in a later epoch, or nil if there is no room.
func (ks *keptReceipts) wordOf(server cluster.NodeID, id cluster.UnitID) *keptReceipt {
	word := ks.unjudged[id]
	if word == nil && len(ks.unjudged) < maxUnjudged {
		word = &unjudgedWord{server: server}
		ks.unjudged[id] = word
	}
	if word == nil || word.server != server {
		return nil
	}
	return &word.keptReceipt
}

// pruneIfDoubled forgets the units of which nothing counts.
func (ks *keptReceipts) pruneIfDoubled(s *placement.State) {
	if len(ks.of)+len(ks.unjudged) <= max(2*ks.left, floorsPerEntry) {
		return
	}
	maps.DeleteFunc(ks.unjudged, func(id cluster.UnitID, word *unjudgedWord) bool {
		ks.unit(s, id, s.Unit(id))
		return max(word.highest.Head.Epoch, word.limitEpoch) <= s.Epoch()
	})
	maps.DeleteFunc(ks.of, func(id cluster.UnitID, k *keptReceipt) bool {
		k.forgetUncounted(s, s.Unit(id))
		return *k == keptReceipt{}
	})
	ks.left = len(ks.of) + len(ks.unjudged)
}
