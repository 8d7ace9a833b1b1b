package main

import (
	"context"

	"github.com/spf13/cobra"

	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		var f admin.DecisionFilter
		cmd := a.inspect("decisions", "List what the managers decided and why, oldest first", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				decisions, err := c.Decisions(ctx, f)
				if err != nil {
					return err
				}
				return a.emit(decisions, func() {
					a.table("EPOCH\tTIME\tVERDICT\tACTION\tREASON", func(row func(...any)) {
						for _, d := range decisions {
							row(d.Epoch, localTime(d.Time), orNone(string(d.Verdict)), d.Action, d.Reason)
						}
					})
				})
			})
		cmd.Flags().Uint64Var((*uint64)(&f.Since), "since", 0, "list only the decisions after this `epoch`")
		cmd.Flags().IntVar(&f.Last, "last", 0, "list only the newest `n`")
		cmd.Flags().BoolVar(&f.Changes, "changes", false, "with --json, add the units that each decision changed")
		cmd.Flags().BoolVar(&f.All, "all", false, "also list the drops of third copies that were undone within two seconds")
		return cmd
	})
}
