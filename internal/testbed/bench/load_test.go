package bench_test

import (
	"context"
	"errors"
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func smallLoad(t *testing.T, gateways ...string) bench.LoadConfig {
	return bench.LoadConfig{
		Gateways: gateways, Prefix: "load", Size: 2 << 20, UnitSize: 1 << 20, Private: 2, Shared: 1, Sharers: 3,
		Mix: load.Hostile(), Depth: 4, ClientSkew: 0.5, Notef: t.Logf,
		Steps: []bench.LoadStep{{Rate: 50, Duration: 2 * time.Second}, {Duration: time.Second}},
	}
}

func TestLoadOnARunningCluster(t *testing.T) {
	c, err := bench.Start(t.Context(), lab.Options{Dir: t.TempDir(), Binary: build(t)}, history.Light)
	must := func(t *testing.T, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(t, err)
	defer func() { must(t, c.Close()) }()
	base := smallLoad(t, c.Gateway(0).NBD, c.Gateway(1).NBD, c.Gateway(2).NBD)
	base.Admin = c.Admin
	expectVolumes := func(t *testing.T, want int) {
		t.Helper()
		if volumes, err := c.Admin.Volumes(t.Context()); err != nil || len(volumes) != want {
			t.Errorf("want %d volumes left, got %v, %v", want, volumes, err)
		}
	}

	t.Run("its timeline adds up", func(t *testing.T) {
		result, err := bench.Load(t.Context(), base)
		must(t, err)
		if !result.Verified || result.Clients != 5 || len(result.Steps) != 2 || result.Steps[0].OfferedIOPS != 250 {
			t.Fatalf("got %+v", result)
		}
		for _, step := range result.Steps {
			var requests, binned int64
			for _, second := range step.Timeline {
				requests += second.Reads + second.Writes
				for _, n := range second.Latencies {
					binned += n
				}
			}
			if total := step.Total.Reads + step.Total.Writes; total == 0 || requests != total || binned != total {
				t.Errorf("%d requests in all, %d by second and %d by latency", total, requests, binned)
			}
		}
		expectVolumes(t, 0)
	})

	t.Run("an interrupt skips to the read-back", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		config := base
		config.Notef = func(format string, _ ...any) {
			if strings.HasPrefix(format, "Connected") {
				interrupt()
			}
		}
		if result, err := bench.Load(ctx, config); err != nil || !result.Verified || len(result.Steps) != 1 {
			t.Errorf("got %+v, %v", result, err)
		}
		expectVolumes(t, 0)
	})

	t.Run("a signal skips to the next step", func(t *testing.T) {
		next := make(chan os.Signal, 1)
		next <- syscall.SIGUSR1
		config := base
		config.NextStep, config.ByVolume = next, true
		config.Steps = []bench.LoadStep{{Rate: 1, Duration: time.Hour}, {Rate: 50, Duration: time.Second}}
		result, err := bench.Load(t.Context(), config)
		if err != nil || !result.Verified || len(result.Steps) != 2 {
			t.Fatalf("got %+v, %v", result, err)
		}
		last := result.Steps[1]
		for i, second := range last.Timeline {
			var longest int64
			for _, seconds := range last.LongestByVolume {
				longest = max(longest, seconds[i])
			}
			if len(last.LongestByVolume) != result.Volumes || math.Abs(second.Longest-float64(longest)) > 1 {
				t.Errorf("second %d stalled for %v ms, but by volume for %v", i, second.Longest, last.LongestByVolume)
			}
		}
		expectVolumes(t, 0)
	})

	t.Run("it leaves a volume that it did not create", func(t *testing.T) {
		_, err := c.Admin.CreateVolume(t.Context(), admin.NewVolume{Name: "load-2", Size: base.Size, UnitSize: base.UnitSize})
		must(t, err)
		if _, err := bench.Load(t.Context(), base); err == nil || !strings.Contains(err.Error(), "load-2") {
			t.Errorf("got %v", err)
		}
		expectVolumes(t, 1)
	})

	t.Run("lost data fails it and is kept", func(t *testing.T) {
		config := base
		config.Prefix, config.Steps = "lost", nil
		config.Notef = func(format string, _ ...any) {
			if strings.HasPrefix(format, "Reading") {
				client, err := nbdclient.Dial(t.Context(), "tcp", config.Gateways[0], "lost-3")
				must(t, err)
				defer client.Close()
				must(t, client.Zero(0, 4096))
			}
		}
		result, err := bench.Load(t.Context(), config)
		if v, ok := errors.AsType[*history.Violation](err); !ok || v.Kind != history.Stale || result.Verified {
			t.Errorf("got %+v, %v", result, err)
		}
		expectVolumes(t, 4)
	})
}

func TestLoadRefusesBadSettingsBeforeCreatingAnything(t *testing.T) {
	for want, spoil := range map[string]func(*bench.LoadConfig){
		"no gateway":          func(c *bench.LoadConfig) { c.Gateways = nil },
		"a host and a port":   func(c *bench.LoadConfig) { c.Gateways = []string{"g1"} },
		"at least one volume": func(c *bench.LoadConfig) { c.Private, c.Shared = 0, 0 },
		"at least one client": func(c *bench.LoadConfig) { c.Sharers = 0 },
		"at least 1s":         func(c *bench.LoadConfig) { c.Steps[1].Duration = 0 },
		"negative rate":       func(c *bench.LoadConfig) { c.Steps[0].Rate = math.NaN() },
	} {
		config := smallLoad(t, "127.0.0.1:10809")
		spoil(&config)
		if _, err := bench.Load(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Outside a lab, managers refuse a volume that does not say who may use it.
func TestLoadSaysWhoMayUseItsVolumes(t *testing.T) {
	t.Setenv(config.OpenVolumesVariable, "0")
	c, err := bench.Start(t.Context(), lab.Options{Dir: t.TempDir(), Binary: build(t)}, history.Light)
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	}()
	small := smallLoad(t, c.Gateway(0).NBD)
	small.Admin, small.Steps, small.Copies, small.Keep = c.Admin, small.Steps[1:], 3, true
	result, err := bench.Load(t.Context(), small)
	if err != nil || !result.Verified {
		t.Fatalf("got %+v, %v", result, err)
	}
	total := result.Steps[0].Total
	if min(total.LongestRead, total.LongestWrite) <= 0 || max(total.LongestRead, total.LongestWrite) > total.Longest {
		t.Errorf("the longest read took %v ms, write %v and request %v", total.LongestRead, total.LongestWrite, total.Longest)
	}
	if volumes, err := c.Admin.Volumes(t.Context()); err != nil || volumes[0].Copies != 3 {
		t.Errorf("want three copies, got %+v, %v", volumes, err)
	}

	small.Prefix, small.Writers = "listed", []string{"edit1"}
	_, err = bench.Load(t.Context(), small)
	if _, refused := errors.AsType[*nbdclient.RefusedError](err); !refused {
		t.Errorf("a client that is not among the writers got %v", err)
	}
}
