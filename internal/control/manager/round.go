package manager

import (
	"hash/maphash"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// This is the manager's side of a round. receipts.go has the rules. Requests wait for the answer, so it waits for no sync.

// roundSpace is reused, since a busy fleet makes many rounds.
type roundSpace struct {
	question wire.Round
	answer   wire.RoundReply
	header   []byte
}

var (
	roundSpaces = sync.Pool{New: func() any { return new(roundSpace) }}
	tellersSeed = maphash.MakeSeed()
)

func (m *Manager) answerRound(r *link.Request) {
	space := roundSpaces.Get().(*roundSpace)
	code := space.question.Parse(r.Header)
	if code == wire.OK {
		code = m.exchange(r.From, &space.question, &space.answer)
	}
	if code != wire.OK {
		roundSpaces.Put(space)
		r.Reply(code, nil, buf.Buf{})
		return
	}
	space.header = space.answer.Append(space.header[:0])
	m.unsaved.afterSaving(func() {
		r.Reply(wire.OK, space.header, buf.Buf{})
		roundSpaces.Put(space)
	})
}

func (m *Manager) exchange(from cluster.Identity, q *wire.Round, a *wire.RoundReply) wire.Code {
	by := teller{maphash.String(tellersSeed, from.Name), q.Joined, from.Role == cluster.Gateway}
	if code := m.takeLimits(from, q.Limits); code != wire.OK {
		return code
	}
	if asksIfReady := !by.isGateway && len(q.Receipts) == 0; asksIfReady { // see member/posts.go
		if code := m.judging(from, func(*placement.State, cluster.NodeID) wire.Code { return wire.OK }); code != wire.OK {
			return code
		}
	}
	a.Kept = a.Kept[:0]
	var lastRaised wire.Floor
	for i := range q.Receipts {
		r := &q.Receipts[i]
		kept, isPlain := m.receipts.takePlain(by, r)
		if !isPlain {
			var code wire.Code
			if kept, code = m.judgeReceipt(from, by, r); code != wire.OK {
				return code
			}
		}
		if !kept.Refused && r.Receipt.Head.Compare(kept.Receipt.Head) > 0 {
			lastRaised = floorOf(r.Unit, r.Receipt.Head)
		}
		a.Kept = append(a.Kept, kept)
	}
	a.LogLag = m.noteLogLag(lastRaised)
	return wire.OK
}

// judging runs f with the state and the caller's ID, if the state can judge its word.
func (m *Manager) judging(from cluster.Identity, f func(*placement.State, cluster.NodeID) wire.Code) (code wire.Code) {
	code = wire.Busy
	m.View(func(s *placement.State) {
		if node, known := caller(s, from); known == wire.OK && !s.Restoring() {
			code = f(s, node.ID)
		}
	})
	return code
}

func (m *Manager) judgeReceipt(from cluster.Identity, by teller, r *wire.UnitReceipt) (kept wire.KeptReceipt, _ wire.Code) {
	code := m.judging(from, func(s *placement.State, node cluster.NodeID) wire.Code {
		kept = m.receipts.takeJudged(s, by, node, r)
		if isEarly := r.Receipt.Head.Epoch > s.Epoch(); isEarly && !kept.Refused { // the leader may judge it before this manager can
			m.floors.take(s, node, floorOf(r.Unit, r.Receipt.Head))
			m.unsaved.add(earlyFloor{node, floorOf(r.Unit, r.Receipt.Head)})
		}
		return wire.OK
	})
	return kept, code
}

func (m *Manager) takeLimits(from cluster.Identity, limits []wire.Limit) wire.Code {
	switch {
	case len(limits) == 0:
		return wire.OK
	case from.Role != cluster.Server:
		return wire.Invalid
	}
	return m.judging(from, func(s *placement.State, server cluster.NodeID) wire.Code {
		for _, limit := range limits {
			if !m.receipts.takeLimit(s, server, limit) {
				return wire.Busy
			}
		}
		return wire.OK
	})
}
