package consensus

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// An entry's data is a ticket of this many bytes and then the command, which may be empty.
const ticketSize = 8

// leadership is the state of one term as leader.
type leadership struct {
	term Term
	// end ends Config.Lead. It is nil until an entry of the term is applied.
	end context.CancelFunc
	// waiting holds the proposals by ticket. Only this process makes entries of
	// this term, so the term and a ticket name one proposal.
	waiting map[uint64]*proposal
	tickets uint64
	// reads are confirmed, and wait for the Machine to reach their indexes.
	reads  []raft.ReadState
	change uint64 // the ticket of the last change of membership
}

type proposal struct {
	term    Term
	command []byte
	read    bool         // asks for a confirmation, not an entry
	done    chan outcome // has room for the one outcome
}

type outcome struct {
	at     position
	ticket uint64
	result any
	err    error
}

// Propose commits a command and returns what the Machine made of it. The
// command enters the log only in the given term, so that a decision made
// under one leadership is never proposed under another.
func (n *Node) Propose(ctx context.Context, term Term, command []byte) (any, error) {
	o := n.commit(ctx, term, command)
	return o.result, o.err
}

// Confirm returns once a quorum has confirmed that this manager leads in the
// term, and the Machine has every command that was committed before the call.
func (n *Node) Confirm(ctx context.Context, term Term) error {
	return n.submit(ctx, &proposal{term: term, read: true}).err
}

// commit adds an entry. With no command it changes nothing.
func (n *Node) commit(ctx context.Context, term Term, command []byte) outcome {
	return n.submit(ctx, &proposal{term: term, command: command})
}

func (n *Node) submit(ctx context.Context, p *proposal) outcome {
	p.done = make(chan outcome, 1)
	queue := n.proposals
	if p.read {
		queue = n.confirmations
	}
	for ; ; queue = nil {
		select {
		case queue <- p:
		case o := <-p.done:
			return o
		case <-ctx.Done():
			return outcome{err: ctx.Err()}
		case <-n.ctx.Done():
			return outcome{err: ErrStopped}
		}
	}
}

// propose gives Raft p and all that waits in its queue, as one batch.
func (n *Node) propose(p *proposal, queue chan *proposal) {
	batch := []*proposal{p}
	for range len(queue) {
		batch = append(batch, <-queue)
	}
	l := n.leadership
	var entries []*pb.Entry
	for _, p := range batch {
		if l == nil || l.term != p.term {
			p.done <- outcome{err: ErrNotLeader}
			continue
		}
		l.tickets++
		l.waiting[l.tickets] = p
		if ticket := binary.BigEndian.AppendUint64(nil, l.tickets); p.read {
			n.raft.ReadIndex(ticket)
		} else {
			entries = append(entries, &pb.Entry{Data: append(ticket, p.command...)})
		}
	}
	if len(entries) == 0 {
		return
	}
	if n.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(idOf(n.cfg.Self.Name)), Entries: entries}) != nil {
		// The leadership is being handed over, or nothing has committed for a long time.
		for _, e := range entries {
			l.finish(outcome{ticket: binary.BigEndian.Uint64(e.Data), err: ErrNotLeader})
		}
	}
}

func (l *leadership) finish(o outcome) {
	if p := l.waiting[o.ticket]; p != nil {
		delete(l.waiting, o.ticket)
		p.done <- o
	}
}

// finishReads answers the confirmations whose indexes have been applied.
func (l *leadership) finishReads(applied uint64) {
	for len(l.reads) > 0 && l.reads[0].Index <= applied {
		l.finish(outcome{ticket: binary.BigEndian.Uint64(l.reads[0].RequestCtx)})
		l.reads = l.reads[1:]
	}
}

// trackLeadership makes n.leadership agree with Raft, and starts and ends Config.Lead.
func (n *Node) trackLeadership() {
	s := n.raft.BasicStatus()
	leads, term := s.RaftState == raft.StateLeader, Term(s.GetTerm())
	if l := n.leadership; l != nil && (!leads || l.term != term) {
		n.leadership = nil
		n.publish()
		for ticket := range l.waiting {
			l.finish(outcome{ticket: ticket, err: ErrNotLeader})
		}
		if l.end != nil {
			l.end()
		}
	}
	if leads && n.leadership == nil {
		n.leadership = &leadership{term: term, waiting: map[uint64]*proposal{}}
	}
	if l := n.leadership; l != nil && l.end == nil && n.applied.Term == term {
		var ctx context.Context
		ctx, l.end = context.WithCancel(n.ctx)
		n.publish()
		n.tasks.Go(func() { n.cfg.Lead(ctx, term) })
	}
}
