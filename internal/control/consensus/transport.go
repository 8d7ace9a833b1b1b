package consensus

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// Links re-send until they are answered, while Raft copes with loss. So
// messages are dropped once this many are unanswered, or the peer is this silent.
const (
	maxUnanswered = 256
	maxSilence    = 500 * time.Millisecond
)

// peer is another manager.
type peer struct {
	name string
	// boot is the process that last answered a hello; zero before the first.
	// Raft's messages pass only between two processes that know each other's.
	boot       cluster.Nonce
	greeting   bool      // a hello is unanswered
	answered   time.Time // when the last one was answered
	addr       string    // the address in its settings, as of then
	unanswered atomic.Int32
}

// envelope goes before each Raft message.
type envelope struct{ Log, From, To cluster.Nonce }

const envelopeSize = 24

func (n *Node) learn(managers ...cluster.Address) {
	for _, a := range managers {
		if a.Name != n.cfg.Self.Name {
			n.cfg.Link.Learn(a)
			n.peer(a.Name)
		}
	}
}

func (n *Node) peer(name string) *peer {
	p := n.peers[idOf(name)]
	if p == nil {
		p = &peer{name: name}
		n.peers[idOf(name)] = p
	}
	return p
}

func (n *Node) nameOf(id uint64) string {
	if id == idOf(n.cfg.Self.Name) {
		return n.cfg.Self.Name
	}
	if p := n.peers[id]; p != nil {
		return p.name
	}
	return ""
}

func (n *Node) send(m *pb.Message) {
	to, snapshot := m.GetTo(), m.GetType() == pb.MsgSnap
	if !n.transmit(n.peers[to], m) {
		n.raft.ReportUnreachable(to)
		if snapshot {
			n.raft.ReportSnapshot(to, raft.SnapshotFailure)
		}
	}
}

func (n *Node) transmit(p *peer, m *pb.Message) bool {
	if p == nil {
		return false
	}
	if p.boot == 0 {
		n.greet(p)
		return false
	}
	to := n.cfg.Link.Peer(p.name, link.Main)
	if waiting := p.unanswered.Load(); waiting >= maxUnanswered || waiting > 0 && to.Silent() > maxSilence {
		return false
	}
	header, err := binary.Append(nil, binary.BigEndian, envelope{n.logID, n.boot, p.boot})
	if err == nil {
		header, err = proto.MarshalOptions{}.MarshalAppend(header, m)
	}
	if err != nil {
		panic(fmt.Sprintf("consensus: cannot encode %v: %v", m.GetType(), err))
	}
	done := func(wire.Code, []byte, buf.Buf) { p.unanswered.Add(-1) }
	if m.GetType() == pb.MsgSnap {
		// On its own connection, so that heartbeats pass it. The link delivers it in the end.
		to = n.cfg.Link.Peer(p.name, link.Bulk)
		done = func(wire.Code, []byte, buf.Buf) {
			p.unanswered.Add(-1)
			go n.post(func() { n.raft.ReportSnapshot(idOf(p.name), raft.SnapshotFinish) })
		}
	}
	p.unanswered.Add(1)
	to.Call(wire.KindRaft, header, buf.Buf{}, done)
	return true
}

// receive runs on a link's reader, so it drops what the loop has no room for.
func (n *Node) receive(r *link.Request) {
	var e envelope
	m, from := &pb.Message{}, r.From.Name
	_, err := binary.Decode(r.Header, binary.BigEndian, &e)
	if err != nil || proto.Unmarshal(r.Header[envelopeSize:], m) != nil || m.GetFrom() != idOf(from) || m.GetTerm() == 0 {
		r.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	select {
	case n.events <- func() { n.step(n.peer(from), e, m) }:
	default:
	}
	r.Reply(wire.OK, nil, buf.Buf{})
}

func (n *Node) step(p *peer, e envelope, m *pb.Message) {
	if e.From != p.boot {
		n.greet(p)
		return
	}
	foreign := e.Log != 0 && n.logID != 0 && e.Log != n.logID
	if foreign && m.GetType() == pb.MsgHeartbeat {
		n.recovery.foreignLeader = p.name
	}
	if e.To != n.boot || foreign || !n.recovery.allows(m) {
		return
	}
	switch m.GetType() {
	case pb.MsgVote: // another's election is under way, and may wait for slow disks
		n.timers.turn = 0
	case pb.MsgApp, pb.MsgSnap, pb.MsgHeartbeat:
		n.logID, n.timers.quiet, n.timers.turn = e.Log, 0, 0
		n.recovery.foreignLeader = ""
		if m.GetType() != pb.MsgHeartbeat && n.storing.backlog() >= maxStoreJobs {
			return
		}
	}
	_ = n.raft.Step(m) // fails only for an answer from a manager that has been removed
}
