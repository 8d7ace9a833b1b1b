package load_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/testbed/load"
)

// The server takes 20 ms, one request at a time, so it can serve 50 a second.
func TestRatesChangeOnOneConnectionAndEachStepIsJudgedAlone(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.delay(func() time.Duration { return 20 * time.Millisecond })
		var dials atomic.Int64
		r.add(load.Workload{Mix: load.Small(0.5, 0), Depth: 1, Rate: 0.0001, Steady: true}).Dial = func(ctx context.Context) (net.Conn, error) {
			dials.Add(1)
			return r.pipes.Dial(ctx)
		}
		run := r.run(time.Second)
		step := func(rate float64) load.Stats {
			r.must(run.SetRates([]float64{rate}))
			time.Sleep(100 * time.Millisecond) // the last step's request ends
			from := time.Now()
			time.Sleep(1900 * time.Millisecond)
			return run.Window(from, time.Now())
		}
		within(t, "the IOPS after a nearly idle step", step(25).IOPS(), 23, 26)
		within(t, "the stall when overloaded", step(100).LongestStall, 950*time.Millisecond, 1050*time.Millisecond)
		within(t, "the stall after that", step(10).LongestStall, 20*time.Millisecond, 40*time.Millisecond)
		within(t, "the IOPS of a closed loop", step(0).IOPS(), 49, 51)
		within(t, "the connections", dials.Load(), 1, 1)
		if run.SetRates([]float64{-1}) == nil || run.SetRates(nil) == nil {
			t.Error("bad rates were taken")
		}
		r.must(r.finish(run))
	})
}
