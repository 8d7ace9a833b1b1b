package policy

import (
	"fmt"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
)

// Each time that a fault comes back, it must stay clear for one more Calm before its verdict is lifted, up to
// maxRelapses. The cap lets a healed cluster return to normal within the promised 30 s.
const maxRelapses = 3

// fault is this leader's memory of one verdict, kept for a Cooldown after it is lifted.
type fault struct {
	verdict.Review
	stands bool
	// since is when the verdict began to stand, seen when it last stood, and
	// uncleared when it was last anything but Cleared.
	since, seen, uncleared time.Duration
	relapses               int
}

// review brings the faults up to date with the log and the classifier.
func (b *Planner) review(standing []placement.Standing) {
	for i, v := range standing {
		key := verdict.KeyOf(v.Verdict)
		f := b.faults[key]
		if f == nil {
			f = &fault{relapses: -1}
			b.faults[key] = f
		}
		if !f.stands {
			*f = fault{stands: true, since: b.now, uncleared: b.now, relapses: f.relapses + 1}
		}
		// Being down explains a server's cuts, so that time does not count towards evacuating it.
		if v.Kind == cluster.VerdictServer && b.state.Node(key.Server).Down {
			f.since = b.now
		}
		f.Review, f.seen = b.result.Standing[i], b.now
		if f.State != verdict.Cleared {
			f.uncleared = b.now
		}
	}
	for key, f := range b.faults {
		f.stands = f.seen == b.now
		if b.now-f.seen > b.state.Settings().Cooldown {
			delete(b.faults, key)
		}
	}
}

// standing returns the fault with that key, or nil if no such verdict stands.
func (b *Planner) standing(key verdict.Key) *fault {
	if f := b.faults[key]; f != nil && f.stands {
		return f
	}
	return nil
}

var settleActions = map[cluster.VerdictKind]placement.Action{
	cluster.VerdictLink:      placement.ActionDetour,
	cluster.VerdictServer:    placement.ActionDemote,
	cluster.VerdictGateway:   placement.ActionFence,
	cluster.VerdictAmbiguous: placement.ActionHold,
	cluster.VerdictDown:      placement.ActionDown,
	cluster.VerdictSlow:      placement.ActionSideline,
}

// settle commits the new verdicts, each with its immediate reaction.
func (b *Planner) settle(standing []placement.Standing) []placement.Reaction {
	blamed := map[cluster.NodeID]bool{}
	for _, f := range b.result.New {
		if f.Kind == cluster.VerdictServer {
			blamed[f.Servers[0]] = true
		}
	}
	var reactions []placement.Reaction
	for _, f := range b.result.New {
		if b.accusesNeededGateway(f.Verdict) {
			continue
		}
		r := placement.Reaction{Settle: &f.Verdict, Action: settleActions[f.Kind], Reason: f.Reason, Evidence: f.Evidence, Alternatives: f.Rejected}
		for _, i := range f.Replaces {
			r.Lift = append(r.Lift, standing[i].Epoch)
		}
		if f.Kind == cluster.VerdictServer {
			r.Swap = b.demote(f.Servers[0], blamed)
		}
		reactions = append(reactions, r)
	}
	return reactions
}

// lift ends the verdicts that have cleared. One that keeps coming back must stay clear for longer.
func (b *Planner) lift(standing []placement.Standing) []placement.Reaction {
	var reactions []placement.Reaction
	for i, v := range standing {
		review := b.result.Standing[i]
		if review.State != verdict.Cleared {
			continue
		}
		f := b.faults[verdict.KeyOf(v.Verdict)]
		wait := time.Duration(min(f.relapses, maxRelapses)) * b.state.Settings().Calm
		// A server that is down is not resynced, and a fence must not shut the only way in.
		if v.Kind == cluster.VerdictDown || v.Kind == cluster.VerdictGateway && !b.someGatewayServes() {
			wait = 0
		}
		if b.now-f.uncleared < wait {
			continue
		}
		r := placement.Reaction{Lift: []cluster.Epoch{v.Epoch}, Verdict: v.Kind, Action: placement.ActionLift, Reason: review.Reason,
			Evidence: []string{ends(v)}}
		if v.Kind == cluster.VerdictGateway {
			r.Action = placement.ActionReadmit
		}
		if wait > 0 {
			r.Evidence = append(r.Evidence, fmt.Sprintf("It had come back %s, so it had to stay calm for %s more.", words.Count(f.relapses, "time"), wait))
		}
		reactions = append(reactions, r)
	}
	return reactions
}

