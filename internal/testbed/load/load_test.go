package load_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdtest"
)

// rig is one disk behind a server in virtual time.
type rig struct {
	t       *testing.T
	disk    *nbdtest.Disk
	history *history.History
	volume  *history.Volume
	pipes   *nbdtest.Pipes
	clients []load.Client
	start   time.Time
}

func withRig(t *testing.T, shared bool, f func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, disk: &nbdtest.Disk{Size: 8 << 20}, history: history.New(history.Full), pipes: nbdtest.NewPipes(), start: time.Now()}
		r.volume = r.history.Volume("a", shared)
		r.delay(func() time.Duration { return time.Millisecond })
		server := &nbd.Server{Backend: nbdtest.Backend{"a": r.disk}}
		go func() { r.must(server.Serve(t.Context(), r.pipes)) }()
		f(r)
	})
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Error(err)
	}
}

func (r *rig) delay(by func() time.Duration) {
	r.disk.Intercept = func(q *frontend.Request) { time.AfterFunc(by(), func() { r.disk.Serve(q) }) }
}

// stall makes requests take 1 ms, but holds all from one time to another.
func (r *rig) stall(from, to time.Duration) {
	r.delay(func() time.Duration {
		if now := time.Since(r.start); now >= from && now < to {
			return to - now
		}
		return time.Millisecond
	})
}

func (r *rig) add(w load.Workload) *load.Client {
	r.clients = append(r.clients, load.Client{Volume: r.volume, Dial: r.pipes.Dial, Workload: w})
	return &r.clients[len(r.clients)-1]
}

func (r *rig) run(d time.Duration) *load.Run {
	run, err := load.Start(r.t.Context(), load.Config{Clients: r.clients, Seed: 1, Timeout: 8 * time.Second})
	if err != nil {
		r.t.Fatal(err)
	}
	r.must(run.Connected(r.t.Context()))
	time.Sleep(d)
	return run
}

func (r *rig) finish(run *load.Run) error {
	run.Stop()
	return errors.Join(load.ReadBack(r.t.Context(), r.clients), r.history.Check())
}

func within[T int64 | float64 | time.Duration](t *testing.T, what string, got, low, high T) {
	t.Helper()
	if got < low || got > high {
		t.Errorf("%s is %v, want %v to %v", what, got, low, high)
	}
}

func TestClosedLoopKeepsItsDepth(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.add(load.Workload{Mix: load.Small(0.7, 1.2), Depth: 4})
		r.must(load.Fill(r.t.Context(), r.clients))
		run := r.run(time.Second)
		s := run.Total()
		within(r.t, "IOPS", s.IOPS(), 3990, 4000)
		within(r.t, "reads", s.Reads, 2700, 2900)
		within(r.t, "p99", s.P99, time.Millisecond, time.Millisecond)
		r.must(r.finish(run))
	})
}

func TestOpenLoopCountsFromWhenARequestWasDue(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.stall(time.Second, 3*time.Second)
		r.add(load.Workload{Mix: load.Small(0.5, 0), Depth: 2, Rate: 500})
		run := r.run(2 * time.Second)
		within(r.t, "the stall so far", run.Total().LongestStall, 980*time.Millisecond, time.Second)
		time.Sleep(4 * time.Second)
		at := func(ms time.Duration) time.Time { return r.start.Add(ms * time.Millisecond) }
		within(r.t, "the stall before", run.Window(at(0), at(900)).LongestStall, time.Millisecond, 5*time.Millisecond)
		within(r.t, "the stall during", run.Window(at(2000), at(2100)).LongestStall, 1980*time.Millisecond, 2*time.Second)
		within(r.t, "IOPS during", run.Window(at(1100), at(2900)).IOPS(), 0, 0)
		// Only two requests were in flight, but a thousand fell due.
		within(r.t, "p50 after", run.Window(at(3000), at(3500)).P50, time.Second, 1500*time.Millisecond)
		within(r.t, "IOPS overall", run.Total().IOPS(), 470, 530)
		r.must(r.finish(run))
	})
}

func TestSharedVolumeWithErrorsAndLostConnections(t *testing.T) {
	withRig(t, true, func(r *rig) {
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 1))
		var calm atomic.Bool
		r.disk.Intercept = func(q *frontend.Request) {
			mu.Lock()
			defer mu.Unlock()
			if random.IntN(50) == 0 && !calm.Load() {
				q.Done(frontend.IOError)
			} else {
				time.AfterFunc(time.Duration(random.Int64N(2e7)), func() { r.disk.Serve(q) })
			}
		}
		for range 3 {
			r.add(load.Workload{Mix: load.Hostile(), Depth: 8}).Dial = func(ctx context.Context) (net.Conn, error) {
				conn, err := r.pipes.Dial(ctx)
				if err == nil && !calm.Load() {
					err = conn.SetDeadline(time.Now().Add(700 * time.Millisecond))
				}
				return conn, err
			}
		}
		run := r.run(4 * time.Second)
		calm.Store(true)
		r.must(r.finish(run))
		s := run.Total()
		within(r.t, "dropped requests", s.Dropped, 3*5*7, 3*6*9)
		within(r.t, "refused requests", s.Errors-s.Dropped, 100, 300)
	})
}

func TestReadBackFindsALostWrite(t *testing.T) {
	withRig(t, false, func(r *rig) {
		r.add(load.Workload{Mix: load.Small(0, 0), Depth: 1})
		r.must(load.Fill(r.t.Context(), r.clients))
		old := make([]byte, r.disk.Size)
		r.disk.Read(old, 0)
		run := r.run(10 * time.Millisecond)
		run.Stop()
		r.disk.Write(old, 0)
		if v, ok := errors.AsType[*history.Violation](r.finish(run)); !ok || v.Kind != history.Stale {
			r.t.Errorf("got %v, want a stale block", v)
		}
	})
}

func TestHangIsCountedAndSurvived(t *testing.T) {
	withRig(t, true, func(r *rig) {
		r.stall(time.Second, 12*time.Second)
		r.add(load.Workload{Mix: load.Small(0.5, 0), Depth: 1}).Group = "hung"
		run := r.run(13 * time.Second)
		s := run.Total("hung")
		within(r.t, "hangs", s.Hangs, 1, 1)
		within(r.t, "dropped requests", s.Dropped, 1, 1)
		within(r.t, "IOPS at the end", run.Window(r.start.Add(12*time.Second), time.Now()).IOPS(), 990, 1010)
		within(r.t, "another group's errors", run.Total("other").Errors, 0, 0)
		r.must(r.finish(run))
	})
}

func TestBadWorkloadsAreRefused(t *testing.T) {
	for name, w := range map[string]load.Workload{
		"no depth":  {Mix: load.Editing()},
		"no mix":    {Depth: 1},
		"unaligned": {Depth: 1, Mix: []load.Class{{Op: load.Read, Weight: 1, Size: 512}}},
		"bad zipf":  {Depth: 1, Mix: load.Small(1, -1)},
	} {
		if _, err := load.Start(t.Context(), load.Config{Clients: []load.Client{{Workload: w}}}); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
