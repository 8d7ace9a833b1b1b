package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// A server whose reboot has been ordered, and has not begun, answers like one that is back. A script would go on to stop its
// partners. So its maintenance ends only once the decisions show that what it was for has happened.

// rebootWait is how long `maintenance off` waits for that before it refuses. It goes on if the servers are down by then,
// since the units of one that never returns are rebuilt only once its maintenance has ended.
const rebootWait = 2 * time.Minute

// awaitReboots returns nil once no server of those given may have its reboot ahead of it.
func (a *app) awaitReboots(ctx context.Context, c *admin.Client, servers []string) error {
	watch, began := rebootWatch{ahead: map[string][]cluster.VerdictKind{}}, time.Now()
	err := a.follow(ctx, func() (string, bool, error) {
		awaited, running, err := watch.awaited(ctx, c, servers)
		progress := "no restart of " + some(awaited) + " has been seen since `maintenance on`: if none is coming, add --no-wait"
		overdue := time.Since(began) >= rebootWait
		if overdue && running {
			err = errors.New(progress)
		}
		return progress, len(awaited) == 0 || overdue, err
	})
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("maintenance stays on: %w", err)
	}
	return nil
}

// rebootWatch follows the decisions, and has which servers have been neither restarted nor repaired since their maintenance began.
// One whose maintenance is older than every decision that is kept is not among them.
type rebootWatch struct {
	read cluster.Epoch
	// ahead has the verdicts that each has got since. The end of one of those repairs nothing: a pause looks just like that.
	ahead map[string][]cluster.VerdictKind
}

func (w *rebootWatch) note(d admin.Decision) {
	action := placement.Action(d.Action)
	restarted := action == placement.ActionJoin || action == placement.ActionOldDisk
	linksFailed := action == placement.ActionDemote || action == placement.ActionDown
	linksRepaired := action == placement.ActionLift && (d.Verdict == cluster.VerdictServer || d.Verdict == cluster.VerdictDown)
	for _, server := range d.Servers {
		since, awaited := w.ahead[server]
		switch {
		case action == placement.ActionMaintenance:
			w.ahead[server] = nil
		case linksFailed && awaited:
			w.ahead[server] = append(since, d.Verdict)
		case restarted, linksRepaired && !slices.Contains(since, d.Verdict):
			delete(w.ahead, server)
		}
	}
	w.read = d.Epoch
}

// awaited returns those of some servers that may have their reboot ahead of them, and whether any of those is not down.
func (w *rebootWatch) awaited(ctx context.Context, c *admin.Client, servers []string) (names []string, running bool, _ error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return nil, false, err
	}
	decisions, err := c.Decisions(ctx, admin.DecisionFilter{Since: w.read})
	if err != nil {
		return nil, false, err
	}
	for _, d := range decisions {
		w.note(d)
	}
	for _, n := range nodes {
		_, ahead := w.ahead[n.Name]
		if ahead && slices.Contains(servers, n.Name) && inState(n, "maintenance") {
			names, running = append(names, n.Name), running || !inState(n, "down")
		}
	}
	return names, running, nil
}

func inState(n admin.Node, state string) bool {
	return slices.Contains(strings.Split(n.State, ","), state)
}
