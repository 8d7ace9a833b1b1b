package sim

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/testbed/chaos"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 24, "how many seeds to run")
	faultsFor = flag.Duration("faults", time.Minute, "how long each seed's faults go on, in virtual time")
	logsTo    = flag.String("logs", "", "a folder for the nodes' logs of failing seeds")
)

var shapes = []Shape{
	{Managers: 3, Racks: 3, Servers: 6, Gateways: 3},
	{Managers: 3, Racks: 3, Servers: 3, Gateways: 2},
	{Managers: 3, Racks: 2, Servers: 4, Gateways: 3},
	{Managers: 5, Racks: 4, Servers: 4, Gateways: 3},
}

// TestSeeds runs random schedules of faults. For more of them:
//
//	go test ./internal/testbed/sim -run TestSeeds -timeout 0 -seed 1000 -seeds 10000
func TestSeeds(t *testing.T) { runSeeds(t, *firstSeed, *seeds, false) }

// The same schedules, while some links lose half of their packets. It runs a quarter of -seeds.
func TestLossySeeds(t *testing.T) { runSeeds(t, *firstSeed, *seeds/4, true) }

// In this schedule a detour's answer waits out a cut, and requests then lose every route.
func TestADetourThatWasCutPutsOffNoError(t *testing.T) { runSeeds(t, 493, 1, false) }

func runSeeds(t *testing.T, first, count uint64, lossy bool) {
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed, shapes[seed%uint64(len(shapes))], func(t *testing.T, c *Cluster) {
				schedule := chaos.Draw(seed, c.Fleet(), *faultsFor).WithLostCaches(seed, c.Fleet(), *faultsFor)
				if lossy {
					schedule = schedule.WithLossyLinks(seed, c.Fleet(), *faultsFor)
				}
				runSchedule(t, c, chaos.Config{
					Seed: seed, Schedule: schedule,
					Standing: chaos.DrawStanding(seed, c.Fleet()), Lasting: chaos.DrawLasting(seed, c.Fleet()), CopyRate: chaos.DrawCopyRate(seed),
				})
			})
		})
	}
}

func runSchedule(t *testing.T, c *Cluster, cfg chaos.Config) chaos.Result {
	cfg.VolumeSize, cfg.UnitSize, cfg.Rate, cfg.Recovered = 4<<20, 2<<20, 25, c.CompareCopies
	result, err := chaos.Run(t.Context(), c, cfg)
	if err != nil {
		// A subtest's log is held back until all the seeds have run, and is lost if the process ends first.
		fmt.Fprintf(os.Stderr, "%s broke a promise: %v\n", t.Name(), err)
		t.Errorf("seed %d on %+v broke a promise:\n%v\nIts faults:\n%v", cfg.Seed, c.shape, err, cfg.Schedule)
	}
	t.Logf("%v; %d decisions", result.Stats, result.Decisions)
	return result
}

// simulate runs a test on a fresh cluster in virtual time.
func simulate(t *testing.T, seed uint64, shape Shape, test func(*testing.T, *Cluster)) {
	var logs lockedBuffer
	handler := slog.DiscardHandler
	if *logsTo != "" {
		handler = slog.NewTextHandler(&logs, &slog.HandlerOptions{Level: slog.LevelDebug})
	}
	synctest.Test(t, func(t *testing.T) {
		c := New(seed, shape, slog.New(handler))
		defer c.Close()
		test(t, c)
		if t.Failed() && *logsTo != "" {
			logs.mu.Lock()
			defer logs.mu.Unlock()
			if err := os.WriteFile(filepath.Join(*logsTo, filepath.Base(t.Name())+".log"), logs.buf.Bytes(), 0o600); err != nil {
				t.Error(err)
			}
		}
	})
}

type lockedBuffer struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.Write(p)
}
