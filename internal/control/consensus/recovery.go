package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// Raft is safe only if a manager remembers its votes and the entries that it acknowledged. A disk that was wiped,
// or reverted from an old copy, forgets both and cannot tell. So every start is treated as if the disk had
// forgotten something. The manager ignores Raft until it has a recovery point: a log position that covers every
// entry committed with its earlier processes' help, and a term that covers their votes. It then follows, but
// never votes in that term or an earlier one, votes only for logs that reach the recovery point, and campaigns
// only once its own does. That is how it would act had it forgotten nothing and been further ahead.
//
// There are two ways to get a recovery point.
//
// Admission. A leader commits an entry after this process asked, and so by a
// quorum without this manager. Every earlier commit lies before that entry.
// A candidate that still holds a forgotten vote began before the entry existed,
// lacks it, and needs a vote from that quorum, so it cannot win. A deposed
// leader that still holds a forgotten acknowledgement needs one from that quorum too.
//
// A peer summary. Every other member answers, each after it has dropped what it held
// from the earlier processes (see forget) and stopped listening to them. Each
// forgotten vote went to one of them, so the highest term covers the votes.
// The most up-to-date log holds every committed entry of which any copy is
// left, so it is the recovery point. This holds however many disks are old. Asking only
// enough members to overlap each quorum would not do: with five, the one left
// out may be a leader that holds a forgotten acknowledgement and commits on it later.
//
// A log is founded only after a peer summary in which everyone is empty, so a wiped
// manager cannot start a second cluster while any member has the first.
type recovery struct {
	// heard holds answers from members that listen to this process alone. It is
	// cleared when any of them restarts, as entries may have moved in between.
	heard map[string]*standing
	point *position // nil until known
	// abstain is the last term in which an earlier process may have voted.
	abstain Term
	done    bool // the log has reached the recovery point
	// damaged is set from the finding of rot on this manager's disk until done.
	damaged bool
	// obstacle says why the peer summary gives no recovery point.
	obstacle string
	logged   string
	// foreignLeader has been heard to lead another log, unless a leader of this one has been heard since.
	foreignLeader string
}

func (r *recovery) allows(m *pb.Message) bool {
	if r.point == nil {
		return false
	}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		candidate := position{Term(m.GetLogTerm()), m.GetIndex()}
		// A pre-vote promises nothing, so it is answered in any term. A manager that does not campaign
		// sends nothing else, and the candidate may have no other way to learn of the later term.
		mayHaveVoted := m.GetType() == pb.MsgVote && Term(m.GetTerm()) <= r.abstain
		return !mayHaveVoted && (r.done || !candidate.less(*r.point))
	case pb.MsgTimeoutNow:
		return r.done
	}
	return true
}

// recover asks the others again, until the log has reached the recovery point.
func (n *Node) recover() {
	r := &n.recovery
	if r.done {
		return
	}
	n.summarizePeers()
	for _, p := range n.peers {
		n.greet(p)
	}
	if waiting := n.waiting(); n.timers.all > 2*electionTicks && waiting != r.logged && waiting != "" {
		r.logged = waiting
		n.cfg.Log.Warn("this manager does not vote yet", "why", waiting)
	}
}

func (n *Node) hear(name string, s *standing) {
	if n.recovery.done || s.Knows != n.boot {
		return
	}
	n.recovery.heard[name] = s
	if s.Admitted.Index > 0 && (n.logID == 0 || n.logID == s.Log) {
		n.logID = s.Log
		n.setPoint(s.Admitted, s.Admitted.Term)
	}
	n.summarizePeers()
}

// setPoint records a recovery point. Each one is safe by itself, so the lowest stands.
func (n *Node) setPoint(point position, term Term) {
	r := &n.recovery
	if r.point == nil {
		r.abstain = max(term, n.term())
		n.raiseTerm(r.abstain)
	}
	if r.point == nil || point.less(*r.point) {
		r.point = &point
	}
}

func (n *Node) checkRecovered() {
	r := &n.recovery
	if r.done || r.point == nil || n.last.less(*r.point) {
		return
	}
	r.done = true
	n.cfg.Log.Info("this manager has caught up and may vote", "term", n.term(), "index", n.last.Index)
	if r.damaged {
		n.onDisk(n.store.repaired, func() { r.damaged = false })
	}
}

const releaseHint = "`causeway managers release`"

