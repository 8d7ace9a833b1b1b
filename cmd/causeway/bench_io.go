package main

import (
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench"
)

func init() { registerUnder("bench", benchIOCommand) }

// scratchFlag adds the flag that says where a throwaway lab goes.
func scratchFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "scratch", "", "`directory` to make the throwaway lab in (default $TMPDIR or /tmp)")
}

func benchIOCommand(a *app) *cobra.Command {
	config := bench.IOConfig{Duration: 10 * time.Second, VolumeSize: 1 << 30}
	cmd := &cobra.Command{
		Use:   "io",
		Short: "Measure throughput per core and latency, with every answer checked",
		Long: "Starts a throwaway lab of 3 managers, 6 servers and 3 gateways with default settings, and fills a volume for each gateway.\n" +
			"The 4k loads are random, at depth 32 on each gateway; the mix is 70% reads, zipf 0.99. The 1m loads are sequential, at\n" +
			"depth 8 on each. The depth1 loads are 4 KiB, one at a time. Cores count every node's CPU time, but not the clients'.\n" +
			"It needs free space for three times --size for each copy. Point --scratch at the disk to measure: in a tmpfs, a sync costs nothing.",
		Args: cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			headed := false
			config.Measured = func(r bench.IOResult) {
				if a.json {
					return
				}
				if !headed {
					headed = true
					a.printf("%-13s %8s %8s %6s %10s %11s %17s %8s %8s\n",
						"LOAD", "IOPS", "MiB/s", "cores", "IOPS/core", "MiB/s/core", "IOPS/server core", "p50 ms", "p99 ms")
				}
				a.printf("%-13s %8.0f %8.1f %6.2f %10.0f %11.1f %17.0f %8.3f %8.3f\n",
					r.Load, r.IOPS, r.MiBps, r.Cores, r.IOPSPerCore, r.MiBpsPerCore, r.IOPSPerServerCore, r.P50, r.P99)
				if r.Decisions > 0 {
					a.notef("The managers made %d decisions during %s, so the cluster may not have been healthy.\n", r.Decisions, r.Load)
				}
			}
			results, err := bench.IO(cmd.Context(), config)
			if err != nil {
				return err
			}
			return a.emit(results, func() {})
		},
	}
	cmd.Flags().StringSliceVar(&config.Loads, "loads", bench.IOLoads(), "the loads to run, in order")
	durationFlag(cmd, &config.Duration, "duration", "how long to measure each load")
	sizeFlag(cmd, &config.VolumeSize, "size", "the size of each of the three volumes")
	cmd.Flags().IntVar(&config.Copies, "copies", 2, "copies of each unit")
	scratchFlag(cmd, &config.Lab.Dir)
	return cmd
}
