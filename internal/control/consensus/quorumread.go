package consensus

import (
	"context"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/base/wait"
)

// ErrNoVote means that this manager's word counts for nothing.
var ErrNoVote = errors.New("this manager does not vote")

// A quorum read needs no leader. An entry is committed only once most voters have it in their logs. So if most voters
// have each applied all that their logs held at some moment after a read began, one of them has applied each entry that
// was committed before. They must agree on who the voters are. Then no later change of membership had been committed, since
// the first needs most of those voters too. model/standing.pml checks this.

// Quorum says whose word makes a quorum read.
type Quorum struct {
	// Roster names the membership.
	Roster uint64
	Voters int
}

// quorumReads is what the loop publishes for CatchUp, which so costs it nothing.
type quorumReads struct {
	// needed is at least the index of each entry in the log, but for those that are Config.Inert.
	needed   atomic.Uint64
	reached  atomic.Pointer[reached]
	advanced wait.Broadcast
}

type reached struct {
	Quorum
	applied uint64
	votes   bool
}

// CatchUp is this manager's part in a quorum read. It returns once the Machine has all that the log held at the call.
func (n *Node) CatchUp(ctx context.Context) (Quorum, error) {
	q := &n.quorumReads
	if !q.reached.Load().votes { // its log may lack what an earlier process stored
		return Quorum{}, ErrNoVote
	}
	needed := q.needed.Load()
	for {
		advanced := q.advanced.Next()
		switch r := q.reached.Load(); {
		case !r.votes:
			return Quorum{}, ErrNoVote
		case r.applied >= needed:
			return r.Quorum, nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return Quorum{}, ctx.Err()
		}
	}
}

// noteAppended runs before entries go to the disk, and so before they can count towards a commit.
func (n *Node) noteAppended(m *pb.Message) {
	needed := max(n.quorumReads.needed.Load(), n.restored)
	for i, e := range m.GetEntries() {
		if i == 0 { // it replaces any entries from there on
			needed = min(needed, e.GetIndex()-1)
		}
		command := commandOf(e)
		inert := command != nil && n.cfg.Inert != nil && n.cfg.Inert(command)
		if !inert {
			needed = e.GetIndex()
		}
	}
	n.quorumReads.needed.Store(needed)
	n.notePending(m.GetEntries())
}

func (n *Node) publishReached() {
	q, me := &n.quorumReads, Member{}
	if i := n.roster.find(n.cfg.Self.Name); i >= 0 {
		me = n.roster.Members[i]
	}
	quorum, isVoter := Quorum{n.roster.Index, len(n.roster.voters())}, me.Name != "" && !me.Learner
	votes := isVoter && n.recovery.done
	lacksEntries := !n.recovery.done && (n.recovery.damaged || n.recovery.point != nil) || n.applied.Index < n.restored
	n.pending.advance(n.applied.Index, quorum, isVoter && !lacksEntries)
	if old := q.reached.Load(); old != nil && old.applied == n.applied.Index && old.votes == votes {
		return
	}
	q.reached.Store(&reached{quorum, n.applied.Index, votes})
	q.advanced.Fire()
}
