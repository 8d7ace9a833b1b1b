package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/labchaos"
)

func init() { registerUnder("lab", labChaosCommand) }

func labChaosCommand(a *app) *cobra.Command {
	config := labchaos.Config{Duration: time.Minute}
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Inflict random faults on a throwaway lab under load, and check every promise",
		Long: "Starts a lab of its own, so it never touches the one in --dir. Draws cuts, kills, pauses, empty, old and failed disks and drains\n" +
			"from the seed, and inflicts them while seven clients read and write skewed blocks, three of them the same ones.\n" +
			"With three racks or more, some volumes have three copies.\n" +
			"After every 3 minutes of faults it checks each answer, the time to recover, service under a cut that stays, the\n" +
			"return of redundancy under a fault that stays, the decision log and the servers' disks, and goes on with the next\n" +
			"seed. It exits 0 only if every promise was kept. " +
			"A seed fixes the faults, but not the timing of real processes.",
		Example: "  causeway lab chaos --seed 7 --duration 30m",
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Duration < time.Second {
				return errors.New("that --duration leaves no time for a fault: give 1s or more, such as 5m")
			}
			if !(config.Rate >= 5 && config.Rate <= 10000) {
				return errors.New("that --rate cannot be checked: give 5 to 10000 requests a second")
			}
			ownShape := cmd.Flags().Changed("servers") || cmd.Flags().Changed("racks")
			switch {
			case config.Lab.Disks < 1:
				return errors.New("a machine needs a disk: give --disks 1 or more")
			case ownShape && !cmd.Flags().Changed("disks"):
				config.Lab.Disks = 1
			}
			story := a.stdout
			if a.json {
				story = a.stderr
			}
			rounds, err := labchaos.Run(cmd.Context(), config, story)
			if len(rounds) == 0 {
				return err
			}
			return cmp.Or(err, a.emit(rounds, func() {}))
		},
	}
	cmd.Flags().Uint64Var(&config.Seed, "seed", 1, "the `number` that the faults are drawn from")
	durationFlag(cmd, &config.Duration, "duration", "how long the faults go on")
	cmd.Flags().Float64Var(&config.Rate, "rate", 200, "each client's `requests` a second")
	cmd.Flags().IntVar(&config.Lab.Racks, "racks", 0, "how many racks (default 3)")
	cmd.Flags().IntVar(&config.Lab.Servers, "servers", 0, "how many servers (default 6, or three machines')")
	cmd.Flags().IntVar(&config.Lab.Disks, "disks", 2, "how many of them share each machine; one if only --servers or --racks is given")
	cmd.Flags().IntVar(&config.Lab.Gateways, "gateways", 3, "how many gateways")
	scratchFlag(cmd, &config.Lab.Dir)
	return cmd
}
