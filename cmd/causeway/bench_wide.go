package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench"
)

func init() { registerUnder("bench", benchWideCommand) }

func benchWideCommand(a *app) *cobra.Command {
	config := bench.WideConfig{Duration: 5 * time.Second, VolumeSize: 1 << 30}
	long := "Runs each set in a throwaway lab of 3 managers, 6 servers and 3 gateways. Cores count every node's CPU time, but not\n" +
		"the clients'. It needs free space for 18 times --size, and about 6 GiB of memory for the clients. The sets:\n"
	for _, set := range bench.WideSets() {
		long += fmt.Sprintf("\n  %-11s %s", set.Name, set.About)
	}
	cmd := &cobra.Command{
		Use:   "wide",
		Short: "Measure other sizes, paths, copies, restarts and overload, with every answer checked",
		Long:  long,
		Args:  cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			const row = "%-10s %-20s %7s %7s %6s %5s %10s %7s %7s %7s %9s%s\n"
			headed := false
			config.Measured = func(r bench.WideResult) {
				if a.json {
					return
				}
				if !headed {
					headed = true
					a.printf(row, "SET", "LOAD", "seconds", "IOPS", "MiB/s", "cores", "MiB/s/core", "p50 ms", "p99 ms", "max ms", "decisions", "")
				}
				also := ""
				for _, name := range slices.Sorted(maps.Keys(r.Also)) {
					also += fmt.Sprintf("  %s=%.2f", name, r.Also[name])
				}
				a.printf(row, r.Set, r.Load, figure(r.Seconds, 2), figure(r.IOPS, 0), figure(r.MiBps, 0), figure(r.Cores, 1),
					figure(r.MiBpsPerCore, 0), figure(r.P50, 2), figure(r.P99, 2), figure(r.Longest, 0), strconv.Itoa(r.Decisions), also)
			}
			results, err := bench.Wide(cmd.Context(), config)
			if len(results) == 0 {
				return err
			}
			return errors.Join(err, a.emit(results, func() {}))
		},
	}
	cmd.Flags().StringSliceVar(&config.Sets, "sets", nil, "the sets to run, in order (default all)")
	durationFlag(cmd, &config.Duration, "duration", "how long to measure each load")
	sizeFlag(cmd, &config.VolumeSize, "size", "the size of each filled volume")
	scratchFlag(cmd, &config.Lab.Dir)
	return cmd
}

// figure writes a number, or a dash for one that does not apply.
func figure(x float64, decimals int) string {
	if x == 0 {
		return "-"
	}
	return strconv.FormatFloat(x, 'f', decimals, 64)
}
