package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// Raft's own time-out must outlast an election on slow disks, or none would ever finish. So it is too long to wait for
// when a server dies with the leader. Followers that stop hearing a leader therefore make one early try each, in turn.
//
// That is safe at any time, since no read rests on a lease. It seldom unseats a leader that lives: a try begins
// with a pre-vote, which fails unless most managers have stopped hearing it.
const (
	// forgetTicks is the silence after which a follower would vote for another.
	forgetTicks = 8
	// turnTicks separates the tries from that, and from each other.
	turnTicks = 2
)

// replaceSilentLeader runs at each tick of a manager that does not lead.
func (n *Node) replaceSilentLeader(mayCampaign bool) {
	t := &n.timers
	if leader := n.raft.BasicStatus().Lead; t.quiet >= forgetTicks && leader != raft.None {
		_ = n.raft.ForgetLeader()
		others := slices.DeleteFunc(n.roster.voters(), func(name string) bool { return idOf(name) == leader })
		t.turn = t.quiet + turnTicks*(1+slices.Index(others, n.cfg.Self.Name))
	}
	if t.quiet == t.turn && mayCampaign {
		_ = n.raft.Campaign() // fails only for a manager that does not vote
	}
}
