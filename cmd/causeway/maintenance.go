package main

import (
	"context"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		on := a.operate("on [SERVER]", "Let one server, or any, be away without its units moving", cobra.MaximumNArgs(1),
			func(ctx context.Context, c *admin.Client, args []string) error {
				name, label := maintained(args)
				done, err := c.Maintenance(ctx, name, true)
				return a.committed(done, err, "Maintenance is on for %s.", label)
			})
		var noWait bool
		off := a.operate("off [SERVER]", "End maintenance, and wait until every unit has two current copies", cobra.MaximumNArgs(1),
			func(ctx context.Context, c *admin.Client, args []string) error {
				name, label := maintained(args)
				done, err := c.Maintenance(ctx, name, false)
				if err == nil && !noWait {
					err = a.follow(ctx, func() (string, bool, error) { return recoveryProgress(ctx, c, name) })
				}
				return a.committed(done, err, "Maintenance is off for %s.", label)
			})
		noWaitFlag(off, &noWait)
		return commandGroup("maintenance", "Make a reboot move nothing", on, off)
	})
}

func maintained(args []string) (name, label string) {
	if len(args) == 0 {
		return "", "the whole cluster"
	}
	return args[0], args[0]
}

// recoveryProgress is done once it is safe to stop another server.
func recoveryProgress(ctx context.Context, c *admin.Client, server string) (progress string, done bool, err error) {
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
