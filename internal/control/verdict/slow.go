package verdict

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// judgeSpeeds gives and lifts the slow verdicts. The comparison is the servers' own: each tests itself against
// its partners, and reports that it is slow until it passes a burst. The leader speaks for one
// whose port is too full for that. What is added here is the window, and the brake.
// More slow servers than that share a cause, or are a slower kind of machine, and could not all be rebuilt.
// A gateway compares itself with servers, and has a brake of its own.
func (r *round) judgeSpeeds(side matrix.Side) {
	slow := matrix.NewBits(len(r.nodes[side]))
	possible := matrix.NewBits(len(r.nodes[side])) // as with cuts, a verdict must hold however the unknown turn out
	for _, n := range r.nodes[side] {
		p := &r.lives[n.ID]
		alive := !n.Removed && !r.down.has(n)
		known := alive && r.m.Fresh(n.ID) && n.Report.Joined == n.Joined
		says := known && n.Report.Status.Slow != nil || alive && n.Slowness != nil
		p.slow.set(says, r.now)
		p.quick.set(known && !says, r.now)
		slow.Put(n.Index, says)
		possible.Put(n.Index, says || alive && !known)
		switch at, committed := r.index[keyOf(cluster.VerdictSlow, n)]; {
		case committed && says:
			r.Standing[at].State = Holds
		case committed && r.Ready && p.quick.on && n.At-p.quick.since >= r.settings.Window/2:
			r.Standing[at] = Review{State: Cleared, Reason: n.Name + quickAgain[side]}
		}
	}
	tooMany, maybeTooMany := r.tooManySlow(side, slow), r.tooManySlow(side, possible)
	for i := range slow.All() {
		n := r.nodes[side][i]
		_, committed := r.index[keyOf(cluster.VerdictSlow, n)]
		repeated := n.Slowness != nil || !r.silent(n) && n.At > r.lives[n.ID].slow.since+r.settings.Window/4
		switch left := r.lives[n.ID].slow.since + r.settings.Window - r.now; {
		case committed, tooMany && side == gateways:
		case tooMany:
			r.SlowBeyondBrake = append(r.SlowBeyondBrake, n.ID)
		case left > 0 || maybeTooMany || !r.Ready || !repeated:
			r.Pending = append(r.Pending, Pending{verdictOn(cluster.VerdictSlow, n), max(0, left)})
		case side == gateways:
			r.New = append(r.New, r.explainSlowGateway(n))
		default:
			r.New = append(r.New, r.explainSlow(n, r.countServers(slow)))
		}
	}
}

var quickAgain = [2]string{
	servers:  " has passed a burst of work as quickly as its partners.",
	gateways: " is no longer far slower than the servers.",
}

func (r *round) tooManySlow(side matrix.Side, slow matrix.Bits) bool {
	if side == gateways {
		return slow.Count() > r.brake[gateways]
	}
	return r.countServers(slow).OverBrake(r.countServers(r.live[servers]), r.settings)
}

func (r *round) explainSlowGateway(n *matrix.Node) Finding {
	found := n.Report.Status.Slow
	fault := n.Name + " keeps pausing"
	evidence := fmt.Sprintf("It had %s in %v, while %s had none.", words.Count(found.Pauses, "pause"), found.Took, r.list(found.Quicker))
	if found.Behind {
		fault = n.Name + " has too little processor time for its clients"
		evidence = fmt.Sprintf("Most of its requests waited over a second. It was kept from a processor %s in %v, while %s never paused.",
			words.Count(found.Pauses, "time"), found.Took, r.list(found.Quicker))
	}
	if found.Link {
		fault = n.Name + "'s network link is far slower than the servers'"
		evidence = fmt.Sprintf("When full it carried %s a second. %s passed a trial at ten times what its clients got.",
			humanize.IBytes(uint64(float64(found.Bytes)/max(found.Took, 1).Seconds())), r.list(found.Quicker))
	}
	return Finding{
		Verdict:  verdictOn(cluster.VerdictSlow, n),
		Reason:   fault + ", so workstations and load balancers prefer other gateways.",
		Evidence: []string{evidence},
		Rejected: []string{"Not overload: the servers were shown not to share it.", "No fence: it still reaches the servers."},
	}
}

func (r *round) explainSlow(n *matrix.Node, slow ServerCount) Finding {
	few, brake := words.Count(slow.Servers, "server"), Brake(r.live[servers].Count(), r.settings)
	if slow.Servers > brake {
		few, brake = words.Count(slow.Machines, "machine"), r.brake[servers]
	}
	found := n.Slowness
	if found == nil {
		found = n.Report.Status.Slow
	}
	part, step := "disk", "sync"
	if found.Link {
		part, step = "network link", "round trip"
	} else if found.Reads {
		step = "read"
	}
	f := Finding{
		Verdict: verdictOn(cluster.VerdictSlow, n),
		Reason:  fmt.Sprintf("%s's %s has been far slower than its partners' for at least %v, so they write without it.", n.Name, part, r.settings.Window),
		Rejected: []string{
			"Not overload: its partners were shown to do ten times as much in the same time.",
			fmt.Sprintf("Not a shared cause: with %s slow, the brake is at %d.", few, brake),
		},
	}
	if len(found.Quicker) > 0 {
		f.Evidence = []string{fmt.Sprintf("Kept busy for %v, it finished %s and %s. %s passed a trial at ten times that rate.",
			found.Took.Round(time.Millisecond), words.Count(int(found.Steps), step), humanize.IBytes(uint64(found.Bytes)), r.list(found.Quicker))}
	}
	f.Evidence = append(f.Evidence, "It has not passed a burst of work since.")
	return f
}

// behindFullPort reports whether a node is behind a queue, or a server's link has been found slow. A long queue looks like cuts.
func (r *round) behindFullPort(n *matrix.Node) bool {
	return r.leaderVouches(n) || n.Side == servers && n.Report != nil && n.Report.Status.Slow != nil && n.Report.Status.Slow.Link
}

// leaderVouches reports whether the leader knows that a node's reports are only held up.
func (r *round) leaderVouches(n *matrix.Node) bool { return n.Slowness != nil || r.now < n.QueuedUntil }
