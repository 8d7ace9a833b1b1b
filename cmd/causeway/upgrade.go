package main

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		status := a.inspect("status", "Show who runs which release, and the next step", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				u, err := c.Upgrade(ctx)
				if err != nil {
					return err
				}
				return a.emit(u, func() { a.printUpgrade(u) })
			})
		var yes bool
		finish := a.operate("finish", "Raise the cluster's level, after which it cannot be downgraded", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				if err := a.confirm(ctx, yes, "after this, no node can go back to the release before"); err != nil {
					return err
				}
				done, err := c.FinishUpgrade(ctx)
				return a.committed(done, err, "The upgrade is finished.")
			})
		return commandGroup("upgrade", "Change to a new release while clients work", status, yesFlag(finish, &yes))
	})
}

func (a *app) printUpgrade(u admin.Upgrade) {
	a.printf("The cluster is at level %d.\n\n", u.Level)
	a.table("RELEASE\tLEVEL\tMANAGERS\tSERVERS\tGATEWAYS\tWORKSTATIONS", func(row func(...any)) {
		cell := func(names []string) string { return cmp.Or(some(names), "-") }
		for _, r := range u.Releases {
			var level any = r.Newest
			if r.Newest == 0 {
				level = "-"
			}
			row(cmp.Or(r.Version, "unknown"), level, cell(r.Managers), cell(r.Servers), cell(r.Gateways), cell(r.Workstations))
		}
	})
	if len(u.Demoted) > 0 {
		a.printf("\nOnce it is finished these may only read, since they are in a group of readers:\n")
	}
	for _, d := range u.Demoted {
		a.printf("  %s: %s\n", d.Volume, strings.Join(d.Clients, ", "))
	}
	a.printf("\nNext: %s.\n", u.Next)
}
