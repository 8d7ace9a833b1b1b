package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench"
)

func init() { registerUnder("bench", benchRollCommand) }

func benchRollCommand(a *app) *cobra.Command {
	config := bench.RollConfig{Down: 2 * time.Second}
	cmd := &cobra.Command{
		Use:   "roll",
		Short: "Measure how long the restarts of an upgrade stall clients",
		Long: "Restarts every node of a throwaway lab of 3 managers, 6 servers and 3 gateways, by the steps in docs/operations.md#upgrade.\n" +
			"Three editors work through `attach` meanwhile. Each row has the longest that any request took, from when it was due;\n" +
			"in `quiet`, nothing restarts. Any error or wrong answer fails it. It needs 2 GiB of free space.",
		Example: "  causeway bench roll --runs 5 --rate 1000",
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			figures, err := bench.Roll(cmd.Context(), config)
			if len(figures) == 0 {
				return err
			}
			printRow := a.figureTable()
			for _, f := range figures {
				printRow(f)
			}
			return errors.Join(err, a.emit(figures, func() {}))
		},
	}
	cmd.Flags().IntVar(&config.Runs, "runs", 3, "how many times to restart every node")
	cmd.Flags().Float64Var(&config.Rate, "rate", 200, "each editor's requests a second")
	durationFlag(cmd, &config.Down, "down", "how long each node stays stopped")
	scratchFlag(cmd, &config.Dir)
	return cmd
}
