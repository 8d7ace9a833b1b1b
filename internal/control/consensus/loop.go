package consensus

import (
	"cmp"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Time is counted in ticks, and a ticker drops the ticks that a starved or
// paused process misses, so such a process blames nobody for the silence.
const (
	tick           = 25 * time.Millisecond
	heartbeatTicks = 2
	// Raft campaigns after one to two times this much silence. See also election.go.
	electionTicks = 24
	// stallTicks is how long a disk may make no progress before its manager
	// stops leading and campaigning.
	stallTicks = 40
	// hungTicks is how long a disk, or a leader's entries, may make no progress before that is reported.
	hungTicks = 200
	// recoverTicks is how often a manager that does not vote yet asks the others.
	recoverTicks = 4
	// maxStoreJobs is the backlog at which a follower stops taking entries.
	maxStoreJobs = 256
)

// position names a log entry. Of two logs, the one that ends at the higher
// position is the more up to date.
type position struct {
	Term  Term
	Index uint64
}

func (p position) less(o position) bool {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index)) < 0
}

func positionOf(e interface {
	GetTerm() uint64
	GetIndex() uint64
}) position {
	return position{Term(e.GetTerm()), e.GetIndex()}
}

// timers counts ticks.
type timers struct {
	all     int
	quiet   int // since the leader was last heard
	turn    int // the value of quiet at which to campaign early, or zero
	stalled int // with work for the disk and none finished
	idle    int // with no work for the disk
	// undecided is how long a leader has had entries to commit, while its commit index has stayed at committed.
	undecided int
	committed uint64
}

func (n *Node) run() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	n.recover()
	for {
		// While the disk is busy, proposals collect and then share one write.
		proposals := n.proposals
		if n.leadership != nil && n.durable.Index < n.last.Index && n.storing.backlog() > 1 {
			proposals = nil
		}
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
			n.tick()
		case p := <-proposals:
			n.propose(p, n.proposals)
		case p := <-n.confirmations:
			n.propose(p, n.confirmations)
		case f := <-n.events:
			f()
			for range len(n.events) {
				(<-n.events)()
			}
		}
		n.ready()
		n.publish()
	}
}

func (n *Node) tick() {
	n.timers.all++
	n.timers.quiet++
	n.timers.stalled++
	if n.storing.backlog() == 0 {
		n.timers.stalled = 0
	}
	n.watchProgress()
	stalled := n.timers.stalled > stallTicks
	switch {
	case n.leadership != nil:
		n.timers.quiet, n.timers.turn = 0, 0
		n.raft.Tick()
		if stalled {
			n.yield()
		}
	case n.recovery.done && !stalled:
		n.raft.Tick()
		n.replaceSilentLeader(true)
	default: // without ticks Raft never campaigns
		n.replaceSilentLeader(false)
	}
	if n.timers.all%recoverTicks == 0 {
		n.recover()
	}
}

// yield hands the leadership to a voter that has stored what this manager's
// disk has not. If every disk is as slow, there is none and nothing changes.
func (n *Node) yield() {
	best, match := raft.None, n.durable.Index
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if !pr.IsLearner && pr.RecentActive && pr.Match > match && id != idOf(n.cfg.Self.Name) {
			best, match = id, pr.Match
		}
	})
	if s := n.raft.BasicStatus(); best != raft.None && s.LeadTransferee == raft.None && s.GetCommit() > n.durable.Index {
		n.cfg.Log.Warn("giving up the leadership: this manager's disk has stalled", "to", n.nameOf(best))
		n.raft.TransferLeader(best)
	}
}

// ready hands out the work that Raft has for the network, disk and state machine.
func (n *Node) ready() {
	for n.raft.HasReady() {
		rd := n.raft.Ready()
		if l := n.leadership; l != nil {
			l.reads = append(l.reads, rd.ReadStates...)
		}
		for _, m := range rd.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				n.save(m)
			case raft.LocalApplyThread:
				n.apply(m)
			default:
				n.send(m)
			}
		}
	}
	n.trackLeadership()
	if l := n.leadership; l != nil {
		l.finishReads(n.applied.Index)
	}
	n.checkRecovered()
}

func (n *Node) save(m *pb.Message) {
	snapshot := m.GetSnapshot()
	if snapshot != nil {
		n.last = positionOf(snapshot.GetMetadata())
		n.restored = n.last.Index
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		n.last = positionOf(entries[len(entries)-1])
	}
	n.noteAppended(m)
	last := n.last
	n.onDisk(func() error { return n.store.save(m) }, func() {
		n.durable = last
		if snapshot != nil {
			n.restore(snapshot)
		}
		n.deliver(m.GetResponses())
	})
}

// onDisk runs write after all earlier ones, and then has the loop run done.
func (n *Node) onDisk(write func() error, done func()) {
	n.storing.add(func() {
		if err := write(); err != nil {
			// What a failed write or sync left on the disk is unknown, so nothing more may be promised.
			n.stop(fmt.Errorf("cannot write the managers' log: %w; repair or replace the disk, then start this manager again", err))
			return
		}
		n.post(func() {
			n.timers.stalled, n.timers.idle = 0, 0
			done()
		})
	})
}

// deliver sends the messages that had to wait for the disk or the state machine.
func (n *Node) deliver(messages []*pb.Message) {
	for _, m := range messages {
		if m.GetTo() == idOf(n.cfg.Self.Name) {
			_ = n.raft.Step(m) // fails only if this manager has been removed
		} else {
			n.send(m)
		}
	}
}

// raiseTerm makes Raft a follower in the term, if that is higher than its own.
// Any message from a later term has that effect.
func (n *Node) raiseTerm(term Term) {
	if term > n.term() {
		_ = n.raft.Step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(uint64(term))})
	}
}

func (n *Node) term() Term { return Term(n.raft.BasicStatus().GetTerm()) }

func (n *Node) publish() {
	n.publishReached()
	raftStatus := n.raft.BasicStatus()
	s := &Status{
		Term:      Term(raftStatus.GetTerm()),
		Leader:    n.nameOf(raftStatus.Lead),
		Leading:   n.leadership != nil && n.leadership.end != nil,
		Applied:   n.applied.Index,
		Members:   n.roster.Members,
		Former:    n.roster.Former,
		Waiting:   n.waiting(),
		OtherLog:  n.hasOtherLog(),
		LogLost:   n.recovery.damaged || n.last.Index == 0,
		Stalled:   n.stalled(),
		Undecided: n.timers.undecided > hungTicks,
	}
	if old := n.status.Swap(s); old != nil && old.Leader != s.Leader {
		n.cfg.Log.Info("the leader changed", "leader", s.Leader, "term", s.Term)
	}
}
