package manager

import (
	"maps"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

const (
	// receiptShards keeps each lock short, even while a whole shard is swept.
	receiptShards = 256
	// maxUnjudged bounds the words in a shard that a manager which is behind the log cannot yet judge.
	maxUnjudged = 256
	// leastSwept is the size from which a shard is swept each time that it doubles.
	leastSwept = 64
)

// receiptTable has each unit's keptReceipt. Their heads go into a file, and then into the log as floors.
//
// Nearly every receipt is simply the next one from a sender that is believed. That is taken without a look at the state,
// whose lock is held for milliseconds at a time, and whose records are in no cache. The state's lock comes before a shard's.
type receiptTable [receiptShards]receiptShard

type receiptShard struct {
	mu sync.Mutex
	of map[cluster.UnitID]keptReceipt
	// raised lists the units whose heads have yet to be taken as floors.
	raised []cluster.UnitID
	// unjudged has the word of servers that hold no copy in this manager's state, but may in a later one.
	// A made-up receipt would stop its unit, so it counts only once the state agrees.
	unjudged map[cluster.UnitID]*unjudgedWord
	// left is how many units there were after the last sweep.
	left int
	// save, unless nil, takes each head that rises, before any other round can see it.
	save func(earlyFloor)
}

func (t *receiptTable) saveWith(save func(earlyFloor)) {
	for i := range t {
		t[i].save = save
	}
}

type unjudgedWord struct {
	keptReceipt
	server cluster.NodeID
}

// lock returns a unit's shard, which the caller unlocks.
func (t *receiptTable) lock(id cluster.UnitID) *receiptShard {
	shard := &t[(uint(id.Volume())*31+uint(id.Index()))%receiptShards]
	shard.mu.Lock()
	return shard
}

// takePlain answers a question, or takes a receipt that is plainly the unit's highest. Any other needs takeJudged.
func (t *receiptTable) takePlain(from teller, r *wire.UnitReceipt) (_ wire.KeptReceipt, isPlain bool) {
	shard := t.lock(r.Unit)
	defer shard.mu.Unlock()
	k := shard.of[r.Unit]
	switch {
	case shard.unjudged[r.Unit] != nil:
		return wire.KeptReceipt{}, false
	case r.Receipt.Head == cluster.Head{}:
		return wire.KeptReceipt{Receipt: k.highest}, true
	case !from.isGateway && from != k.toldBy:
		return wire.KeptReceipt{}, false
	}
	answer := k.take(from, r)
	if answer.Refused || k.highest != r.Receipt { // what is in its way may no longer count
		return wire.KeptReceipt{}, false
	}
	shard.store(r.Unit, k)
	return answer, true
}

// takeJudged believes a server only about the units that it holds. A gateway can write them all anyway.
func (t *receiptTable) takeJudged(s *placement.State, from teller, node cluster.NodeID, r *wire.UnitReceipt) wire.KeptReceipt {
	shard := t.lock(r.Unit)
	defer shard.mu.Unlock()
	u, head, k := s.Unit(r.Unit), r.Receipt.Head, shard.judge(s, r.Unit)
	answer := wire.KeptReceipt{Receipt: k.highest}
	switch {
	case head == cluster.Head{} || !mayCount(s, u, head.Epoch):
	case from.isGateway || u != nil && u.HasCopy(node):
		answer = k.take(from, r)
	default:
		word := shard.wordOf(s, node, r.Unit, head.Epoch)
		answer.Refused = word == nil || word.take(from, r).Refused
	}
	shard.store(r.Unit, k)
	return answer
}

// takeLimit reports false if the manager can neither judge a server's limit nor keep it.
func (t *receiptTable) takeLimit(s *placement.State, server cluster.NodeID, l wire.Limit) bool {
	shard := t.lock(l.Unit)
	defer shard.mu.Unlock()
	if u := s.Unit(l.Unit); u != nil && u.HasCopy(server) {
		k := shard.judge(s, l.Unit)
		k.limit(l)
		shard.store(l.Unit, k)
		return true
	}
	word := shard.wordOf(s, server, l.Unit, l.Epoch)
	if word != nil {
		word.limit(l)
	}
	return word != nil || l.Epoch <= s.Epoch()
}

// handOverFloors gives a batch the heads that have risen since it last did.
func (t *receiptTable) handOverFloors(s *placement.State, batch *floorBatch) {
	var floors []wire.Floor
	for i := range t {
		floors = t[i].takeRaised(s, floors[:0])
		batch.addBelieved(s, floors)
	}
}

func (shard *receiptShard) takeRaised(s *placement.State, floors []wire.Floor) []wire.Floor {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	for id := range shard.unjudged {
		shard.store(id, shard.judge(s, id))
	}
	for _, id := range shard.raised {
		if k := shard.of[id]; k.listed {
			k.unlogged, k.listed = false, false
			shard.of[id], floors = k, append(floors, floorOf(id, k.highest.Head))
		}
	}
	shard.raised = shard.raised[:0]
	if len(shard.of) > max(2*shard.left, leastSwept) {
		maps.DeleteFunc(shard.of, func(id cluster.UnitID, k keptReceipt) bool {
			k.forgetUncounted(s, s.Unit(id))
			return k == keptReceipt{}
		})
		shard.left = len(shard.of)
	}
	return floors
}

func floorOf(id cluster.UnitID, head cluster.Head) wire.Floor {
	return wire.Floor{Unit: id, Epoch: head.Epoch, Seq: head.Seq}
}

// store needs shard.mu, like the methods below.
func (shard *receiptShard) store(id cluster.UnitID, k keptReceipt) {
	if k == (keptReceipt{}) {
		delete(shard.of, id)
		return
	}
	if k.unlogged && !k.listed {
		k.listed, shard.raised = true, append(shard.raised, id)
	}
	if k.unsaved && shard.save != nil {
		shard.save(earlyFloor{believed, floorOf(id, k.highest.Head)})
	}
	if k.unsaved = false; shard.of == nil {
		shard.of = map[cluster.UnitID]keptReceipt{}
	}
	shard.of[id] = k
}

// judge returns what counts of a unit in a state. The caller stores that.
func (shard *receiptShard) judge(s *placement.State, id cluster.UnitID) keptReceipt {
	k, u := shard.of[id], s.Unit(id)
	k.forgetUncounted(s, u)
	switch word := shard.unjudged[id]; {
	case word == nil:
	case u != nil && u.HasCopy(word.server):
		word.forgetUncounted(s, u)
		k.take(word.toldBy, &wire.UnitReceipt{Receipt: word.highest})
		k.limit(wire.Limit{Epoch: word.limitEpoch, Inherited: word.inherited})
		delete(shard.unjudged, id)
	case max(word.highest.Head.Epoch, word.limitEpoch) <= s.Epoch():
		delete(shard.unjudged, id)
	}
	return k
}

// wordOf returns the place for a server's word on a unit that it does not hold. It returns nil if the state has that word's
// epoch, or there is no room.
func (shard *receiptShard) wordOf(s *placement.State, server cluster.NodeID, id cluster.UnitID, epoch cluster.Epoch) *keptReceipt {
	if epoch <= s.Epoch() {
		return nil
	}
	if shard.unjudged == nil {
		shard.unjudged = map[cluster.UnitID]*unjudgedWord{}
	}
	if shard.unjudged[id] == nil && len(shard.unjudged) < maxUnjudged {
		shard.unjudged[id] = &unjudgedWord{server: server}
	}
	if word := shard.unjudged[id]; word != nil && word.server == server {
		return &word.keptReceipt
	}
	return nil
}
