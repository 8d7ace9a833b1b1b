package labchaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/strain"
)

// RoundLength is the longest that faults go on before the cluster must show
// that it recovers. Without such breaks, a later restart would hide a stuck node.
const RoundLength = 3 * time.Minute

// Config describes a run.
type Config struct {
	// Lab's Dir is where the throwaway lab is made.
	Lab lab.Options
	// Seed is the first round's. Each later round takes the next number.
	Seed uint64
	// Duration is how long faults go on, over all rounds.
	Duration time.Duration
	// Rate is each client's requests a second.
	Rate float64
}

// Round is what came of one schedule.
type Round struct {
	Seed      uint64   `json:"seed"`
	Faults    []string `json:"faults"`
	Reads     int64    `json:"reads"`
	Writes    int64    `json:"writes"`
	Errors    int64    `json:"errors"`
	Decisions int      `json:"decisions"`
	// Rescued counts the reads that did without a slow copy. It misses a gateway's last ones before it ends.
	Rescued int64 `json:"reads_rescued"`
	// RivalWrites counts the writes that were refused because another owned the volume.
	RivalWrites int `json:"rival_writes_refused"`
	// OwnerChanges counts how often the volume that several workstations want changed hands.
	OwnerChanges int `json:"owner_changes"`
	// Spared counts the disks that were not destroyed because they may have held an only copy.
	Spared int `json:"disks_spared"`
	// Violation is empty if every promise was kept.
	Violation string `json:"violation"`
}

// Run plays rounds on a throwaway lab until one breaks a promise, and tells
// the story to out. It keeps the lab's logs and disks only in that case.
func Run(ctx context.Context, cfg Config, out io.Writer) (rounds []Round, err error) {
	c, err := bench.Start(ctx, cfg.Lab, history.Light) // each round has a history of its own
	if err != nil {
		return nil, err
	}
	t, err := newCutter(c)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	machine, err := strain.Watch(watching, c.Lab)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	_, _ = fmt.Fprintf(out, "The lab is in %s.\n", c.Lab.Dir())
	for seed, left := cfg.Seed, cfg.Duration; left > 0; seed, left = seed+1, left-RoundLength {
		round := t.play(ctx, seed, min(left, RoundLength), cfg.Rate, out)
		if ctx.Err() != nil {
			return rounds, errors.Join(errors.New("interrupted before the last round was checked"), c.Close())
		}
		_, _ = fmt.Fprintln(out, machine)
		rounds = append(rounds, round)
		if round.Violation != "" {
			_, _ = fmt.Fprintln(out, round.Violation)
			return rounds, errors.Join(fmt.Errorf("the round of seed %d failed: its logs and disks are kept in %s", seed, c.Lab.Dir()), c.Lab.Down())
		}
	}
	return rounds, c.Close()
}

func newCutter(c *bench.Cluster) (*Target, error) {
	info, err := c.Lab.Info()
	if err != nil {
		return nil, err
	}
	if info.NoCuts != "" {
		return nil, errors.New(info.NoCuts)
	}
	return New(c)
}

func (t *Target) play(ctx context.Context, seed uint64, length time.Duration, rate float64, out io.Writer) Round {
	schedule, standing := chaos.Draw(seed, t.fleet, length), chaos.DrawStanding(seed, t.fleet)
	lasting := chaos.DrawLasting(seed, t.fleet)
	round := Round{Seed: seed, Faults: []string{}}
	for _, f := range schedule {
		round.Faults = append(round.Faults, f.String())
	}
	_, _ = fmt.Fprintf(out, "\nSeed %d, from %s:\n%v   then a cut that stays: %v x %v\n   then a fault that stays: %v\n",
		seed, time.Now().Format(time.TimeOnly), schedule, standing.Nodes, standing.Others, lasting)
	rescued := t.countRescued(ctx)
	result, err := chaos.Run(ctx, t, chaos.Config{
		Schedule: schedule, Standing: standing, Lasting: lasting, Seed: seed, Prefix: fmt.Sprint("seed", seed, "-"),
		VolumeSize: 16 << 20, UnitSize: 4 << 20, Rate: rate, CopyRate: chaos.DrawCopyRate(seed),
		WithThree: chaos.DrawWithThree(seed, t.fleet), Snapshots: seed%3 == 0, Striping: chaos.DrawStriping(seed, 3),
		Recovered: func() error { return t.CompareCopies(ctx) },
	})
	if err = errors.Join(err, t.checkRunning("all")); err == nil {
		err = t.deleteVolumes(ctx)
	}
	round.Reads, round.Writes, round.Errors = result.Reads, result.Writes, result.Errors
	round.Decisions, round.Spared = result.Decisions, result.Spared
	round.RivalWrites, round.OwnerChanges = result.Refused, result.Turns
	_, _ = fmt.Fprintf(out, "%d faults; %d reads and %d writes answered, %d requests failed; %d rival writes refused, %d changes of owner; %d decisions so far; %d disks spared.\n",
		len(schedule), round.Reads, round.Writes, round.Errors, round.RivalWrites, round.OwnerChanges, round.Decisions, round.Spared)
	round.Rescued = rescued()
	_, _ = fmt.Fprintf(out, "At least %d reads did without a slow copy.\n", round.Rescued)
	if err != nil {
		round.Violation = err.Error()
	} else {
		_, _ = fmt.Fprintln(out, "Every answer was right, service came back in time, redundancy returned or status said why not, and the copies on the disks are equal.")
	}
	return round
}

// countRescued follows the gateways' counters through their restarts, until the returned function is called.
func (t *Target) countRescued(ctx context.Context) (end func() int64) {
	ctx, cancel := context.WithCancel(ctx)
	var sum atomic.Int64
	var following sync.WaitGroup
	for _, g := range t.cluster.Gateways {
		following.Go(func() {
			const metric = "causeway_gateway_rescued_reads_total"
			last, _ := bench.Metric(ctx, g, metric)
			for bench.Sleep(ctx, time.Second) == nil {
				n, err := bench.Metric(ctx, g, metric)
				if err == nil {
					sum.Add(int64(max(n-last, 0)))
					last = n
				}
			}
		})
	}
	return func() int64 {
		cancel()
		following.Wait()
		return sum.Load()
	}
}

func (t *Target) deleteVolumes(ctx context.Context) error {
	volumes, err := t.Admin().Volumes(ctx)
	for _, v := range volumes {
		if _, err := t.Admin().DeleteVolume(ctx, v, admin.DeleteOptions{Force: true, Now: true}); err != nil {
			return fmt.Errorf("delete volume %s: %w", v.Name, err)
		}
	}
	return err
}
