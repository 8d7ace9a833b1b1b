package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		return a.inspect("explain EPOCH", "Show the evidence behind a decision, and what it turned down", cobra.ExactArgs(1),
			func(ctx context.Context, c *admin.Client, args []string) error {
				epoch, err := strconv.ParseUint(args[0], 10, 64)
				if err != nil {
					return fmt.Errorf("%q is not an epoch: take a number from `causeway decisions`", args[0])
				}
				e, err := c.Explain(ctx, cluster.Epoch(epoch))
				if err != nil {
					return err
				}
				return a.emit(e, func() { a.printExplanation(e) })
			})
	})
}

func (a *app) printExplanation(e admin.Explanation) {
	a.printf("Epoch %d, %s: %s\n%s\n", e.Epoch, localTime(e.Time), e.Action, e.Reason)
	for _, fact := range [][2]string{
		{"verdict", string(e.Verdict)}, {"operator", e.Operator}, {"rack", e.Rack},
		{"servers", some(e.Servers)}, {"gateways", some(e.Gateways)}, {"volumes", strings.Join(e.Volumes, ", ")},
	} {
		if fact[1] != "" {
			a.printf("  %-9s %s\n", fact[0], fact[1])
		}
	}
	list := func(title string, items []string) {
		if len(items) > 0 {
			a.printf("\n%s:\n", title)
		}
		for _, item := range items {
			a.printf("  - %s\n", item)
		}
	}
	list("Evidence", e.Evidence)
	list("Turned down", e.Alternatives)
	if len(e.Changes) == 0 {
		return
	}
	var units []admin.Unit
	for _, c := range e.Changes[:min(len(e.Changes), 20)] {
		units = append(units, c.Unit)
	}
	a.printf("\nIt changed %s, to:\n", words.Count(len(e.Changes), "unit"))
	a.printUnits(units, len(units), true)
	if len(units) < len(e.Changes) {
		a.printf("and %d more, which --json lists.\n", len(e.Changes)-len(units))
	}
}
