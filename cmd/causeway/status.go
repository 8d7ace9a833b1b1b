package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		return a.inspect("status", "Show the verdicts that stand, and what needs attention", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				s, err := c.Status(ctx)
				if err != nil {
					return err
				}
				return a.emit(s, func() {
					a.printSummary(s)
					a.printFaults(s)
					a.printWaits(s)
					a.printMissing(s)
					if len(s.Copies) > 0 {
						a.printf("\n")
						a.printCopies(s, 10)
					}
				})
			})
	})
}

func (a *app) printSummary(s admin.Status) {
	line := func(label, format string, args ...any) {
		a.printf("%-9s "+format+"\n", append([]any{label}, args...)...)
	}
	var managers []string
	for _, m := range s.Managers {
		managers = append(managers, m.Name+" "+m.State)
	}
	if s.Stale {
		line("STALE", "no leader is in reach, so all this is only what %s last knew", s.AnsweredBy)
	}
	line("clients", "%s", s.Serving.Headline)
	if in := s.Incidents; in.HarmfulLastHour > 0 {
		line("last hour", "%s (causeway incidents %d): %s", words.Count(in.HarmfulLastHour, "harmful incident"), in.LastHarmful, in.LastSummary)
	}
	if s.Cluster != "" {
		line("cluster", "%s", s.Cluster)
	}
	line("epoch", "%d", s.Epoch)
	line("managers", "%s", strings.Join(managers, ", "))
	if m := s.Machines; m.Total < s.Servers.Total {
		var silent string
		if len(s.SilentMachines) > 0 {
			silent = ", not " + some(s.SilentMachines)
		}
		line("machines", "%d of %d reporting%s", m.Reporting, m.Total, silent)
	}
	line("servers", "%d of %d reporting, %s of %s used", s.Servers.Reporting, s.Servers.Total, formatUse(s.Used, s.UseUnknown), formatSize(s.Capacity))
	line("gateways", "%d of %d reporting, %d fenced", s.Gateways.Reporting, s.Gateways.Total, len(s.FencedGateways))
	line("units", "%d in %s: %s, %s, %d moving",
		s.Units.Total, words.Count(s.Volumes, "volume"), describeDegraded(s.Units), describeUnavailable(s.Units), s.Units.Moving)
	if s.Archives != (admin.ArchiveCounts{}) {
		line("archives", "%s", describeArchiveCounts(s.Archives))
	}
	line("copied", "%s by moves, %s by resyncs", formatSize(s.BytesMoved), formatSize(s.BytesResynced))

	byState := map[string][]string{}
	for _, n := range s.Attention {
		byState[n.State] = append(byState[n.State], n.Name)
	}
	for _, state := range slices.Sorted(maps.Keys(byState)) {
		line("nodes", "%s: %s", state, some(byState[state]))
	}
	for _, note := range []struct {
		applies bool
		text    string
	}{
		{s.Rebuilding, "the leader is new and still rebuilding the matrix; earlier decisions stand"},
		{s.Maintenance, "maintenance mode is on; end it with `causeway maintenance off`"},
		{s.MovesPaused, "moves are paused; go on with `causeway moves resume`"},
		{s.Rebalancing, "a rebalance is under way; end it with `causeway rebalance --stop`"},
		{len(s.ApprovedRacks) > 0, "approved for evacuation: " + some(s.ApprovedRacks)},
	} {
		if note.applies {
			line("note", "%s", note.text)
		}
	}
	for _, note := range s.Notes {
		line("note", "%s", note)
	}
}

// describeUnavailable never says "0 unavailable" unless every unit is known to be served.
func describeUnavailable(c admin.UnitCounts) string {
	switch known := c.Unavailable - c.Unknown; {
	case c.Unknown == 0:
		return fmt.Sprintf("%d unavailable", known)
	case c.Unknown >= c.Total:
		return "unknown how many are unavailable"
	case known == 0:
		return fmt.Sprintf("unknown whether %d are unavailable", c.Unknown)
	default:
		return fmt.Sprintf("%d unavailable, unknown for %d more", known, c.Unknown)
	}
}

// shownFaults keeps the summary on the screen. --json has them all.
const shownFaults = 12

func describeTouched(v admin.Verdict, stale bool) string {
	if stale {
		return "unknown"
	}
	return orNone(words.Some(v.Volumes, v.VolumeCount))
}

func (a *app) printFaults(s admin.Status) {
	if len(s.Verdicts) == 0 {
		a.printf("\nNo verdict stands.\n")
	}
	for _, v := range s.Verdicts[:min(len(s.Verdicts), shownFaults)] {
		a.printf("\nVerdict %s, since %s (causeway explain %d)\n  %s\n  suspect  %s\n  volumes  %s\n",
			v.Kind, localTime(v.Since), v.Epoch, v.Reason, v.Suspect, describeTouched(v, s.Stale))
		if v.Held != "" {
			a.printf("  held     %s\n", v.Held)
		}
		if v.MovesInSeconds > 0 {
			a.printf("  next     its units begin to move in %s\n", formatSeconds(v.MovesInSeconds))
		}
	}
	if len(s.Settling) > 0 {
		a.printf("\nSettling:\n")
	}
	for _, f := range s.Settling[:min(len(s.Settling), shownFaults)] {
		when := "once reports arrive"
		if f.SecondsLeft > 0 {
			when = fmt.Sprintf("in %.1f s", f.SecondsLeft)
		}
		a.printf("  %s, %s: %s\n", f.Kind, when, f.Suspect)
	}
	if hidden := max(0, len(s.Verdicts)-shownFaults) + max(0, len(s.Settling)-shownFaults); hidden > 0 {
		a.printf("\n%s not shown: see `causeway status --json` or `causeway matrix`.\n", words.Count(hidden, "more fault"))
	}
}

func (a *app) printWaits(s admin.Status) {
	for _, f := range s.PendingFences {
		a.printf("\nFence of %s pending: not yet in force for %s, on %s.\n", f.Gateway, words.Count(f.Units, "unit"), some(f.Servers))
	}
	for _, o := range s.Outages {
		label, units := "Unavailable", words.Count(o.Units, "unit")
		if o.Unknown {
			label = "Unknown whether served"
		}
		if o.Units >= s.Units.Total {
			units = "every unit"
		}
		a.printf("\n%s (%s): %s\n", label, units, o.Reason)
	}
	for _, w := range s.Waits {
		a.printf("\nWaiting")
		if w.Units > 0 {
			a.printf(" (%s)", words.Count(w.Units, "unit"))
		}
		a.printf(": %s\n", w.Reason)
		if w.Command != "" {
			a.printf("  to release it: %s\n", w.Command)
		}
	}
}

func describeDegraded(c admin.UnitCounts) string {
	if c.TwoOfThree == 0 {
		return fmt.Sprintf("%d on one copy", c.OnOneCopy())
	}
	return fmt.Sprintf("%d on one copy, %d on two of three", c.OnOneCopy(), c.TwoOfThree)
}
