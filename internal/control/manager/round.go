package manager

import (
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// rounds is the manager's side of the exchange of receipts. receipts.go has its rules.
type rounds struct {
	mu   sync.Mutex
	kept keptReceipts
}

// roundSpace is reused, since a busy fleet makes many rounds.
type roundSpace struct {
	question wire.Round
	answer   wire.RoundReply
	header   []byte
}

var roundSpaces = sync.Pool{New: func() any { return new(roundSpace) }}

// answerRound touches no disk, since requests wait for it.
func (m *Manager) answerRound(r *link.Request) {
	space := roundSpaces.Get().(*roundSpace)
	defer roundSpaces.Put(space)
	code := space.question.Parse(r.Header)
	if code == wire.OK {
		code = m.exchange(r.From, &space.question, &space.answer)
	}
	if code != wire.OK {
		r.Reply(code, nil, buf.Buf{})
		return
	}
	space.header = space.answer.Append(space.header[:0])
	r.Reply(wire.OK, space.header, buf.Buf{})
}

func (m *Manager) exchange(from cluster.Identity, q *wire.Round, a *wire.RoundReply) wire.Code {
	m.stateMu.RLock()
	defer m.stateMu.RUnlock()
	s := m.state
	node, code := caller(s, from)
	switch {
	case code != wire.OK || s.Restoring():
		return wire.Busy // never Denied, by which a caller knows level 7
	case node.Role == cluster.Gateway && len(q.Limits) > 0:
		return wire.Invalid
	}
	m.rounds.mu.Lock()
	defer m.rounds.mu.Unlock()
	kept := &m.rounds.kept
	kept.pruneIfDoubled(s)
	for _, limit := range q.Limits {
		if !kept.takeLimit(s, node, limit) {
			return wire.Busy
		}
	}
	*a = wire.RoundReply{Kept: a.Kept[:0]}
	var last wire.Floor
	for i := range q.Receipts {
		r := &q.Receipts[i]
		before, taken := kept.takeReceipt(s, node, q.Joined, r)
		a.Kept = append(a.Kept, before)
		floor := wire.Floor{Unit: r.Unit, Epoch: r.Receipt.Head.Epoch, Seq: r.Receipt.Head.Seq}
		if taken && m.floors.take(s, node.ID, floor) {
			last = floor
		}
	}
	a.LogLag = m.measureLogLag(s, last)
	return wire.OK
}

// takeLimit reports false if the manager can neither judge the limit nor keep it.
func (ks *keptReceipts) takeLimit(s *placement.State, from *placement.Node, l wire.Limit) bool {
	switch u := s.Unit(l.Unit); {
	case u != nil && u.HasCopy(from.ID):
		ks.unit(s, l.Unit, u).limit(l)
	case l.Epoch > s.Epoch():
		word := ks.wordOf(from.ID, l.Unit)
		if word == nil {
			return false
		}
		word.limit(l)
	}
	return true
}

// takeReceipt believes a server only about the units that it holds. A gateway can write them all anyway.
func (ks *keptReceipts) takeReceipt(s *placement.State, from *placement.Node, joined cluster.Epoch, r *wire.UnitReceipt) (_ wire.KeptReceipt, taken bool) {
	u, head := s.Unit(r.Unit), r.Receipt.Head
	k := ks.unit(s, r.Unit, u)
	before := wire.KeptReceipt{Receipt: k.highest}
	isGateway, isEarly := from.Role == cluster.Gateway, head.Epoch > s.Epoch()
	if head == (cluster.Head{}) || !isEarly && (u == nil || !u.Counts(head) || !s.Knows(head.Epoch)) {
		return before, false
	}
	if !isGateway && (u == nil || !u.HasCopy(from.ID)) {
		if k = nil; isEarly {
			k = ks.wordOf(from.ID, r.Unit)
		}
	}
	before.Refused = k == nil
	if k != nil {
		answer := k.take(teller{from.ID, joined}, isGateway, r)
		before.Refused, before.PastLimit = answer.Refused, answer.PastLimit
	}
	return before, !before.Refused
}
