package consensus

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

const helloTimeout = time.Second

// hello asks another manager for its term, the end of its log and its membership.
type hello struct {
	Boot cluster.Nonce
	Addr string
	// Admit asks a leader to commit an entry before it answers.
	Admit bool
}

// standing answers hello.
type standing struct {
	Boot cluster.Nonce
	Addr string
	// Knows is the only process of the asker's that the answerer listens to.
	Knows   cluster.Nonce
	Log     cluster.Nonce // zero if the answerer's is empty
	Term    Term
	Last    position
	Roster  roster
	Damaged bool
	Leads   bool
	// Admitted is the entry that was committed for this hello, if any.
	Admitted position
}

// greet sends a hello unless one is unanswered. With one at a time, and one
// process per name, each answer comes from the same process as the last or a
// later one. A message that merely arrives proves no such thing: it may have
// been held in the network since before a crash.
func (n *Node) greet(p *peer) {
	if p.greeting {
		return
	}
	p.greeting = true
	s := n.recovery.heard[p.name]
	q := hello{Boot: n.boot, Addr: n.cfg.Self.Addr, Admit: n.recovery.point == nil && s != nil && s.Leads}
	n.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(n.ctx, helloTimeout)
		defer cancel()
		s, err := link.Ask[hello, standing](ctx, n.cfg.Link.Peer(p.name, link.Main), wire.KindConsensus, q)
		n.post(func() {
			p.greeting = false
			if err == nil {
				n.greeted(p, &s)
			}
		})
	})
}

func (n *Node) greeted(p *peer, s *standing) {
	p.answered, p.addr = time.Now(), s.Addr
	if s.Boot != p.boot {
		if p.boot != 0 {
			n.forget(p, s)
		}
		p.boot = s.Boot
	}
	n.hear(p.name, s)
}

// forget drops what Raft remembers of a peer's earlier process and the new one
// may not honour. Raft has no call for that but a new term.
func (n *Node) forget(p *peer, s *standing) {
	clear(n.recovery.heard)
	status := n.raft.Status()
	term := Term(status.GetTerm())
	switch match := status.Progress[idOf(p.name)].Match; {
	case status.RaftState == raft.StateCandidate:
		n.raiseTerm(term + 1) // it may hold the earlier process's vote
	case status.RaftState == raft.StateLeader && match > 0 && (s.Last.Term != term || s.Last.Index < match):
		// The peer has lost entries that it acknowledged. Raft would count them,
		// never send them again, and name a commit index beyond the peer's log.
		n.cfg.Log.Warn("a manager came back without entries that it had stored; starting a new term", "manager", p.name)
		n.raiseTerm(term + 1)
		_ = n.raft.Step(&pb.Message{Type: pb.MsgTimeoutNow.Enum()}) // campaigns at once
	}
	n.ready()
}

func (n *Node) answerHello(ctx context.Context, from cluster.Identity, q hello) (standing, wire.Code) {
	var admitted outcome
	if q.Admit {
		limited, cancel := context.WithTimeout(ctx, helloTimeout/2)
		admitted = n.commit(limited, n.Status().Term, nil)
		cancel()
	}
	s, err := inLoop(ctx, n, func() standing {
		if n.roster.find(from.Name) < 0 && n.peers[idOf(from.Name)] == nil {
			n.learn(cluster.Address{Identity: from, Addr: q.Addr}) // a member added while this one was away
		}
		p := n.peer(from.Name)
		if p.boot != q.Boot {
			n.greet(p)
		}
		n.ready()
		s := n.standing()
		s.Knows, s.Admitted = p.boot, admitted.at
		return s
	})
	if err != nil {
		return s, wire.Busy
	}
	return s, wire.OK
}

func (n *Node) standing() standing {
	s := standing{Boot: n.boot, Addr: n.cfg.Self.Addr, Term: n.term(), Last: n.last, Roster: n.roster, Damaged: n.recovery.damaged, Leads: n.leadership != nil}
	if n.last.Index > 0 {
		s.Log = n.logID
	}
	if s.Roster.Index == 0 {
		s.Roster = rosterOf(0, n.cfg.Managers)
	}
	return s
}
