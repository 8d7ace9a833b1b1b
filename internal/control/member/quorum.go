package member

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// electorate is a set of nodes of which most must agree.
type electorate struct {
	role cluster.Role
	wire.Granted
}

// AskQuorum reports whether most managers, or most gateways, agree to a wire.Latest before ctx ends. It also returns how many
// gateways it asked. Those are many, so they are asked only if the managers are late, or have been.
func (m *Member) AskQuorum(ctx context.Context, receipts wire.Receipts) (granted bool, gatewaysAsked int) {
	for !granted && ctx.Err() == nil {
		granted, gatewaysAsked = m.askQuorumOf(ctx, m.View(), receipts)
	}
	return granted, gatewaysAsked
}

// askQuorumOf gives up once the managers or the gateways are no longer those of the view.
func (m *Member) askQuorumOf(ctx context.Context, view *View, receipts wire.Receipts) (granted bool, gatewaysAsked int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, grants := time.Now(), make(chan electorate)
	question := wire.Latest{Cluster: m.joined.Cluster, Joined: m.joined.Epoch, Receipts: receipts}
	askEach := func(role cluster.Role, names []string) {
		for _, name := range names {
			go m.seekGrant(ctx, name, question, electorate{role, wire.Granted{Voters: len(names)}}, grants)
		}
	}
	askEach(cluster.Manager, view.managerNames())
	headStart := time.NewTimer(timing.QuorumRead)
	defer headStart.Stop()
	if m.slowQuorums.steady() {
		headStart.Reset(0)
	}
	review := time.NewTicker(timing.Retry)
	defer review.Stop()
	votes := map[electorate]int{}
	for {
		select {
		case <-ctx.Done():
			return false, gatewaysAsked
		case <-review.C:
			if !view.hasVotersOf(m.View()) {
				return false, gatewaysAsked
			}
		case <-headStart.C:
			gateways := view.gatewayNames()
			gatewaysAsked = len(gateways)
			askEach(cluster.Gateway, gateways)
		case among := <-grants:
			votes[among]++
			if votes[among] <= among.Voters/2 {
				continue
			}
			if among.role == cluster.Manager {
				m.slowQuorums.note(time.Since(began))
			} else {
				m.slowQuorums.noteMissed()
			}
			return true, gatewaysAsked
		}
	}
}

// seekGrant asks one node until it agrees or ctx ends. One that refuses may only be starting, or behind the log.
func (m *Member) seekGrant(ctx context.Context, name string, question wire.Latest, among electorate, grants chan<- electorate) {
	for pause := timing.Tick; ; pause = min(2*pause, timing.Retry) {
		answer, err := link.Ask[wire.Latest, wire.Granted](ctx, m.peer(name), wire.KindLatest, question)
		if err == nil {
			if answer.Voters > 0 && among.role == cluster.Manager {
				among.Granted = answer
			}
			break
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
	select {
	case grants <- among:
	case <-ctx.Done():
	}
}

func (v *View) hasVotersOf(other *View) bool {
	return slices.Equal(v.managerNames(), other.managerNames()) && slices.Equal(v.gatewayNames(), other.gatewayNames())
}

func (v *View) managerNames() (names []string) {
	for _, a := range v.Managers {
		names = append(names, a.Name)
	}
	return names
}

// gatewayNames includes those that are down, or the few on one side of a cut could pass for most.
func (v *View) gatewayNames() (names []string) {
	for _, n := range v.nodes {
		if n.Role == cluster.Gateway {
			names = append(names, n.Name)
		}
	}
	return names
}
