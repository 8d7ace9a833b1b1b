package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

// fullestShown keeps the servers on the screen. --json has them all.
const fullestShown = 5

func init() {
	register(func(a *app) *cobra.Command {
		cmd := a.inspect("capacity", "Show the space used and promised, and whether a rack's loss would fit", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				room, err := c.Capacity(ctx, admin.CapacityOptions{Reclaimable: true})
				if err != nil {
					return err
				}
				return a.emit(room, func() { a.printCapacity(room) })
			})
		cmd.Aliases = []string{"df"}
		return cmd
	})
}

func percentOf(part, whole int64) string {
	return fmt.Sprintf("%.0f%%", 100*float64(part)/float64(max(whole, 1)))
}

func formatUse(used int64, partly bool) string { return atLeast(formatSize(used), used, partly) }

func formatFull(r admin.Room) string {
	return atLeast(percentOf(r.Used, r.Capacity), r.Used, r.UseUnknown)
}

// atLeast qualifies the text of a sum that is only partly known.
func atLeast(text string, known int64, partly bool) string {
	switch {
	case !partly:
		return text
	case known == 0:
		return "unknown"
	}
	return "at least " + text
}

func (a *app) printCapacity(c admin.Capacity) {
	a.printf("used       %s of %s (%s), counting every copy\n", formatUse(c.Used, c.UseUnknown), formatSize(c.Capacity), formatFull(c.Room))
	a.printf("promised   %s (%s) to %s\n", formatSize(c.Promised), percentOf(c.Promised, c.Capacity), words.Count(c.Volumes, "volume"))
	a.printf("snapshots  %s in %s\n", formatSize(c.Reclaimable.Snapshots), words.Count(c.Snapshots, "snapshot"))
	a.printf("trash      %s in %s\n", formatSize(c.Reclaimable.Trash), words.Count(c.Trashed, "volume"))
	if c.Shards > 0 || c.Archives > 0 {
		a.printf("archives   %s in %s\n", formatSize(c.Shards), words.Count(c.Archives, "archive"))
	}
	if c.Reclaimable.Partial {
		a.printf("           snapshots and the trash may hold more, on servers that did not answer\n")
	}
	if len(c.Unheard) > 0 {
		a.printf("unknown    the use of %s, for want of a report\n", words.Ranges(c.Unheard))
	}
	a.printf("\n")
	a.table("RACK\tSERVERS\tUSED\tFULL\tSPARE\tITS LOSS FITS", func(row func(...any)) {
		for _, r := range c.Racks {
			row(r.Name, r.Servers, formatUse(r.Used, r.UseUnknown), formatFull(r.Room), formatSize(r.Spare), describeRackLoss(r))
		}
	})
	a.printf("\n")
	a.table("FULLEST\tRACK\tUSED\tFULL\tSPARE", func(row func(...any)) {
		for _, s := range c.Servers[:min(len(c.Servers), fullestShown)] {
			row(s.Name, s.Rack, formatUse(s.Used, s.UseUnknown), formatFull(s.Room), formatSize(s.Spare))
		}
	})
}

func describeRackLoss(r admin.RackRoom) string {
	switch {
	case r.LossFits:
		return "yes"
	case r.TooFewRacks:
		return "no: too few racks"
	case r.Short > 0:
		return "no: " + formatSize(r.Short) + " short"
	}
	return "unknown"
}

func (a *app) warnOfSize(v admin.Volume) {
	if v.Warning != "" {
		a.notef("warning: %s\n", v.Warning)
	}
}
