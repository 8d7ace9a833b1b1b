package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

const (
	// settling bounds the time for resyncs to finish and verdicts to lift.
	settling = 10 * time.Minute
	// A reader goes on asking while its earlier requests wait. With few in flight,
	// those to units out of reach would keep it from ever asking a deposed primary.
	writerDepth, readerDepth = 4, 512
)

// Config describes a run.
type Config struct {
	Schedule Schedule
	// Standing, if set, is a Cut that is made once the cluster is whole again,
	// and stays until service has returned under it.
	Standing *Fault
	// Lasting, if set, comes last.
	Lasting *Lasting
	Seed    uint64
	// VolumeSize and UnitSize shape each of the run's volumes.
	VolumeSize, UnitSize int64
	// Striping is that of each volume with several units. See DrawStriping.
	Striping admin.Striping
	// Rate is each client's requests a second.
	Rate float64
	// CopyRate, if set, becomes the cluster's copy-rate-server. See DrawCopyRate.
	CopyRate string
	// WithThree names the volumes that have three copies. See DrawWithThree.
	WithThree []string
	// Snapshots has snapshots come and go under the load.
	Snapshots bool
	// Prefix starts the volumes' names.
	Prefix string
	// Recovered, if set, runs once the faults are over and the load has
	// stopped, before the last read of every block.
	Recovered func() error
}

// Result is what a run's clients went through.
type Result struct {
	load.Stats
	Decisions int
	Snapshots int
	// Refused counts the rivals' writes, and Turns how often the contested volume changed hands.
	Refused, Turns int
	Outcome
}

// Run puts the cluster under load, inflicts the schedule, and returns every
// promise that it saw broken.
func Run(ctx context.Context, target Target, cfg Config) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if cfg.CopyRate != "" {
		if _, err := target.Admin().Set(ctx, map[string]string{"copy-rate-server": cfg.CopyRate}); err != nil {
			return Result{}, fmt.Errorf("set the copy rate: %w", err)
		}
	}
	record := history.New(history.Full)
	stations, err := makeWorkstations(ctx, target, record, cfg)
	if err != nil {
		return Result{}, err
	}
	contested, err := makeVolume(ctx, target, record, cfg, "contested")
	if err != nil {
		return Result{}, err
	}
	clients, err := mount(ctx, target, stations, contested, cfg.Seed, cfg.Schedule)
	if err != nil {
		return Result{}, err
	}
	defer clients.abandon()
	archivists := startArchivists(ctx, target, stations, cfg)
	defer func() { _ = archivists.end() }()
	var result Result
	if result.Outcome, err = Inflict(ctx, target, cfg.Schedule); err != nil {
		return result, fmt.Errorf("inflict the faults: %w", err)
	}
	recovering, recovered := context.WithCancel(ctx)
	var operator sync.WaitGroup
	operator.Go(func() { overruleLateApprovals(recovering, target, result.replaced, clients.expectEviction) })
	defer operator.Wait()
	defer recovered()
	broken := errors.Join(archivists.end(), clients.finish(ctx, target, &result))
	result.Stats = clients.run.Total()
	if broken == nil && clients.wereEvicted() {
		stations, broken = remount(ctx, target, stations, contested, cfg.Seed, &result)
	}
	if broken == nil {
		broken = AwaitWhole(ctx, target)
	}
	recovered()
	operator.Wait()
	if broken == nil && cfg.Standing != nil {
		if broken = checkStanding(ctx, target, stations, cfg); broken == nil {
			broken = AwaitWhole(ctx, target)
		}
	}
	if broken == nil && cfg.Lasting != nil {
		broken = checkLasting(ctx, target, record, cfg)
	}
	if broken == nil {
		result.Snapshots, broken = archivists.check(ctx)
	}
	if broken == nil && cfg.Recovered != nil {
		broken = cfg.Recovered()
	}
	if broken == nil {
		broken = load.ReadBack(ctx, clients.inspectors)
	}
	var audit error
	result.Decisions, audit = Audit(ctx, target)
	return result, errors.Join(broken, record.Check(), audit)
}

func startLoad(ctx context.Context, stations []workstation, seed uint64) (*load.Run, error) {
	run, err := load.Start(ctx, load.Config{Clients: clientsOf(stations), Seed: seed, Timeout: patience})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	if err := run.Connected(ctx); err != nil {
		run.Stop()
		return nil, err
	}
	return run, nil
}

