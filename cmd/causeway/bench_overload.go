package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench/overload"
)

func init() { registerUnder("bench", benchOverloadCommand) }

func benchOverloadCommand(a *app) *cobra.Command {
	config := overload.Config{Duration: 10 * time.Second}
	cmd := &cobra.Command{
		Use:   "overload",
		Short: "Measure what greedy clients and narrow ports do to everybody else",
		Long: "Plays each run in a throwaway lab of 3 managers, 6 servers and 3 gateways, which needs up to 4 GiB of free space. Its seed\n" +
			"draws the ports' rates and the clients. It checks every answer and fails on a wrong one; errors and missed targets are figures.\n\n" +
			"  streams   Streams and quiet volumes use a third of capped ports. Lateness counts from when a request was due.\n" +
			"  flood*    Greedy clients join them. Over 100% of the rest means that they took from the streams.\n" +
			"            flood-many has one on each of 120 gateways.\n" +
			"  *slow     One server's port drops to a sixteenth.\n" +
			"  narrow-*  Ports carry 1 MiB/s, until every request has been answered.\n" +
			"  idle      What nodes send with no client.\n" +
			"  beside-*  A quiet volume shares a gateway with a hot one, and nothing is capped.\n" +
			"  editing   Nothing is overloaded. Compare it with --against.\n\n" +
			"\"Wrongly blamed\" counts decisions against healthy nodes.\n" +
			"The rows: " + strings.Join(overload.RowNames(), ", ") + ".",
		Example: "  causeway bench overload --rows flood,narrow-sudden --against ./causeway-old",
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Measured = a.figureTable()
			figures, err := overload.Measure(cmd.Context(), config)
			if len(figures) == 0 {
				return err
			}
			return errors.Join(err, a.emit(figures, func() {}))
		},
	}
	cmd.Flags().StringSliceVar(&config.Rows, "rows", nil, "the rows to run (default all)")
	cmd.Flags().StringVar(&config.Against, "against", "", "another causeway `program`, whose nodes play every run too")
	cmd.Flags().IntVar(&config.Runs, "runs", 3, "how many times to run each row")
	cmd.Flags().Uint64Var(&config.Seed, "seed", 1, "the first run's seed; each later run has the next")
	durationFlag(cmd, &config.Duration, "duration", "how long a flood lasts")
	scratchFlag(cmd, &config.Lab.Dir)
	return cmd
}
