package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

const (
	topEvery = 2 * time.Second
	topRows  = 20
	// clearScreen also puts the cursor at the top.
	clearScreen = "\x1b[H\x1b[2J"
)

func init() {
	register(func(a *app) *cobra.Command {
		var f admin.TopFilter
		var once bool
		var cmd *cobra.Command
		cmd = a.inspect("top", "Show what each client gets, busiest first; live on a terminal", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				if !a.json && !cmd.Flags().Changed("limit") {
					f.Limit = topRows
				}
				top, err := c.Top(ctx, f)
				if err != nil {
					return err
				}
				if a.json || once || !isTerminal(a.stdout) {
					defer a.warnOfSilent(top)
					return a.emit(top.Rows, func() { a.printTop(top) })
				}
				a.watchTop(ctx, c, f, top)
				return nil
			})
		cmd.Flags().StringVar(&f.Volume, "volume", "", "show only this volume's clients")
		cmd.Flags().StringVar(&f.Client, "client", "", "show only this `identity`")
		cmd.Flags().StringVar(&f.By, "by", "", "add the rows up for each volume, client or gateway")
		cmd.Flags().StringVar(&f.Sort, "sort", "bandwidth", "sort by bandwidth, iops, p99, wait or errors")
		cmd.Flags().IntVar(&f.Limit, "limit", 0, "show only the first `n` rows, or all for 0 (default 20, and all with --json)")
		cmd.Flags().BoolVar(&once, "once", false, "print one sample, even on a terminal")
		return cmd
	})
}

// watchTop redraws until ctx ends. It outlasts the managers' silence, since a fault is when it is wanted.
func (a *app) watchTop(ctx context.Context, c *admin.Client, f admin.TopFilter, top admin.Top) {
	var err error
	for ctx.Err() == nil {
		a.printf(clearScreen)
		if err != nil {
			a.printf("%s  %v\n", time.Now().Format(time.TimeOnly), err)
		} else {
			a.printTop(top)
			a.warnOfSilent(top)
		}
		wait.Sleep(ctx, topEvery)
		top, err = c.Top(ctx, f)
	}
}

func (a *app) warnOfSilent(top admin.Top) {
	if len(top.SilentGateways) > 0 {
		a.notef("warning: no answer from %s, whose clients are left out\n", words.Ranges(top.SilentGateways))
	}
}

func (a *app) printTop(top admin.Top) {
	all := top.Total
	a.printf("%s  %s, reading %s/s, writing %s/s, %d IOPS\n\n", time.Now().Format(time.TimeOnly),
		words.Count(all.Connections, "connection"), formatSize(all.Read), formatSize(all.Written), all.IOPS)
	a.table("CLIENT\tVOLUME\tGATEWAY\tCONNS\tREAD/S\tWRITE/S\tIOPS\tP99\tLONGEST\tOWN CONN\tERRORS\tSTATE", func(row func(...any)) {
		for _, r := range top.Rows {
			row(orNone(r.Client), orNone(r.Volume), orNone(r.Gateway), r.Connections, formatSize(r.Read), formatSize(r.Written),
				r.IOPS, formatWait(r.P99), formatWait(r.LongestWait), formatWait(r.ConnectionWait), r.Errors, r.State)
		}
	})
	if hidden := top.RowCount - len(top.Rows); hidden > 0 {
		a.printf("%s: see --limit, --sort and --by.\n", words.Count(hidden, "more row"))
	}
}

func formatWait(ms float64) string {
	if ms == 0 {
		return "-"
	}
	return words.Span(time.Duration(ms * float64(time.Millisecond)))
}
