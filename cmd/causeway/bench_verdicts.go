package main

import (
	"errors"
	"fmt"
	"runtime"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/pattern"
)

func init() { registerUnder("bench", benchVerdictsCommand) }

func benchVerdictsCommand(a *app) *cobra.Command {
	var trials pattern.Trials
	cmd := &cobra.Command{
		Use:   "verdicts",
		Short: "Score the classifier on generated fault patterns",
		Long: "Plays labelled fault patterns, from 6 x 3 to 400 x 120, to the real matrix and classifier in simulated time.\n" +
			"Prints the confusion matrix, the time to verdict, and the harm that two simpler rules do on the same reports.\n" +
			"It needs no cluster.",
		Args: cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if trials.Count < 1 || trials.Workers < 1 {
				return errors.New("--patterns and --workers must be at least 1")
			}
			if trials.Disks < 1 || trials.Disks > 24 {
				return errors.New("--disks must be from 1 to 24")
			}
			a.notef("Playing %d patterns from seed %d.\n", trials.Count, trials.FirstSeed)
			score, err := pattern.Run(cmd.Context(), trials)
			if err != nil {
				return err
			}
			return a.emit(score, func() { printVerdictScore(a, score) })
		},
	}
	cmd.Flags().IntVar(&trials.Count, "patterns", 10000, "how many patterns to play")
	cmd.Flags().Uint64Var(&trials.FirstSeed, "seed", 7_000_000, "the first pattern's seed")
	cmd.Flags().IntVar(&trials.Workers, "workers", runtime.GOMAXPROCS(0), "how many patterns to play at once")
	cmd.Flags().IntVar(&trials.Disks, "disks", 1, "put a machine of this many servers in place of each server")
	cmd.Flags().BoolVar(&trials.Failover, "failover", false, "replace the leader at a random moment of each pattern")
	return cmd
}

func printVerdictScore(a *app, s *pattern.Score) {
	w := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	row := func(cells ...any) {
		for _, c := range cells {
			_, _ = fmt.Fprint(w, c, "\t")
		}
		_, _ = fmt.Fprintln(w)
	}
	head := []any{"FAULT \\ VERDICT"}
	for _, k := range pattern.Kinds {
		head = append(head, k)
	}
	row(head...)
	for _, want := range pattern.Kinds {
		cells := []any{want}
		for _, got := range pattern.Kinds {
			cells = append(cells, s.Confusion[want][got])
		}
		row(cells...)
	}
	row()
	row("TIME TO VERDICT", "patterns", "within window + 1 s", "p50", "p99", "max")
	for _, t := range s.Times {
		row(t.Group, t.Patterns, fmt.Sprintf("%.1f%%", 100*float64(t.InTime)/float64(max(1, t.Patterns))),
			fmt.Sprintf("%.1f s", t.Median), fmt.Sprintf("%.1f s", t.P99), fmt.Sprintf("%.1f s", t.Max))
	}
	row()
	row("HEALTHY NODES", "gateways fenced", "servers blamed", "servers evacuated", "patterns harmed")
	for _, r := range s.Rules {
		row(r.Name, r.Fenced, r.Blamed, r.Evacuated, r.Harmed)
	}
	_ = w.Flush()
	a.printf("\nVerdicts lifted too early: %d. Left after the heal: %d. Most changes for one pattern: %d.\n", s.Lifted, s.Left, s.MostChanges)
	a.printf("Patterns with any mistake: %d of %d.\n", len(s.Wrong), s.Patterns)
	if len(s.Wrong) > 0 {
		a.printf("The first of their seeds: %v\n", s.Wrong[:min(len(s.Wrong), 20)])
	}
}
