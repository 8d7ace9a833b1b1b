package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const (
	kib = 1 << 10
	mib = 1 << 20
	gib = 1 << 30
	// minWideSize holds the largest request twice.
	minWideSize = 64 * mib
)

// WideSet is some measurements that share a fresh lab.
type WideSet struct {
	Name, About string
	run         func(*wide, context.Context) error
}

// WideSets returns the sets that Wide can run.
func WideSets() []WideSet {
	return []WideSet{
		{"sizes", "aligned requests of 64 KiB to 32 MiB, and video's: 256 KiB to 4 MiB at any block", (*wide).sizes},
		{"unaligned", "512-byte requests, and writes that begin and end inside blocks", (*wide).unaligned},
		{"thin", "first writes to space that was never written", (*wide).thin},
		{"cold", "reads while the servers' files are dropped from the page cache", (*wide).cold},
		{"archive", "small requests to disk, spread over 256 times the size, with three settings of the servers' memory", (*wide).archive},
		{"sustained", "writes for six times the duration, with the slowest second", (*wide).sustained},
		{"neighbours", "quiet volumes' latency, alone and beside a hot one on their gateway", (*wide).neighbours},
		{"clients", "75 workstations of 100 IOPS on one gateway", (*wide).workstations},
		{"paths", "one unit: direct, through attach, through a detour, and degraded", (*wide).paths},
		{"copies", "a resync and a move, with the default copy rates and with none", (*wide).copies},
		{"nbdcopy", "nbdcopy of a sparse 1 TiB image, in and out", (*wide).nbdcopy},
		{"trim", "a trim of a whole 2 TiB volume", (*wide).trim},
		{"snapshots", "the time that a snapshot takes, and a writer's stall, on 32 GiB to 128 TiB", (*wide).snapshotStalls},
		{"layers", "reads and writes with no snapshot, and with 64", (*wide).layers},
		{"restart", "the time to serve again after SIGKILL of one server, and of every node", (*wide).restart},
		{"overload", "far more requests than the gateways admit, with the nodes' peak memory", (*wide).overload},
	}
}

// WideConfig says what Wide measures.
type WideConfig struct {
	Lab        lab.Options
	Sets       []string // none means all
	Duration   time.Duration
	VolumeSize int64
	// Measured, if set, gets each result as it is ready.
	Measured func(WideResult)
}

// WideResult is one measurement. Figures that don't apply to it are zero.
type WideResult struct {
	Set string `json:"set"`
	IOResult
	// Also holds the figures that only this measurement has. Their names end in their units.
	Also map[string]float64 `json:"also,omitempty"`
}

// wide is one set being run.
type wide struct {
	*Cluster
	config WideConfig
	report func(IOResult, map[string]float64)
}

// Wide measures the loads and events that IO leaves out. An error or a wrong
// answer fails its set, and the other sets still run.
func Wide(ctx context.Context, config WideConfig) (results []WideResult, err error) {
	sets, err := config.choose()
	if err != nil {
		return nil, err
	}
	for _, set := range sets {
		w := &wide{config: config, report: func(r IOResult, also map[string]float64) {
			results = append(results, WideResult{set.Name, r, also})
			if config.Measured != nil {
				config.Measured(results[len(results)-1])
			}
		}}
		if failure := w.play(ctx, set); ctx.Err() != nil {
			return results, context.Cause(ctx)
		} else if failure != nil {
			err = errors.Join(err, fmt.Errorf("set %s: %w", set.Name, failure))
		}
	}
	return results, err
}

func (config WideConfig) choose() (sets []WideSet, err error) {
	all := WideSets()
	var names []string
	for _, set := range all {
		names = append(names, set.Name)
	}
	for _, name := range config.Sets {
		i := slices.Index(names, name)
		if i < 0 {
			return nil, fmt.Errorf("there is no set %q: choose from %s", name, strings.Join(names, ", "))
		}
		sets = append(sets, all[i])
	}
	switch {
	case config.Duration < time.Second:
		return nil, errors.New("the duration is too short to measure CPU time: give at least 1s")
	case config.VolumeSize < minWideSize || config.VolumeSize > 64*gib || config.VolumeSize%(ioUnits*mib) != 0:
		return nil, fmt.Errorf("the volumes' size must be a multiple of %dMiB, from %dMiB to 64GiB", ioUnits, minWideSize/mib)
	case len(sets) == 0:
		return all, nil
	}
	return sets, nil
}

func (w *wide) play(ctx context.Context, set WideSet) (err error) {
	if w.Cluster, err = Start(ctx, w.config.Lab, history.Light); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := w.awaitCalm(ctx); err != nil {
		return err
	}
	return set.run(w, ctx)
}

// onVolumes gives f a filled volume for each gateway, and reads them back after it.
func (w *wide) onVolumes(ctx context.Context, f func(owners []load.Client) error) error {
	return w.onVolumesLike(ctx, spread("wide", w.config.VolumeSize, ioUnits), f)
}

// onSharedVolumes is onVolumes for loads that write through several connections to each.
func (w *wide) onSharedVolumes(ctx context.Context, f func(owners []load.Client) error) error {
	like := spread("wide", w.config.VolumeSize, ioUnits)
	like.Shared = true
	return w.onVolumesLike(ctx, like, f)
}

func (w *wide) onVolumesLike(ctx context.Context, like admin.NewVolume, f func(owners []load.Client) error) error {
	owners, err := w.filledVolumes(ctx, ioVolumes, like)
	if err != nil {
		return err
	}
	if err := f(owners); err != nil {
		return err
	}
	return w.Verify(ctx, owners)
}

// each measures loads one after another, whatever state the cluster is in.
func (w *wide) each(ctx context.Context, prefix string, owners []load.Client, loads ...ioLoad) error {
	for _, l := range loads {
		r, _, err := w.measureClients(ctx, prefix+l.name, l.clients(owners), w.config.Duration)
		if err != nil {
			return fmt.Errorf("load %s: %w", prefix+l.name, err)
		}
		w.report(r, nil)
	}
	return nil
}

// timed reports the time and the CPU that a task takes, and the rate of the bytes that it says it moved.
func (w *wide) timed(ctx context.Context, name string, task func() (load.Stats, error)) error {
	decided, err := w.countDecisions(ctx)
	if err != nil {
		return err
	}
	from, err := w.mark()
	if err != nil {
		return err
	}
	stats, err := task()
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	to, err := w.mark()
	if err != nil {
		return err
	}
	stats.Duration = to.at.Sub(from.at)
	r := newResult(name, from, to, stats)
	if r.Decisions, err = decided(); err == nil {
		w.report(r, nil)
	}
	return err
}
