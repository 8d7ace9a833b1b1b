package policy

import (
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// wasOnlyCutOff reports whether a server that counts as failed, since `recover` went on without it, has heard of that and has a working disk.
func (b *Planner) wasOnlyCutOff(n *placement.Node) bool {
	if !n.LeftInDoubt() || n.Removed {
		return false
	}
	said, fresh := b.report(n)
	return fresh && !said.DiskFailed && b.Applied(n) >= n.Declared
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
