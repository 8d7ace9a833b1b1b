package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench"
)

func init() { registerUnder("bench", benchArchiveCommand) }

func benchArchiveCommand(a *app) *cobra.Command {
	config := bench.ArchiveConfig{Duration: 6 * time.Second, VolumeSize: 2 << 30}
	cmd := &cobra.Command{
		Use:   "archive",
		Short: "Measure an archive's reads, playback through faults, encoding and repair",
		Long: "Runs each row in a throwaway lab of 3 managers, 12 servers in 4 racks and 3 gateways, and checks every answer.\n" +
			"Cores count every node's CPU time, but not the clients'. The lab needs free space for 7 times --size, on a real disk.\n" +
			"The rows: " + strings.Join(bench.ArchiveRows(), ", ") + ".",
		Example: "  causeway bench archive --rows read-1m,killed",
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Measured = a.figureTable()
			figures, err := bench.Archive(cmd.Context(), config)
			if len(figures) == 0 {
				return err
			}
			return errors.Join(err, a.emit(figures, func() {}))
		},
	}
	cmd.Flags().StringSliceVar(&config.Rows, "rows", nil, "the rows to run (default all)")
	cmd.Flags().IntVar(&config.Runs, "runs", 3, "how many times to run each row")
	durationFlag(cmd, &config.Duration, "duration", "how long to measure each run")
	sizeFlag(cmd, &config.VolumeSize, "size", "the size of the archived volume")
	scratchFlag(cmd, &config.Lab.Dir)
	return cmd
}
