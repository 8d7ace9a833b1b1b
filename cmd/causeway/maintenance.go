package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		return commandGroup("maintenance", "Make a reboot move nothing",
			a.maintenance("on", "Let some servers, or any, be away without their units moving", leavingProgress),
			a.maintenance("off", "End maintenance once its servers have restarted, and wait until every unit has two current copies", serverProgress(recoveryProgress).ofAll))
	})
}

// serverProgress says what a server, or with "" the cluster, is still waited for.
type serverProgress func(ctx context.Context, c *admin.Client, server string) (progress string, done bool, err error)

// groupProgress says that of several servers.
type groupProgress func(ctx context.Context, c *admin.Client, servers []string) (progress string, done bool, err error)

func (a *app) maintenance(verb, short string, progress groupProgress) *cobra.Command {
	var noWait, force bool
	var group serverGroup
	on := verb == "on"
	cmd := a.operate(verb+" [SERVER...]", short, serversOrAll, func(ctx context.Context, c *admin.Client, servers []string) error {
		servers, err := group.or(ctx, c, servers)
		if err == nil && !on && !noWait && len(servers) > 0 {
			err = a.awaitReboots(ctx, c, servers)
		}
		if err != nil {
			return err
		}
		done, label, err := switchMaintenance(ctx, c, servers, on, force)
		if len(servers) == 0 && !on {
			servers = []string{""}
		}
		if err == nil && !noWait {
			err = a.follow(ctx, func() (string, bool, error) { return progress(ctx, c, servers) })
		}
		return a.committed(done, err, "Maintenance is %s for %s.", verb, label)
	})
	noWaitFlag(cmd, &noWait)
	if on {
		lastGatewayFlag(cmd, &force)
	}
	cmd.Flags().StringVar(&group.rack, "rack", "", "take all the servers of this `rack`")
	group.machineFlag(cmd)
	return cmd
}

func switchMaintenance(ctx context.Context, c *admin.Client, servers []string, on, force bool) (done admin.Done, label string, err error) {
	if len(servers) > 0 {
		done, err = c.MaintainServers(ctx, servers, on, force)
		return done, some(servers), err
	}
	label = "the whole cluster"
	done, err = c.Maintenance(ctx, "", on)
	if err == nil && !on {
		label, err = exceptNamed(ctx, c, label)
	}
	return done, label, err
}

// ofAll is done once one pass finds every server done.
func (f serverProgress) ofAll(ctx context.Context, c *admin.Client, servers []string) (progress string, done bool, err error) {
	for _, server := range servers {
		if progress, done, err = f(ctx, c, server); err != nil || !done {
			return progress, false, err
		}
	}
	return "", true, nil
}

// exceptNamed adds the servers whose own maintenance goes on when the cluster's ends.
func exceptNamed(ctx context.Context, c *admin.Client, label string) (string, error) {
	nodes, err := c.Nodes(ctx)
	var still []string
	for _, n := range nodes {
		if inState(n, "maintenance") {
			still = append(still, n.Name)
		}
	}
	if len(still) > 0 {
		label += ", but stays on for " + some(still) + " until `causeway maintenance off SERVER`"
	}
	return label, err
}

// leavingProgress is done once every unit of some servers could be served without them.
func leavingProgress(ctx context.Context, c *admin.Client, servers []string) (progress string, done bool, err error) {
	if len(servers) == 0 {
		return "", true, nil
	}
	unready, err := c.UnreadyPartners(ctx, servers) // first, since a unit may go on alone while its partner is asked
	if admin.IsUnknownOperation(err) {              // the managers still run the release before
		err = nil
	}
	if err == nil {
		progress, done, err = serverProgress(onlyCopyProgress).ofAll(ctx, c, servers)
	}
	if !done || len(unready) == 0 {
		return progress, done, err
	}
	p := unready[0]
	return fmt.Sprintf("%s is needed for %s, since %s %s: do not stop it yet", p.Of, words.Count(p.Units, "unit"), p.Name, p.Reason), false, nil
}

// onlyCopyProgress does not ask whether the server runs. One that is silent now may serve again before it is stopped.
func onlyCopyProgress(ctx context.Context, c *admin.Client, server string) (progress string, done bool, err error) {
	only, err := c.OnlyCopies(ctx, server)
	return server + " has the only current copy of " + words.Count(len(only), "unit") + ": do not stop it yet", len(only) == 0, err
}

// recoveryProgress is done once it is safe to stop another server.
func recoveryProgress(ctx context.Context, c *admin.Client, server string) (progress string, done bool, err error) {
	silent, err := c.SilentServers(ctx, server)
	if err != nil || len(silent) > 0 {
		return "waiting for an answer from " + some(silent), false, err
	}
	s, err := c.Status(ctx)
	fewCopies := s.Units.Degraded + s.Units.OneInReach
	weak := fewCopies + s.Units.Unavailable - s.Units.Unknown + s.Units.Comparing // doubt about a gateway's clients endangers no copy
	for _, n := range s.Attention {
		awaited := n.Name == server || server == "" && n.Copies+n.Shards > 0
		switch {
		case awaited && !n.Reporting:
			return n.Name + " is not reporting yet", false, err
		case awaited && inState(n, "down"):
			return n.Name + " still counts as down", false, err
		case !n.Reporting && n.Copies > 0:
			weak = fewCopies + s.Units.Unavailable
		}
	}
	if weak == 0 && s.Archives.Spare != nil && *s.Archives.Spare < 1 {
		return "an archive still has no shard to spare: see `causeway archive list`", false, err
	}
	lacking := "two current copies"
	if s.Units.TwoOfThree > 0 {
		lacking = "all their copies"
	}
	return words.Count(weak, "unit") + " still without " + lacking, weak == 0, err
}
