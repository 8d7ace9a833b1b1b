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

// rebootWait is how long `maintenance off` waits for that before it refuses.
const rebootWait = 2 * time.Minute

// awaitReboots returns nil once no server of those given may have its reboot ahead of it.
func (a *app) awaitReboots(ctx context.Context, c *admin.Client, servers []string) error {
	watch, began := rebootWatch{ahead: map[string]bool{}}, time.Now()
	err := a.follow(ctx, func() (string, bool, error) {
		running, err := watch.stillRunning(ctx, c, servers)
		progress := "no restart of " + some(running) + " has been seen since `maintenance on`: if none is coming, add --no-wait"
		if len(running) > 0 && time.Since(began) >= rebootWait {
			err = errors.New(progress)
		}
		return progress, len(running) == 0, err
	})
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("maintenance stays on: %w", err)
	}
	return nil
}

// rebootWatch follows the decisions, and has which servers have not been away since their maintenance began.
// One whose maintenance is older than every decision that is kept is not among them.
type rebootWatch struct {
	read  cluster.Epoch
	ahead map[string]bool
}

func (w *rebootWatch) note(d admin.Decision) {
	action := placement.Action(d.Action)
	wentAway := action == placement.ActionJoin || action == placement.ActionOldDisk || action == placement.ActionDown
	linksMended := action == placement.ActionLift && (d.Verdict == cluster.VerdictServer || d.Verdict == cluster.VerdictDown)
	for _, server := range d.Servers {
		if action == placement.ActionMaintenance {
			w.ahead[server] = true
		} else if wentAway || linksMended {
			delete(w.ahead, server)
		}
	}
	w.read = d.Epoch
}

// stillRunning returns those of some servers that are in maintenance, and have run on since it began.
func (w *rebootWatch) stillRunning(ctx context.Context, c *admin.Client, servers []string) (running []string, _ error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	decisions, err := c.Decisions(ctx, admin.DecisionFilter{Since: w.read})
	if err != nil {
		return nil, err
	}
	for _, d := range decisions {
		w.note(d)
	}
	for _, n := range nodes {
		if slices.Contains(servers, n.Name) && w.ahead[n.Name] && inState(n, "maintenance") && !inState(n, "down") {
			running = append(running, n.Name)
		}
	}
	return running, nil
}

func inState(n admin.Node, state string) bool {
	return slices.Contains(strings.Split(n.State, ","), state)
}
