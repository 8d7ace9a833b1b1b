package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

// incidentsShown is a page, for people. --json has them all.
const incidentsShown = 30

func init() {
	register(func(a *app) *cobra.Command {
		var f admin.IncidentFilter
		var since time.Duration
		var cmd *cobra.Command
		cmd = a.inspect("incidents [ID]", "List what went wrong and who was hurt, oldest first, or show one incident", cobra.MaximumNArgs(1),
			func(ctx context.Context, c *admin.Client, args []string) (err error) {
				if len(args) > 0 {
					f.ID, err = strconv.ParseUint(args[0], 10, 64)
					if err != nil || f.ID == 0 {
						return fmt.Errorf("%q is not an incident's number: to look for a name, use --search", args[0])
					}
				}
				if !a.json && !cmd.Flags().Changed("last") {
					f.Last = incidentsShown
				}
				f.SinceSeconds = since.Seconds()
				found, err := c.Incidents(ctx, f)
				if err != nil {
					return err
				}
				if f.ID != 0 {
					return a.emit(found[0], func() { a.printIncident(found[0]) })
				}
				return a.emit(found, func() { a.printIncidents(found, f.Last) })
			})
		durationFlag(cmd, &since, "since", "list only those that lasted into this much of the past")
		cmd.Flags().StringVar(&f.Search, "search", "", "list only those with these `words`: nodes, racks, volumes, clients or kinds")
		cmd.Flags().BoolVar(&f.Open, "open", false, "list only those that have not ended")
		cmd.Flags().BoolVar(&f.Harmful, "harmful", false, "list only those that hurt clients, or left units unserved")
		cmd.Flags().IntVar(&f.Last, "last", 0, "list only the newest `n`, or all for 0 (default 30, and all with --json)")
		cmd.Flags().Uint64Var(&f.Before, "before", 0, "list only those before this `ID`")
		return cmd
	})
}

func lasted(in admin.Incident) string {
	if in.End.IsZero() {
		return "open"
	}
	return words.Span(in.End.Sub(in.Start))
}

func countErrors(in admin.Incident) string {
	return atLeast(strconv.FormatInt(in.Errors, 10), in.Errors, in.Incomplete)
}

func (a *app) printIncidents(found []admin.Incident, page int) {
	if len(found) == 0 {
		a.printf("No incidents.\n")
		return
	}
	a.table("ID\tSTART\tLASTED\tSTALL\tERRORS\tSUMMARY", func(row func(...any)) {
		for _, in := range found {
			row(in.ID, localTime(in.Start), lasted(in), formatWait(in.LongestStall), countErrors(in), in.Summary)
		}
	})
	if len(found) == page && found[0].ID > 1 {
		a.printf("For earlier ones, add --before %d.\n", found[0].ID)
	}
}

func (a *app) printIncident(in admin.Incident) {
	if in.MoreVolumes {
		in.Volumes = append(in.Volumes, "and others that were not kept")
	}
	a.printf("Incident %d, from %s (%s)\n%s\n\n", in.ID, localTime(in.Start), lasted(in), in.Summary)
	a.printf("longest stall  %s\nerrors         %s\non one copy    %s\nvolumes        %s\n\nWhat was wrong:\n",
		formatWait(in.LongestStall), countErrors(in), formatWait(1000*in.OneCopySeconds), orNone(strings.Join(in.Volumes, ", ")))
	slices.SortStableFunc(in.Causes, func(x, y admin.Cause) int { return x.Start.Compare(y.Start) })
	for _, c := range in.Causes {
		start := c.Start.Local().Format(time.TimeOnly)
		if c.FoundLate {
			start = "by " + start
		}
		a.printf("  %s  %s\n", start, c.Sentence)
	}
	if len(in.Reactions) > 0 {
		a.printf("\nWhat the managers did:\n")
	}
	for _, r := range in.Reactions {
		a.printf("  %s (%s; causeway explain %d)\n", r.Sentence, words.Count(r.Decisions, "decision"), r.FirstEpoch)
	}
	if len(in.Clients) == 0 {
		return
	}
	a.printf("\n")
	a.table("HURT\tVOLUME\tSTALL\tERRORS", func(row func(...any)) {
		for _, c := range in.Clients {
			row(c.Client, c.Volume, formatWait(c.LongestStall), c.Errors)
		}
	})
	if more := in.ClientCount - len(in.Clients); more > 0 {
		a.printf("And at least %d more.\n", more)
	}
	if len(in.Busiest) > 0 {
		a.printf("\nBusiest meanwhile:\n")
	}
	for _, b := range in.Busiest {
		a.printf("  %s on %s, %s/s\n", b.Client, b.Volume, formatSize(b.Bytes))
	}
}
