package consensus

import (
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"
)

// pendingEntries lists the entries of the log that have a Config.Subject, or change the membership, until they are applied.
type pendingEntries struct {
	mu      sync.Mutex
	entries []pendingEntry
	quorum  Quorum
	// answers is set if this manager is among the voters, and has no sign that its log lacks what it once stored.
	answers bool
}

type pendingEntry struct {
	index          uint64
	subject        string
	changesMembers bool
}

// Settled reports whether the Machine has every entry about a subject that the log holds. It is CatchUp for that one subject,
// but needs no working disk, and no vote. So it is wrong on a disk that was reverted, until this manager finds that out.
//
// One unapplied change of membership does no harm. It adds or removes one voter, so most of the old and most of the new have one in
// common. That one's log has whichever was committed first: an entry about the subject, or a second change.
func (n *Node) Settled(subject string) (_ Quorum, settled bool) {
	p := &n.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	changes := 0
	for _, e := range p.entries {
		if e.subject == subject {
			return p.quorum, false
		}
		if e.changesMembers {
			changes++
		}
	}
	return p.quorum, p.answers && changes <= 1
}

// notePending runs before entries go to the disk, and so before they can count towards a commit.
func (n *Node) notePending(entries []*pb.Entry) {
	if len(entries) == 0 || n.cfg.Subject == nil {
		return
	}
	var added []pendingEntry
	for _, e := range entries {
		entry := pendingEntry{index: e.GetIndex(), changesMembers: e.GetType() != pb.EntryNormal}
		if command := commandOf(e); command != nil {
			entry.subject = n.cfg.Subject(command)
		}
		if entry.changesMembers || entry.subject != "" {
			added = append(added, entry)
		}
	}
	p := &n.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	replaced := func(e pendingEntry) bool { return e.index >= entries[0].GetIndex() }
	p.entries = append(slices.DeleteFunc(p.entries, replaced), added...)
}

func (p *pendingEntries) advance(applied uint64, quorum Quorum, answers bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.entries = slices.DeleteFunc(p.entries, func(e pendingEntry) bool { return e.index <= applied })
	p.quorum, p.answers = quorum, answers
}