func (n *Node) summarizePeers() {
	r, c := &n.recovery, n.peerSummary()
	voters := c.roster.voters()
	switch {
	case len(c.foreign) > 0:
		r.obstacle = fmt.Sprintf("the log on %s is from another cluster than the rest; empty the directory of whichever manager is wrong", list(c.foreign))
	case len(c.missing) > 0:
		r.obstacle = fmt.Sprintf("its disk may be old, so it waits for a leader or for %s; start them, or if they are gone for good run %s", list(c.missing), releaseHint)
		if unknown := slices.DeleteFunc(c.missing, func(name string) bool { return c.roster.find(name) >= 0 }); len(unknown) > 0 {
			r.obstacle += fmt.Sprintf(". Only its settings list %s: take out any that is no manager", list(unknown))
		}
	case len(c.damaged) > 0 && len(c.damaged)+len(c.empty) > len(voters)/2:
		r.obstacle = fmt.Sprintf("the log is damaged on %s, and no whole copy may be left; restore a backup, or accept the loss with %s", list(c.damaged), releaseHint)
	case c.last.Index == 0 && len(c.dissenting) > 0:
		r.obstacle = fmt.Sprintf("the settings of %s list other managers; give all the same list", list(c.dissenting))
	default:
		r.obstacle = ""
		first := r.point == nil
		n.logID = c.log
		n.setPoint(c.last, c.term)
		if first && c.log == 0 && len(voters) > 0 && voters[0] == n.cfg.Self.Name {
			n.found()
		}
	}
}

// found begins a log by handing Raft its first snapshot.
func (n *Node) found() {
	n.logID = cluster.NewNonce()
	n.cfg.Log.Info("founding a new cluster: every manager is empty")
	first := genesis(n.logID, n.cfg.Managers, n.cfg.Machine.Freeze()())
	_ = n.raft.Step(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(idOf(n.cfg.Self.Name)), Term: new(uint64(max(n.term(), 1))), Snapshot: first})
	_ = n.raft.ForgetLeader()
	n.ready()
}

func genesis(log cluster.Nonce, managers []cluster.Address, state []byte) *pb.Snapshot {
	return image{log, rosterOf(1, managers), wire.Compress(state)}.snapshot(position{Term: 1, Index: 1})
}

// Seed writes a new log that begins with the given state into an empty directory.
// The other managers must start empty, and then copy it.
func Seed(fs disk.FS, managers []cluster.Address, state []byte) error {
	return seedStore(fs, genesis(cluster.NewNonce(), managers, state))
}

func (n *Node) hasOtherLog() bool { return n.recovery.foreignLeader != "" && n.leadership == nil }

func (n *Node) waiting() string {
	switch r := &n.recovery; {
	case n.roster.Index > 0 && n.roster.find(n.cfg.Self.Name) < 0:
		return "it is not one of the cluster's managers; add it or stop it"
	case n.hasOtherLog():
		return fmt.Sprintf("its log is from another cluster than that of the leader, %s, so it stores nothing; empty the directory of whichever manager is wrong", r.foreignLeader)
	case r.done && n.last.Index == 0:
		return "it waits for a leader to send it the log"
	case r.done:
		return ""
	case r.point != nil:
		return fmt.Sprintf("it has %d entries of the log, and waits for a leader to send it those up to %d", n.last.Index, r.point.Index)
	case r.obstacle != "":
		return r.obstacle
	}
	return "it has only just started"
}

// Release ends the wait for managers that cannot be heard. This one then
// trusts the best log among those that it hears now. Whatever was committed
// only on the others and on disks that have since forgotten it is lost.
func (n *Node) Release(ctx context.Context) error {
	refusal, err := inLoop(ctx, n, func() error {
		if n.recovery.done {
			return nil
		}
		for name := range n.recovery.heard {
			if n.cfg.Link.Peer(name, link.Main).Silent() > maxSilence {
				delete(n.recovery.heard, name)
			}
		}
		c := n.peerSummary()
		if c.last.Index == 0 {
			return errors.New("no manager in reach has a log; start one that has, or restore a backup")
		}
		if 2*len(c.foreign) > len(c.roster.voters()) { // it could never follow their leader
			return fmt.Errorf("this one is not released, since its log is from another cluster than that on %s; empty the directory of whichever manager is wrong", list(c.foreign))
		}
		n.cfg.Log.Warn("an operator released this manager", "unheard", c.missing, "damaged", c.damaged)
		n.logID = c.log
		n.setPoint(c.last, c.term)
		return nil
	})
	return errors.Join(refusal, err)
}

func list(names []string) string { return strings.Join(names, ", ") }