// DrawWithThree returns three of a run's five volumes, or none if there are too few racks. Consecutive seeds take them in turn.
func DrawWithThree(seed uint64, fleet Fleet) []string {
	if len(fleet.Racks) < 3 {
		return nil
	}
	kinds := []string{"plain", "shared", "heavy", "attached", "contested"}
	return slices.Concat(kinds, kinds)[seed%uint64(len(kinds)):][:3]
}

// DrawStriping gives three seeds in four stripes of this width.
func DrawStriping(seed uint64, width int) admin.Striping {
	if seed%4 == 0 {
		return admin.Striping{}
	}
	return admin.Striping{Stripe: 1 << 20, StripeWidth: width}
}

func makeVolume(ctx context.Context, target Target, record *history.History, cfg Config, kind string) (*history.Volume, error) {
	v := admin.NewVolume{Name: cfg.Prefix + kind, Size: cfg.VolumeSize, UnitSize: cfg.UnitSize, Shared: kind == "shared"}
	if v.Size > v.UnitSize {
		v.Striping = cfg.Striping
	}
	if slices.Contains(cfg.WithThree, kind) {
		v.Copies = 3
	}
	if _, err := target.Admin().CreateVolume(ctx, v); err != nil {
		return nil, fmt.Errorf("create volume %s: %w", v.Name, err)
	}
	return record.Volume(v.Name, v.Shared), nil
}

// makeWorkstations gives each kind of writer a turn: one alone on its volume, one
// alone through attach, and one for each gateway on the same blocks of a shared
// volume. Readers on other gateways watch the first two, which are owners.
func makeWorkstations(ctx context.Context, target Target, record *history.History, cfg Config) ([]workstation, error) {
	volumes := map[string]*history.Volume{}
	for _, kind := range []string{"plain", "attached", "shared"} {
		v, err := makeVolume(ctx, target, record, cfg, kind)
		if err != nil {
			return nil, err
		}
		volumes[kind] = v
	}
	var stations []workstation
	gateways := target.Fleet().Gateways
	add := func(volume string, mix []load.Class, depth, turn int) {
		name, gateway := fmt.Sprintf("w%d", len(stations)+1), gateways[turn%len(gateways)]
		stations = append(stations, workstation{gateway: gateway, inspect: target.Dial("inspector", gateway), Client: load.Client{
			Volume: volumes[volume], Group: name, Dial: target.Dial(name, gateway),
			Workload: load.Workload{Mix: mix, Depth: depth, Rate: cfg.Rate},
		}})
	}
	add("attached", load.Hostile(), writerDepth, 0)
	attached, err := target.Attach(ctx, "w1", cfg.Prefix+"attached")
	if err != nil {
		return nil, err
	}
	stations[0].Dial, stations[0].inspect, stations[0].gateway = attached, attached, ""
	add("plain", load.Hostile(), writerDepth, 0)
	add("plain", load.Small(1, 1.2), readerDepth, 1)
	add("attached", load.Small(1, 1.2), readerDepth, 2)
	for i := range min(len(gateways), 3) {
		add("shared", load.Hostile(), writerDepth, i)
	}
	return stations, nil
}

// AwaitWhole waits until every copy is current, every manager votes, and nothing is blamed or waiting.
func AwaitWhole(ctx context.Context, target Target) error {
	for end := time.Now().Add(settling); ; {
		err := whole(ctx, target)
		if err == nil {
			return nil
		}
		if time.Until(end) < 0 || !wait.Sleep(ctx, time.Second) {
			return fmt.Errorf("the cluster was not whole %v after the last fault: %w", settling, err)
		}
	}
}

func whole(ctx context.Context, target Target) error {
	s, err := target.Admin().Status(ctx)
	absent := slices.ContainsFunc(s.Managers, func(m admin.Manager) bool { return m.State != "leader" && m.State != "follower" })
	if err == nil && (s.Stale || absent || s.Units.Degraded+s.Units.Moving+s.Units.Unavailable+len(s.Verdicts)+len(s.Waits)+len(s.FencedGateways) > 0) {
		err = fmt.Errorf("status: stale %v, managers %+v, units %+v, verdicts %+v, waits %+v, fenced %v", s.Stale, s.Managers, s.Units, s.Verdicts, s.Waits, s.FencedGateways)
	}
	return err
}
