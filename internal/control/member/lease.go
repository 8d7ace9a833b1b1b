package member

import (
	"context"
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

// AskQuorum reports whether most managers, or most gateways, grant a wire.Lease before ctx ends. It also returns how
// many gateways it asked. Those are many, so they are asked only if the managers are late, or were the last time.
func (m *Member) AskQuorum(ctx context.Context, receipts wire.Receipts) (granted bool, gatewaysAsked int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	view, grants := m.View(), make(chan electorate)
	question := wire.Lease{Cluster: m.joined.Cluster, Joined: m.joined.Epoch, Receipts: receipts}
	askEach := func(role cluster.Role, names []string) {
		for _, name := range names {
			go m.seekGrant(ctx, name, question, electorate{role, wire.Granted{Voters: len(names)}}, grants)
		}
	}
	askEach(cluster.Manager, view.managerNames())
	headStart := time.NewTimer(timing.QuorumRead)
	defer headStart.Stop()
	if m.managersLate.Load() {
		headStart.Reset(0)
	}
	votes := map[electorate]int{}
	for {
		select {
		case <-ctx.Done():
			return false, gatewaysAsked
		case <-headStart.C:
			gateways := view.gatewayNames()
			gatewaysAsked = len(gateways)
			askEach(cluster.Gateway, gateways)
		case among := <-grants:
			votes[among]++
			if votes[among] > among.Voters/2 {
				m.managersLate.Store(among.role != cluster.Manager)
				return true, gatewaysAsked
			}
		}
	}
}

// seekGrant asks one node until it agrees or ctx ends. One that refuses may only be starting, or behind the log.
func (m *Member) seekGrant(ctx context.Context, name string, question wire.Lease, among electorate, grants chan<- electorate) {
	for pause := timing.Tick; ; pause = min(2*pause, timing.Retry) {
		answer, err := link.Ask[wire.Lease, wire.Granted](ctx, m.peer(name), wire.KindLease, question)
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
