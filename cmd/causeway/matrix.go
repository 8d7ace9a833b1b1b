package main

import (
	"context"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		var all bool
		cmd := a.inspect("matrix", "Show the state of every link between a server and a gateway", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				m, err := c.Matrix(ctx)
				if err != nil {
					return err
				}
				return a.emit(m, func() {
					a.printf("%s", m.Text(all))
					for _, cuts := range m.OtherCuts {
						a.printf("%s has no good direct link to %s.\n", cuts.Node, words.Ranges(cuts.From))
					}
					if m.Rebuilding {
						a.printf("The leader is new, and still rebuilding the matrix.\n")
					}
				})
			})
		cmd.Long = cmd.Short + ".\n\nServers are rows and gateways are columns; with many gateways, their names read downwards.\n" +
			"With many servers, \"s1 +18\" stands for s1 and 18 others in its rack whose rows are the same."
		cmd.Flags().BoolVar(&all, "all", false, "give every server its own row")
		return cmd
	})
}
