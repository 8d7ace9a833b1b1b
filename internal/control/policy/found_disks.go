package policy

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// wasOnlyCutOff reports whether a server that `recover` went on without has heard of that, and has a working disk.
func (b *Planner) wasOnlyCutOff(n *placement.Node) bool {
	return b.state.MayOnlyBeCutOff(n) && b.belies(n)
}

// belies reports whether a server whose disk was declared lost has heard of that, and reports a working disk all the same.
func (b *Planner) belies(n *placement.Node) bool {
	if !n.DeclaredLost() || n.Removed {
		return false
	}
	said, fresh := b.report(n)
	return fresh && !said.DiskFailed && !said.DiskHung && b.Applied(n) >= n.Declared
}

// addForDeclared adds a unit that is short of a copy which such a server may have. Only a start ends an operator's declaration,
// so no loss is offered first. offer may still be asked for. It reports false if there is no such server.
func (b *Planner) addForDeclared(g waitGroups, u *placement.Unit, offer cluster.NodeID, offerIsAtHand bool) bool {
	n := b.state.Node(u.Primary)
	if !u.Lost || u.LostBoot != n.Boot || !b.belies(n) {
		at := slices.IndexFunc(u.StaleCopies(), func(id cluster.NodeID) bool { return b.belies(b.state.Node(id)) })
		if at < 0 || offerIsAtHand {
			return false
		}
		n = b.state.Node(u.StaleCopies()[at])
	}
	g.add(u, Wait{Server: u.Primary, For: n.ID, Or: offer},
		"No current copy is at hand, but %s is running, and reports that the disk which was declared lost works: restart %[1]s, so that its copy counts again.", n.Name)
	return true
}

// foundDisks puts such servers back in service. Below level 9 only a restart can: see noteFoundDisks.
func (b *Planner) foundDisks() (reactions []placement.Reaction) {
	for _, n := range b.state.Nodes() {
		if b.wasOnlyCutOff(n) && b.state.Level() >= 9 {
			reactions = append(reactions, placement.Reaction{DiskFound: n.ID, Declared: n.Declared, Action: placement.ActionJoin,
				Reason:   fmt.Sprintf("%s is back in service, with the disk that the cluster went on without.", n.Name),
				Evidence: []string{fmt.Sprintf("%s has not restarted, and reports that its disk works.", n.Name)}})
		}
	}
	return reactions
}

func (b *Planner) noteFoundDisks(notes []string) []string {
	for _, n := range b.nodes(cluster.Server) {
		if b.wasOnlyCutOff(n) && b.state.Level() < 9 {
			notes = append(notes, fmt.Sprintf("%s was only cut off when the cluster went on without it, and counts as failed until it starts again: restart it.", n.Name))
		}
	}
	return notes
}
