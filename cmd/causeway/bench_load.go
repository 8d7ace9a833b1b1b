package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/quantity"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

func init() { registerUnder("bench", benchLoadCommand) }

// loadFlags are those of `bench load` that are not a field of its config as they stand.
type loadFlags struct {
	credential, mix, check, begin string
	reads, zipf                   float64
	rates                         []float64
	durations                     []string
}

func benchLoadCommand(a *app) *cobra.Command {
	c := bench.LoadConfig{Size: 64 << 20, Notef: a.notef}
	var f loadFlags
	cmd := &cobra.Command{
		Use:   "load --gateways HOST:PORT,...",
		Short: "Put checked load on a running cluster, from any host",
		Long: "Creates and fills volumes of its own, drives NBD clients on them, reads every block back, checks the history and\n" +
			"deletes the volumes. It touches no other volume, and fails only if an answer was wrong or could not be had at the end:\n" +
			"errors during the load are counted, so you may cause faults meanwhile. An interrupt skips to the read-back.\n" +
			"Clients stay connected through the steps, and each step begins with no backlog. SIGUSR1 skips to the next step.\n" +
			"With --rate, latency counts from when a request was due, and the waits before and after sending are also given apart.\n" +
			"To load from several hosts, give each its own --prefix and the same --begin. Their JSON timelines then add up.",
		Example: "  causeway bench load --gateways 10.0.2.1:10809,10.0.2.2:10809 --credential edit1.pem --shared 2 --mix hostile\n" +
			"  causeway bench load --gateways 10.0.2.1:10809 --volumes 300 --rate 25,50,100 --duration 30s --check light --json",
		Args: cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.apply(&c); err != nil {
				return err
			}
			client, err := a.client()
			if err != nil {
				return err
			}
			nextStep := make(chan os.Signal, 1)
			signal.Notify(nextStep, syscall.SIGUSR1)
			defer signal.Stop(nextStep)
			c.Admin, c.NextStep = client, nextStep
			result, err := bench.Load(cmd.Context(), c)
			if len(result.Steps) == 0 {
				return err
			}
			return errors.Join(err, a.emit(result, func() {
				for i, step := range result.Steps {
					a.printf("Step %d: %v.\n", i+1, step.Total)
				}
				if result.Verified {
					a.printf("Read back %s. No answer was wrong.\n", words.Count(result.Volumes, "volume"))
				}
			}))
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&c.Gateways, "gateways", nil, "the gateways' NBD `addresses`, to which the clients are dealt in turn")
	flags.StringVar(&f.credential, "credential", "", "a client credential's `file`, for gateways that require TLS")
	flags.StringVar(&c.Prefix, "prefix", "load", "the start of the new volumes' `name`s")
	flags.IntVar(&c.Private, "volumes", 4, "how many volumes with one client each")
	flags.IntVar(&c.Shared, "shared", 0, "how many shared volumes besides")
	flags.IntVar(&c.Sharers, "sharers", 3, "how many clients write to each shared volume")
	sizeFlag(cmd, &c.Size, "size", "each volume's size")
	sizeFlag(cmd, &c.UnitSize, "unit-size", "the size of their units (default: by the volume's size)")
	newStripeFlags(cmd, &c.Striping)
	copiesFlag(cmd, &c.Copies)
	flags.BoolVar(&c.Keep, "keep", false, "do not delete the volumes")
	flags.StringVar(&f.mix, "mix", "small", "small (4 KiB), editing (small requests and video) or hostile (overlapping requests of every kind)")
	flags.Float64Var(&f.reads, "reads", 0.7, "the small mix's share of reads")
	flags.Float64Var(&f.zipf, "zipf", 0.99, "the small mix's skew over a volume's blocks; 0 is even")
	flags.IntVar(&c.Depth, "depth", 16, "the most requests that a client has in flight")
	flags.Float64SliceVar(&f.rates, "rate", nil, "a client's mean `requests` a second; a list runs in steps (default: as fast as --depth allows)")
	flags.Lookup("rate").DefValue = ""
	flags.Float64Var(&c.ClientSkew, "client-skew", 0, "with --rate, give the nth client a share of n to the minus this")
	flags.StringSliceVar(&f.durations, "duration", []string{"30s"}, "the `length` of every step, or of each")
	flags.StringVar(&f.begin, "begin", "", "start the load no sooner than this `time`, such as 2030-01-31T09:00:00Z")
	flags.StringVar(&f.check, "check", "full", "full (linearizability; memory grows with the run) or light (torn, misplaced, invented and stale blocks)")
	flags.BoolVar(&c.ByVolume, "by-volume", false, "with --json, also give each volume's longest stall in each second")
	flags.Uint64Var(&c.Seed, "seed", 1, "the seed of the requests")
	return cmd
}

func (f loadFlags) apply(c *bench.LoadConfig) (err error) {
	var ok bool
	mixes := map[string][]load.Class{"small": load.Small(f.reads, f.zipf), "editing": load.Editing(), "hostile": load.Hostile()}
	if c.Mix, ok = mixes[f.mix]; !ok {
		return fmt.Errorf("there is no mix %q: choose small, editing or hostile", f.mix)
	}
	if c.Mode, ok = map[string]history.Mode{"full": history.Full, "light": history.Light}[f.check]; !ok {
		return fmt.Errorf("there is no check %q: choose full or light", f.check)
	}
	if !(f.reads >= 0 && f.reads <= 1) {
		return errors.New("--reads is a share: give 0 to 1")
	}
	if f.begin != "" {
		if c.Begin, err = time.Parse(time.RFC3339, f.begin); err != nil {
			return fmt.Errorf("--begin %q is not a time such as 2030-01-31T09:00:00Z", f.begin)
		}
	}
	if len(f.rates) == 0 {
		f.rates = []float64{0}
	}
	if len(f.durations) != 1 && len(f.durations) != len(f.rates) {
		return errors.New("give one --duration, or one for each --rate")
	}
	for i, rate := range f.rates {
		duration, err := quantity.ParseDuration(f.durations[i%len(f.durations)])
		if err != nil {
			return fmt.Errorf("--duration: %w", err)
		}
		c.Steps = append(c.Steps, bench.LoadStep{Rate: rate, Duration: duration})
	}
	if f.credential != "" {
		credentials, err := pki.Load(f.credential)
		if err != nil {
			return err
		}
		c.TLS = credentials.ClientTLS(cluster.Identity{Role: cluster.Gateway})
		c.Writers = []string{credentials.Identity().Name}
	}
	return nil
}
