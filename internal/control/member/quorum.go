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

// grant is a manager's or a gateway's vote.
type grant struct {
	role cluster.Role
	vote vote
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
	began, grants := time.Now(), make(chan grant)
	question := wire.Latest{Cluster: m.joined.Cluster, Joined: m.joined.Epoch, Receipts: receipts}
	ballots := map[cluster.Role]ballot{}
	askEach := func(role cluster.Role, names []string) {
		ballots[role] = newBallot(len(names))
		for _, name := range names {
			go m.seekGrant(ctx, name, question, role, grants)
		}
	}
	askEach(cluster.Manager, view.managerNames())
	headStart := time.NewTimer(m.managersHeadStart())
	defer headStart.Stop()
	review := time.NewTicker(timing.Retry)
	defer review.Stop()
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
		case g := <-grants:
			carried := ballots[g.role].add(g.vote)
			if !carried {
				continue
			}
			if g.role == cluster.Manager {
				m.slowQuorums.note(time.Since(began))
			} else {
				m.noteMissedQuorum(time.Since(began))
			}
			return true, gatewaysAsked
		}
	}
}

// managersHeadStart is how long the managers have before the gateways are asked too.
func (m *Member) managersHeadStart() time.Duration {
	if m.slowQuorums.steady() || m.rounds.Late() {
		return 0
	}
	return m.rounds.patienceNow()
}

// noteMissedQuorum takes one that the gateways have made. They may only have been the quicker.
func (m *Member) noteMissedQuorum(took time.Duration) {
	m.slowQuorums.noteMissed()
	if took >= m.rounds.patienceNow() {
		m.rounds.noteLate()
	}
}

// seekGrant asks one node until it agrees or ctx ends. One that refuses may only be starting, or behind the log.
func (m *Member) seekGrant(ctx context.Context, name string, question wire.Latest, role cluster.Role, grants chan<- grant) {
	g := grant{role: role}
	for pause := timing.Tick; ; pause = min(2*pause, timing.Retry) {
		answer, err := link.Ask[wire.Latest, wire.Granted](ctx, m.peer(name), wire.KindLatest, question)
		if err == nil {
			g.vote = answer
			break
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
	select {
	case grants <- g:
	case <-ctx.Done():
	}
}

func (v *View) majority() int { return len(v.Managers)/2 + 1 }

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
