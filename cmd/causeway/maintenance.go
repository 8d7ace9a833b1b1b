package main

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		var noWait bool
		on := a.operate("on [SERVER]", "Let one server, or any, be away without its units moving", serverOrAll,
			func(ctx context.Context, c *admin.Client, args []string) error {
				name, label := maintained(args)
				done, err := c.Maintenance(ctx, name, true)
				if err == nil && name != "" && !noWait {
					err = a.follow(ctx, func() (string, bool, error) { return leavingProgress(ctx, c, name) })
				}
				return a.committed(done, err, "Maintenance is on for %s.", label)
			})
		noWaitFlag(on, &noWait)
		off := a.operate("off [SERVER]", "End maintenance, and wait until every unit has two current copies", serverOrAll,
			func(ctx context.Context, c *admin.Client, args []string) error {
				name, label := maintained(args)
				done, err := c.Maintenance(ctx, name, false)
				if err == nil && name == "" {
					label, err = exceptNamed(ctx, c, label)
				}
				if err == nil && !noWait {
					err = a.follow(ctx, func() (string, bool, error) { return recoveryProgress(ctx, c, name) })
				}
				return a.committed(done, err, "Maintenance is off for %s.", label)
			})
		noWaitFlag(off, &noWait)
		return commandGroup("maintenance", "Make a reboot move nothing", on, off)
	})
}

// serverOrAll refuses an empty name, which a script's unset variable gives, and which would mean every server.
func serverOrAll(cmd *cobra.Command, args []string) error {
	if slices.Contains(args, "") {
		return errors.New("the server's name is empty: give one, or leave it out for the whole cluster")
	}
	return cobra.MaximumNArgs(1)(cmd, args)
}

func maintained(args []string) (name, label string) {
	if len(args) == 0 {
		return "", "the whole cluster"
	}
	return args[0], args[0]
}

// exceptNamed adds the servers whose own maintenance goes on when the cluster's ends.
func exceptNamed(ctx context.Context, c *admin.Client, label string) (string, error) {
	nodes, err := c.Nodes(ctx)
	var still []string
	for _, n := range nodes {
		if slices.Contains(strings.Split(n.State, ","), "maintenance") {
			still = append(still, n.Name)
		}
	}
	if len(still) > 0 {
		label += ", but stays on for " + some(still) + " until `causeway maintenance off SERVER`"
	}
	return label, err
}

// leavingProgress is done once a server can stop without taking a unit's only current copy away, or has stopped already.
func leavingProgress(ctx context.Context, c *admin.Client, server string) (progress string, done bool, err error) {
	only, err := c.OnlyCopies(ctx, server)
	if err != nil || len(only) == 0 {
		return "", true, err
	}
	silent, err := c.SilentServers(ctx, server)
	return server + " has the only current copy of " + words.Count(len(only), "unit") + ": do not stop it yet", len(silent) > 0, err
}

// recoveryProgress is done once it is safe to stop another server.
func recoveryProgress(ctx context.Context, c *admin.Client, server string) (progress string, done bool, err error) {
	silent, err := c.SilentServers(ctx, server)
	if err != nil || len(silent) > 0 {
		return "waiting for an answer from " + some(silent), false, err
	}
	s, err := c.Status(ctx)
	weak := s.Units.Degraded + s.Units.Unavailable - s.Units.Unknown // doubt about a gateway's clients endangers no copy
	for _, n := range s.Attention {
		if !n.Reporting && (n.Name == server || server == "" && n.Copies > 0) {
			return n.Name + " is not reporting yet", false, err
		} else if !n.Reporting && n.Copies > 0 {
			weak = s.Units.Degraded + s.Units.Unavailable
		}
	}
	return words.Count(weak, "unit") + " still without two current copies", weak == 0 && !s.Stale, err
}
