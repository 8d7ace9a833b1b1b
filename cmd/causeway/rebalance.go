package main

import (
	"context"

	"github.com/spf13/cobra"

	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		var stop, noWait bool
		cmd := a.operate("rebalance", "Even out the units over the servers, within the move budget", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				done, err := c.Rebalance(ctx, !stop)
				switch {
				case err != nil || stop:
					return a.committed(done, err, "The rebalance is stopped.")
				case noWait:
					return a.committed(done, nil, "The rebalance has begun.")
				}
				err = a.follow(ctx, func() (string, bool, error) {
					s, err := c.Status(ctx)
					return moveProgress(s), !s.Rebalancing && s.Epoch >= done.Epoch, err
				})
				return a.committed(done, err, "The rebalance is over. `causeway node list` shows the result.")
			})
		cmd.Flags().BoolVar(&stop, "stop", false, "end a rebalance that is under way")
		noWaitFlag(cmd, &noWait)
		return cmd
	})
}