func ends(v placement.Standing) string {
	return fmt.Sprintf("This ends the verdict of epoch %d: %s", v.Epoch, v.Reason)
}

// someGatewayServes reports whether an unfenced gateway is known to reach every server that is not down.
func (b *Planner) someGatewayServes() bool {
	for _, g := range b.openGateways() {
		r, _ := b.matrix.Latest(g.ID)
		serves := !g.Draining
		for _, id := range r.NoRoute {
			if n := b.state.Node(id); n != nil && n.Role == cluster.Server && !n.Down && !n.Removed {
				serves = false
			}
		}
		if serves {
			return true
		}
	}
	return false
}

func (b *Planner) failedDisks() []placement.Reaction {
	var reactions []placement.Reaction
	for _, n := range b.state.Nodes() {
		r, _ := b.matrix.Latest(n.ID)
		if r == nil || !r.Status.DiskFailed || r.Joined != n.Joined || n.Role != cluster.Server || n.DiskLost || n.Removed {
			continue
		}
		reactions = append(reactions, placement.Reaction{DiskFailed: n.ID, Joined: n.Joined, Action: placement.ActionDiskLost,
			Reason:   fmt.Sprintf("%s's disk failed, so its partners write alone and its units are rebuilt elsewhere at once.", n.Name),
			Evidence: []string{fmt.Sprintf("%s itself reported a failed write or sync.", n.Name)}})
	}
	return reactions
}

// ProbedDown returns the reaction to put in a command with the survivors'
// Changes, once probers have failed to reach a node. It does nothing if the node is already down.
func (b *Clerk) ProbedDown(down cluster.NodeID, askers, probers []cluster.NodeID) placement.Reaction {
	return b.downOnRequest(down, down, askers, fmt.Sprintf("%s, asked on the spot, could not reach it either.", b.state.List(probers)))
}

// Ended is like ProbedDown, for a node whose port has refused everybody. Another of its rack may have been the one accused.
func (b *Clerk) Ended(down, accused cluster.NodeID, askers []cluster.NodeID) placement.Reaction {
	return b.downOnRequest(down, accused, askers, "Its port refused every node that tried it, so its process has ended or a firewall shuts it off.")
}

// RackDown is like ProbedDown, for each server of a rack that is given up as one. Only one of them was accused.
func (b *Clerk) RackDown(down, accused, asker cluster.NodeID, probers []cluster.NodeID) placement.Reaction {
	return b.downOnRequest(down, accused, []cluster.NodeID{asker},
		fmt.Sprintf("No server of rack %s answers anybody. %s tried them on the spot.", b.state.Node(down).Rack, b.state.List(probers)))
}

func (b *Clerk) downOnRequest(down, accused cluster.NodeID, askers []cluster.NodeID, confirmation string) placement.Reaction {
	v := &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{down}}
	name := b.state.Name(down)
	return placement.Reaction{
		Settle: v, Action: placement.ActionDown,
		Reason: fmt.Sprintf("Nobody reaches %s, so its partners may write alone.", name),
		Evidence: []string{
			fmt.Sprintf("%s found no route to %s, even by a detour.", b.state.List(askers), b.state.Name(accused)),
			confirmation,
		},
		Alternatives: []string{
			"Waiting for a full window: writes would stall for that long, and a mistake costs only a resync.",
			fmt.Sprintf("Moving its units now: a reboot would copy them for nothing, so they stay for %s.", b.state.Settings().RebuildAfter),
		},
	}
}
