// Package overload measures what greedy clients and narrow ports do to everybody else, on a lab or in the simulation.
// A seed draws each run's numbers, so that nothing can be tuned to one load. Every answer is checked.
package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

const (
	kib = 1 << 10
	mib = 1 << 20
	// patience is how long a client waits for an answer. It outlasts any wait that a gateway allows.
	patience = 5 * time.Minute
)

// Bed is a fresh cluster. Its methods are as in chaos.Target.
type Bed interface {
	Fleet() chaos.Fleet
	Admin() *admin.Client
	Dial(workstation, gateway string) load.Dialer
	// AttachAt is Attach, with the gateway to try first.
	AttachAt(ctx context.Context, workstation, volume, gateway string) (load.Dialer, error)
	Cut(pairs [][2]string, on bool) error
	Stop(node string, powerLoss bool) error
	Start(node string) error
	// Throttle gives the node's port one long queue each way, as a switch has.
	Throttle(node string, rate int64) error
	// CountsOnePort reports whether bytes between two throttled nodes count only against the receiver's port.
	CountsOnePort() bool
	// SentBytes returns what a node has sent to others since it started.
	SentBytes(ctx context.Context, node string) (float64, error)
}

// Row is one case.
type Row struct {
	Name    string
	Figures []bench.Figure
	// gateways, if set, is how many its lab has.
	gateways int
	// play returns a value for each figure.
	play func(*trial, context.Context) ([]float64, error)
}

// Rows returns the cases with these names, or all of them.
func Rows(names ...string) ([]Row, error) {
	all := slices.Concat(floodRows(), narrowRows(), []Row{idleRow()})
	if len(names) == 0 {
		return all, nil
	}
	var rows []Row
	for _, name := range names {
		i := slices.IndexFunc(all, func(r Row) bool { return r.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no row %q: choose from %s", name, strings.Join(RowNames(), ", "))
		}
		rows = append(rows, all[i])
	}
	return rows, nil
}

// uncappedRows are played by bench.Video. They measure processors, so the simulation has none of them.
var uncappedRows = []string{"beside-reads", "beside-writes", "editing"}

// RowNames returns the names of all the cases.
func RowNames() (names []string) {
	rows, _ := Rows() // it fails only for a name
	for _, r := range rows {
		names = append(names, r.Name)
	}
	return append(names, uncappedRows...)
}

// Play runs the case once, with an overload of the given length, and returns a value for each of its Figures.
// Failed requests are a figure. A wrong answer, or a block that cannot be read back afterwards, is an error.
func (r Row) Play(ctx context.Context, bed Bed, seed uint64, lasting time.Duration) ([]float64, error) {
	ctx, detach := context.WithCancel(ctx)
	defer detach()
	t := &trial{
		Bed: bed, fleet: bed.Fleet(), seed: seed, lasting: lasting,
		rand: rand.New(rand.NewPCG(seed, 0)), history: history.New(history.Light),
	}
	values, err := r.play(t, ctx)
	if err == nil {
		err = t.readBack(ctx)
	}
	return values, errors.Join(err, t.history.Check())
}

// trial is one run of a Row.
type trial struct {
	Bed
	fleet   chaos.Fleet
	seed    uint64
	lasting time.Duration
	rand    *rand.Rand
	history *history.History
	clients []load.Client
}

func oneOf[T any](t *trial, choices ...T) T { return choices[t.rand.IntN(len(choices))] }

// desk describes a client, which has a volume of its own.
type desk struct {
	gateway    string // or else the next in turn
	attached   bool
	size, unit int64
	load.Workload
}

// add makes and fills a desk's volume. The client's group is the volume's name.
func (t *trial) add(ctx context.Context, kind string, d desk) (c load.Client, err error) {
	n := len(t.clients)
	name, workstation := fmt.Sprintf("%s-%d", kind, n+1), fmt.Sprintf("w%d", n+1)
	if _, err := t.Admin().CreateVolume(ctx, admin.NewVolume{Name: name, Size: d.size, UnitSize: d.unit}); err != nil {
		return c, fmt.Errorf("create volume %s: %w", name, err)
	}
	if d.gateway == "" {
		d.gateway = t.fleet.Gateways[n%len(t.fleet.Gateways)]
	}
	c = load.Client{Volume: t.history.Volume(name, false), Dial: t.Dial(workstation, d.gateway), Group: name, Workload: d.Workload}
	if d.attached {
		if c.Dial, err = t.AttachAt(ctx, workstation, name, d.gateway); err != nil {
			return c, err
		}
	}
	t.clients = append(t.clients, c)
	return c, load.Fill(ctx, []load.Client{c})
}

// start sets clients going. They end with ctx, if they have not been stopped.
func (t *trial) start(ctx context.Context, clients []load.Client) (*load.Run, error) {
	run, err := load.Start(ctx, load.Config{Clients: clients, Seed: t.seed, Timeout: patience})
	if err != nil {
		return nil, err
	}
	connecting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return run, run.Connected(connecting)
}

func (t *trial) throttle(nodes []string, rate int64) error {
	for _, node := range nodes {
		if err := t.Throttle(node, rate); err != nil {
			return err
		}
	}
	return nil
}

// readBack waits for any copies to be repaired, since a unit may have none that serves just after an overload.
func (t *trial) readBack(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		s, err := t.Admin().Status(ctx)
		if err == nil && !s.Stale && s.Units.Unavailable+len(s.FencedGateways) == 0 {
			return load.ReadBack(ctx, t.clients)
		}
		if err := bench.Sleep(ctx, time.Second); err != nil {
			return fmt.Errorf("wait for every unit and gateway to serve again: %w", err)
		}
	}
}

var blaming = []placement.Action{
	placement.ActionDegrade, placement.ActionDrop, placement.ActionFence, placement.ActionSideline, placement.ActionDown,
}

// blame returns the decisions since a time that drop a copy, fence a gateway, or call a node slow or down.
func (t *trial) blame(ctx context.Context, since time.Time) ([]admin.Decision, error) {
	decisions, err := t.Admin().Decisions(ctx, admin.DecisionFilter{All: true})
	return slices.DeleteFunc(decisions, func(d admin.Decision) bool {
		return d.Time.Before(since) || !slices.Contains(blaming, placement.Action(d.Action))
	}), err
}

func only(op load.Op, size int64, sequential bool) []load.Class {
	return []load.Class{{Op: op, Weight: 1, Size: size, Sequential: sequential}}
}

func groups(clients []load.Client) (names []string) {
	for _, c := range clients {
		names = append(names, c.Group)
	}
	return names
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
