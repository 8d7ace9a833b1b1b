package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench"
)

func init() { registerUnder("bench", benchVideoCommand) }

func benchVideoCommand(a *app) *cobra.Command {
	config := bench.VideoConfig{Duration: 10 * time.Second, VolumeSize: 1 << 30}
	cmd := &cobra.Command{
		Use:   "video",
		Short: "Measure large requests from disk and from cache, and what they do to their neighbours",
		Long: "Runs each row in a throwaway lab of 3 managers, 6 servers and 3 gateways, and checks every answer. With --against, a second\n" +
			"lab runs that program, and the two take turns. Cores count every node's CPU time, but not the clients'. Each lab needs\n" +
			"free space for 10 times --size, on a real disk. The rows: " + strings.Join(bench.VideoRows(), ", ") + ".",
		Example: "  causeway bench video --rows disk-1m,beside-reads --against ./causeway-old",
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Measured = a.figureTable()
			figures, err := bench.Video(cmd.Context(), config)
			if len(figures) == 0 {
				return err
			}
			return errors.Join(err, a.emit(figures, func() {}))
		},
	}
	cmd.Flags().StringSliceVar(&config.Rows, "rows", nil, "the rows to run (default all)")
	cmd.Flags().StringVar(&config.Against, "against", "", "another causeway `program`, whose nodes play every run too")
	cmd.Flags().IntVar(&config.Runs, "runs", 3, "how many times to run each row")
	durationFlag(cmd, &config.Duration, "duration", "how long to measure each run")
	sizeFlag(cmd, &config.VolumeSize, "size", "the size of each filled volume")
	scratchFlag(cmd, &config.Lab.Dir)
	return cmd
}

// figureTable returns a function that prints each figure as a line of a table, unless the output is JSON.
func (a *app) figureTable() func(bench.Figure) {
	const row = "%-16s %-20s %-26s %-26s %-6s %s\n"
	headed := false
	return func(f bench.Figure) {
		if a.json {
			return
		}
		if !headed {
			headed = true
			a.printf(row, "ROW", "FIGURE", "MEDIAN (RANGE)", "other build", "ratio", "target")
		}
		ratio := "-"
		if len(f.Against) > 0 && bench.Median(f.Against) > 0 {
			ratio = figure(bench.Median(f.Runs)/bench.Median(f.Against), 2)
		}
		a.printf(row, f.Row, f.Name, medianAndRange(f.Runs), medianAndRange(f.Against), ratio, f.Target)
	}
}

func medianAndRange(runs []float64) string {
	if len(runs) == 0 {
		return "-"
	}
	decimals := 0
	if bench.Median(runs) < 10 {
		decimals = 1
	}
	return fmt.Sprintf("%.[1]*[2]f (%.[1]*[3]f-%.[1]*[4]f)", decimals, bench.Median(runs), slices.Min(runs), slices.Max(runs))
}
