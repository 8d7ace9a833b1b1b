package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/fifo"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
)

// stream carries a session from the primary to a follower. The unit's lock guards it.
type stream struct {
	u       *unit
	session wire.Session
	to      cluster.NodeID
	peer    *partner
	// kind is that of the calls which carry its changes.
	kind wire.Kind
	// onward and need are as of the last change that was answered. See noteTrip.
	onward time.Duration
	need   fair.Need
	// ctx ends with the session.
	ctx    context.Context
	cancel context.CancelFunc
	closed bool
	// unsent is its Open, while that waits its turn. opened is closed by the answer.
	unsent *opening
	opened chan struct{}

	calls     fifo.Queue[call] // unanswered, in order
	confirmAt int              // its place in peer.waiting, if it is there; guarded by peer.mu
}

// call is a change on its way, or with index zero, the session's Open.
type call struct {
	index uint64
	peer  *link.Peer
	id    link.CallID
	// forwarded is the size of a change on the bulk connection.
	forwarded int
}

// opening is the call that starts a session. answered runs with the unit locked, unless the session is over by then.
type opening struct {
	kind     wire.Kind
	msg      any
	answered func(r *replica.Replica, code wire.Code, header []byte)
}

func (u *unit) addStream(to cluster.NodeID, session wire.Session) *stream {
	st := &stream{u: u, session: session, to: to, peer: u.s.partner(to), kind: wire.KindApply}
	st.ctx, st.cancel = context.WithCancel(u.s.ctx)
	u.streams = append(u.streams, st)
	return st
}

// stream returns the stream of a session that is open.
func (u *unit) stream(session wire.Session) *stream {
	return u.streams[slices.IndexFunc(u.streams, func(st *stream) bool { return st.session == session })]
}

func (u *unit) open(open replica.Open) {
	st := u.addStream(open.To, open.Msg.Session)
	u.openInLine(st, opening{wire.KindOpen, &open.Msg, st.copyOpened})
}

func (u *unit) openInLine(st *stream, o opening) {
	st.unsent, st.opened = &o, make(chan struct{})
	if u.replica.Awaited() {
		st.sendOpen()
		return
	}
	u.inLine = true
	u.replica.InLine(st.session, true)
	st.peer.opens.Add(st.openInTurn, u.s.spawn)
}

func (st *stream) openInTurn() {
	if !wait.Sleep(st.ctx, st.peer.returning.left()) {
		return
	}
	endTurn, err := st.peer.mainOpenings.await(st.ctx)
	if err != nil {
		return
	}
	defer endTurn()
	st.peer.idleOpens.Add(1)
	defer st.peer.idleOpens.Add(-1)
	st.u.do(func(*replica.Replica) { st.sendOpen() })
	wait.Happens(st.ctx, st.opened)
}

// sendOpen does nothing the second time.
func (st *stream) sendOpen() {
	o := st.unsent
	st.unsent = nil
	if o == nil || st.closed {
		return
	}
	st.u.replica.InLine(st.session, false)
	id := st.peer.main.Call(o.kind, wire.Marshal(o.msg), buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
		close(st.opened)
		st.u.do(func(r *replica.Replica) {
			if !st.closed {
				o.answered(r, code, header)
			}
		})
	})
	st.calls.Push(call{peer: st.peer.main, id: id})
}

func (st *stream) copyOpened(r *replica.Replica, code wire.Code, header []byte) {
	var reply wire.Opened
	if len(header) > 0 && wire.Unmarshal(header, &reply) != nil {
		code = wire.Invalid
	}
	newer := st.noteOpened(code, reply.NeverReverted, reply.Record)
	r.Opened(time.Now(), st.session, code, &reply, newer)
}

// noteOpened takes what any answer to an opening has. It returns the record in that, if it is news.
func (st *stream) noteOpened(code wire.Code, neverReverted bool, signed *wire.Signed) *replica.Record {
	switch u := st.u; code {
	case wire.OK:
		st.answered(0)
		st.peer.neverReverted.Store(neverReverted)
	case wire.Stale:
		return u.s.fromPartner(signed, u.id, u.replica.Record().Epoch)
	}
	return nil
}

func (st *stream) send(change *replica.Send) {
	peer, index := st.peer.main, change.Msg.Index
	var forwarded int
	if change.Bulk {
		peer, forwarded = st.peer.bulk, len(change.Data.B)
		st.peer.window.Forward(forwarded)
	}
	var header [wire.ApplySize]byte
	change.Msg.Need = st.u.need
	sent := st.u.s.adviser.now()
	id := peer.Call(st.kind, change.Msg.Append(header[:0]), change.Data, func(code wire.Code, reply []byte, _ buf.Buf) {
		u := st.u
		u.mu.Lock()
		defer u.unlock()
		switch {
		case st.closed:
		case code == wire.NoSpace:
			u.replica.RefusedForSpace(time.Now(), st.session)
		case code != wire.OK:
			u.replica.Refused(time.Now(), st.session)
		default:
			st.peer.acked(reply)
			if peer == st.peer.main {
				st.noteTrip(sent, reply)
				st.noteTook(sent)
			}
			st.answered(index)
			u.replica.Acked(st.session, index)
		}
	})
	st.calls.Push(call{index, peer, id, forwarded})
	if !change.Bulk {
		st.u.s.unansweredChanges.Add(1)
	}
}

// answered notes that the follower's disk has finished the calls up to an index.
func (st *stream) answered(index uint64) {
	st.peer.acks.Add(1)
	for st.calls.Len() > 0 && st.calls.Peek().index <= index {
		st.end(st.calls.Pop())
	}
}

func (st *stream) end(c call) {
	if c.forwarded > 0 {
		st.peer.window.Forward(-c.forwarded)
	}
	if c.index != 0 && c.peer == st.peer.main {
		st.u.s.unansweredChanges.Add(-1)
	}
}

func (st *stream) close() {
	st.closed = true
	st.cancel()
	for _, c := range st.calls.All() {
		c.peer.Cancel(c.id)
		st.end(c)
	}
	st.peer.dropConfirms()
	st.u.streams = slices.DeleteFunc(st.u.streams, func(o *stream) bool { return o == st })
}
