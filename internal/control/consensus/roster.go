package consensus

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Member is a manager that the log knows.
type Member struct {
	cluster.Address
	// Learner is set while a new manager copies the log. It has no vote.
	Learner bool
}

// roster is the membership as of the entry at Index. Its slices are never changed in place.
type roster struct {
	Index   uint64
	Members []Member
	// Former names the latest managers to have been removed. Settings may still list them.
	Former []string `cbor:",omitempty"`
}

// keptFormer bounds roster.Former.
const keptFormer = 64

// followedBy returns the roster that a change of membership at an index leads to.
func (r roster) followedBy(index uint64, members []Member) roster {
	next := roster{Index: index, Members: members}
	former := slices.Clone(r.Former)
	for _, m := range r.Members {
		former = append(former, m.Name)
	}
	former = slices.DeleteFunc(former, func(name string) bool { return next.find(name) >= 0 })
	next.Former = former[max(0, len(former)-keptFormer):]
	return next
}

func rosterOf(index uint64, managers []cluster.Address) roster {
	r := roster{Index: index}
	for _, a := range managers {
		r.Members = append(r.Members, Member{Address: a})
	}
	return r
}

func (r roster) find(name string) int {
	return slices.IndexFunc(r.Members, func(m Member) bool { return m.Name == name })
}

func (r roster) without(name string) []Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Name == name })
}

// voters returns the sorted names of the members that vote.
func (r roster) voters() []string {
	var names []string
	for _, m := range r.Members {
		if !m.Learner {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r roster) confState() *pb.ConfState {
	cs := &pb.ConfState{}
	for _, m := range r.Members {
		if m.Learner {
			cs.Learners = append(cs.Learners, idOf(m.Name))
		} else {
			cs.Voters = append(cs.Voters, idOf(m.Name))
		}
	}
	return cs
}

// idOf gives a manager's Raft ID. Raft forbids reusing an ID because the new
// holder has forgotten the old one's promises; recovery.go covers that case.
func idOf(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()>>2 + 1 // clear of the IDs that Raft reserves
}

func (n *Node) setRoster(r roster) {
	n.roster = r
	for _, m := range r.Members {
		n.learn(m.Address)
	}
}

// Add makes a manager a member, or records a member's new address. If ctx ends first, calling again carries on.
//
// A new manager gets its vote only once it has caught up, so it cannot cost the quorum. And it is not listed at all
// until it has answered, since a peer summary waits for every member: a learner may have been given its vote since.
func (n *Node) Add(ctx context.Context, term Term, a cluster.Address) error {
	asked := time.Now()
	err := n.changeRoster(ctx, term, func() (pb.ConfChangeType, Member, error) {
		if i := n.roster.find(a.Name); i >= 0 {
			return pb.ConfChangeUpdateNode, Member{a, n.roster.Members[i].Learner}, n.checkMove(n.roster.Members[i], a.Addr, asked)
		}
		n.learn(a)
		p := n.peer(a.Name)
		if p.answered.Before(asked) {
			n.greet(p)
			return 0, Member{}, errNotYet
		}
		// It may have answered over a connection that it made itself.
		return pb.ConfChangeAddLearnerNode, Member{a, true}, checkAddress(a.Name, p.addr, a.Addr)
	})
	if err != nil {
		return err
	}
	goal := n.Status().Applied
	return n.changeRoster(ctx, term, func() (pb.ConfChangeType, Member, error) {
		if n.roster.find(a.Name) < 0 {
			return 0, Member{}, fmt.Errorf("%s was removed before it caught up", a.Name)
		}
		if n.raft.Status().Progress[idOf(a.Name)].Match < goal {
			return 0, Member{}, errNotYet
		}
		return pb.ConfChangeAddNode, Member{Address: a}, nil
	})
}

// checkMove refuses a new address for a member that says it runs at another. One that has moved may not be able to answer.
func (n *Node) checkMove(m Member, to string, asked time.Time) error {
	if to == m.Addr {
		return nil
	}
	runsAt := n.cfg.Self.Addr
	if m.Name != n.cfg.Self.Name {
		p := n.peer(m.Name)
		if p.answered.Before(asked) && time.Since(asked) > 2*helloTimeout {
			return nil
		} else if p.answered.Before(asked) {
			n.greet(p)
			return errNotYet
		}
		runsAt = p.addr
	}
	return checkAddress(m.Name, runsAt, to)
}

func checkAddress(name, runsAt, to string) error {
	if runsAt != to {
		return fmt.Errorf("%s runs at %s, and not at %s: start it at its new address first, and give the one in its settings", name, runsAt, to)
	}
	return nil
}

// Remove takes a manager out, unless those left could not form a quorum now.
func (n *Node) Remove(ctx context.Context, term Term, name string) error {
	// After this, every member that works holds the entry before the change.
	probe := n.commit(ctx, term, nil)
	if probe.err != nil {
		return probe.err
	}
	tries := 0
	return n.changeRoster(ctx, term, func() (pb.ConfChangeType, Member, error) {
		i := n.roster.find(name)
		if i < 0 {
			return 0, Member{}, fmt.Errorf("%s is not one of the managers", name)
		}
		left := roster{Members: n.roster.without(name)}.voters()
		if len(left) == 0 {
			return 0, Member{}, fmt.Errorf("%s is the last manager; add another first", name)
		}
		progress := n.raft.Status().Progress
		behind := slices.DeleteFunc(slices.Clone(left), func(v string) bool { return progress[idOf(v)].Match >= probe.at.Index })
		if len(left)-len(behind) > len(left)/2 {
			return pb.ConfChangeRemoveNode, n.roster.Members[i], nil
		}
		if tries++; tries < stallTicks {
			return 0, Member{}, errNotYet
		}
		return 0, Member{}, fmt.Errorf("without %s there would be no quorum; first start or remove %s", name, list(behind))
	})
}

var errNotYet = errors.New("not yet")

// changeRoster commits one change of membership. The loop runs plan when no
// other change is under way, and again for as long as it returns errNotYet.
func (n *Node) changeRoster(ctx context.Context, term Term, plan func() (pb.ConfChangeType, Member, error)) error {
	p := &proposal{term: term, done: make(chan outcome, 1)}
	for {
		refusal, err := inLoop(ctx, n, func() error { return n.proposeChange(p, plan) })
		if err != nil {
			return err
		}
		var retry <-chan time.Time
		if errors.Is(refusal, errNotYet) {
			retry = time.After(tick)
		} else if refusal != nil {
			return refusal
		}
		select {
		case <-retry:
		case o := <-p.done:
			return o.err
		case <-ctx.Done():
			return ctx.Err()
		case <-n.ctx.Done():
			return ErrStopped
		}
	}
}

func (n *Node) proposeChange(p *proposal, plan func() (pb.ConfChangeType, Member, error)) error {
	n.ready()
	l := n.leadership
	if l == nil || l.term != p.term {
		return ErrNotLeader
	}
	// Raft would silently drop a change made while another may be unapplied.
	if l.end == nil || l.waiting[l.change] != nil {
		return errNotYet
	}
	kind, member, err := plan()
	if err != nil {
		return err
	}
	members := n.roster.without(member.Name)
	if kind != pb.ConfChangeRemoveNode {
		members = append(members, member)
	}
	l.tickets++
	change := &pb.ConfChange{Type: &kind, NodeId: new(idOf(member.Name)), Id: new(l.tickets), Context: wire.Marshal(members)}
	if errors.Is(n.raft.ProposeConfChange(change), raft.ErrProposalDropped) {
		return ErrNotLeader
	}
	l.change, l.waiting[l.tickets] = l.tickets, p
	return nil
}
