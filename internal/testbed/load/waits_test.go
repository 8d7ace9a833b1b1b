package load_test

import (
	"sync"
	"testing"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/testbed/load"
)

// A server that takes 20 ms is offered a request every 10 ms, one at a time. It is never slow, and the backlog is the client's.
func TestTheWaitBeforeSendingIsToldFromTheWaitAfter(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.delay(func() time.Duration { return 20 * time.Millisecond })
		r.add(load.Workload{Mix: load.Small(1, 0), Depth: 1, Rate: 100, Steady: true})
		run := r.run(2 * time.Second)
		r.must(r.finish(run))
		s := run.Total()
		within(t, "the longest wait after sending", s.Sent.Longest, 20*time.Millisecond, 20*time.Millisecond)
		within(t, "the mean of it", s.Sent.Total/time.Duration(s.Reads), 20*time.Millisecond, 20*time.Millisecond)
		within(t, "the longest wait before sending", s.Unsent.Longest, 950*time.Millisecond, time.Second)
		within(t, "the mean of it", s.Unsent.Total/time.Duration(s.Reads), 475*time.Millisecond, 500*time.Millisecond)
	})
}

func TestAStreamBeginsWhereItIsTold(t *testing.T) {
	withRig(t, false, func(r *rig) {
		var first sync.Once
		r.disk.Intercept = func(q *frontend.Request) {
			first.Do(func() { within(t, "the first offset", q.Offset, 3<<20, 3<<20) })
			r.disk.Serve(q)
		}
		mix := []load.Class{{Op: load.Read, Weight: 1, Size: 4096, Sequential: true}}
		r.add(load.Workload{Mix: mix, From: 3 << 20, Depth: 1, Rate: 100, Steady: true})
		run := r.run(time.Second)
		r.must(r.finish(run))
		within(t, "the reads", run.Total().Reads, 99, 101)
	})
}
