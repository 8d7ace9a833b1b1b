package chaos

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// replacement is a server's disk that was emptied or reverted, and the epoch at
// which the log counted no only copy on it.
type replacement struct {
	server string
	epoch  cluster.Epoch
}

// overruleLateApprovals acts as the operator in the one case that needs one.
//
// A server's request to write alone may commit after its death, and so after
// its disk was judged expendable. The cluster then finds an only copy on an old
// disk, and rightly refuses to serve: it cannot know that the approval was never
// used. We do know, so we accept the other copy, and the history must show no loss.
// An acceptance shuts a volume's clients out, so warn is called before each. It runs until ctx ends.
func overruleLateApprovals(ctx context.Context, target Target, replaced []replacement, warn func(volume string)) {
	accepted := false
	for len(replaced) > 0 && wait.Sleep(ctx, time.Second) {
		client := target.Admin()
		if accepted {
			discardAside(ctx, client, target.Fleet().Servers)
		}
		for _, r := range replaced {
			// Without a leader these calls fail, and are made again.
			if !r.refused(ctx, client) {
				continue
			}
			decisions, _ := client.Decisions(ctx, admin.DecisionFilter{Since: r.epoch, Changes: true})
			for _, late := range r.lateApprovals(decisions) {
				risks, _ := client.Stuck(ctx, late.Copies[1])
				if risks = slices.DeleteFunc(risks, func(risk admin.Risk) bool { return risk.Unit != late.ID }); len(risks) > 0 {
					warn(risks[0].Volume)
					_, _ = client.AcceptLoss(ctx, late.Copies[1], risks)
					accepted = true
				}
			}
		}
	}
}

// discardAside gives up the copies that were passed over, so that their servers can be refilled.
func discardAside(ctx context.Context, client *admin.Client, servers []string) {
	for _, server := range servers {
		if copies, _ := client.Aside(ctx, server); len(copies) > 0 {
			_, _ = client.DiscardAside(ctx, server, copies) // it is tried again in a second
		}
	}
}

// refused reports whether units wait because of the server's disk. One that is merely
// out of reach is offered for acceptance too, but may have used its approvals since.
func (r replacement) refused(ctx context.Context, client *admin.Client) bool {
	status, err := client.Status(ctx)
	return err == nil &&
		slices.ContainsFunc(status.Waits, func(w admin.Wait) bool { return w.Node == r.server && w.For == "" }) &&
		!slices.ContainsFunc(status.Waits, func(w admin.Wait) bool { return w.For == r.server })
}

// lateApprovals returns the units that the server won while it was dead, and has had alone ever since.
func (r replacement) lateApprovals(since []admin.Decision) map[cluster.UnitID]admin.Change {
	late, dead := map[cluster.UnitID]admin.Change{}, true
	for _, d := range since {
		action := placement.Action(d.Action)
		if (action == placement.ActionJoin || action == placement.ActionOldDisk) && slices.Contains(d.Servers, r.server) {
			dead = false
		}
		for _, c := range d.Changes {
			if c.Current > 1 || c.Copies[0] != r.server {
				delete(late, c.ID)
			} else if dead && (action == placement.ActionDegrade || action == placement.ActionDrop) {
				late[c.ID] = c
			}
		}
	}
	return late
}
