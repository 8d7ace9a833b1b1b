package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/load"
)

// mark is the start or the end of a measurement.
type mark struct {
	at  time.Time
	cpu map[cluster.Role]float64
}

func (c *Cluster) mark() (mark, error) {
	cpu, err := c.CPU()
	return mark{time.Now(), cpu}, err
}

func (c *Cluster) awaitCalm(ctx context.Context) error {
	_, err := c.Await(ctx, settleLimit, "a healthy cluster", Calm)
	return err
}

// countDecisions returns a function that says how many decisions the managers have
// committed since, apart from those that record clients taking and leaving volumes.
func (c *Cluster) countDecisions(ctx context.Context) (func() (int, error), error) {
	status, err := c.Await(ctx, settleLimit, "a leader", func(admin.Status) bool { return true })
	return func() (int, error) {
		decisions, err := c.Admin.Decisions(ctx, admin.DecisionFilter{Since: status.Epoch})
		return len(slices.DeleteFunc(decisions, func(d admin.Decision) bool {
			return d.Action == string(placement.ActionOwn) || d.Action == string(placement.ActionFree)
		})), err
	}, err
}

// newResult divides what clients got by the CPU time that the nodes used between two marks.
func newResult(name string, from, to mark, stats load.Stats) IOResult {
	seconds := to.at.Sub(from.at).Seconds()
	cores := func(role cluster.Role) float64 { return (to.cpu[role] - from.cpu[role]) / seconds }
	r := IOResult{
		Load: name, Seconds: seconds, IOPS: stats.IOPS(), MiBps: stats.MiBps(),
		ServerCores: cores(cluster.Server), GatewayCores: cores(cluster.Gateway),
		P50: milliseconds(stats.P50), P99: milliseconds(stats.P99), Longest: milliseconds(stats.LongestStall),
	}
	r.Cores = r.ServerCores + r.GatewayCores + cores(cluster.Manager)
	if r.ServerCores > 0 {
		r.IOPSPerCore, r.MiBpsPerCore, r.IOPSPerServerCore = r.IOPS/r.Cores, r.MiBps/r.Cores, r.IOPS/r.ServerCores
	}
	return r
}

// measureClients runs clients for a warm-up and a duration. The result is that
// of some groups, or of all. Any error or wrong answer fails it.
func (c *Cluster) measureClients(ctx context.Context, name string, clients []load.Client, duration time.Duration, groups ...string) (r IOResult, run *load.Run, err error) {
	decided, err := c.countDecisions(ctx)
	if err != nil {
		return r, nil, err
	}
	if run, err = load.Start(ctx, load.Config{Clients: clients, Seed: 1, Resolution: ioGrain}); err != nil {
		return r, nil, err
	}
	defer run.Stop()

	var marks [2]mark
	for i, wait := range []time.Duration{warmUp, duration} {
		if err := Sleep(ctx, wait); err != nil {
			return r, run, err
		}
		if marks[i], err = c.mark(); err != nil {
			return r, run, err
		}
	}
	run.Stop()
	if total := run.Total(); total.LastError != nil {
		return r, run, fmt.Errorf("%d requests failed: %w", total.Errors, total.LastError)
	}
	r = newResult(name, marks[0], marks[1], run.Window(marks[0].at, marks[1].at, groups...))
	if r.IOPSPerCore == 0 {
		return r, run, errors.New("the cluster did too little to measure: is the machine overloaded?")
	}
	r.Decisions, err = decided()
	return r, run, errors.Join(err, c.History.Err())
}
