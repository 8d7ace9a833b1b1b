// Package fleet measures a cluster's size and the three failures of scale
// (report storms, cascading moves and failover amnesia) on real processes.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
)

// Config says what to measure, and at what size.
type Config struct {
	// Lab shapes the large lab. The parts that use a small one take only its Dir and Binary.
	Lab   lab.Options
	Parts []string
	Seed  uint64
	// Clients is how many connect, each to a volume of its own.
	Clients int
	// Units is how many small units are provisioned.
	Units int
	// Volumes is how many default volumes the cluster grows to.
	Volumes int
	// ModelServers and ModelRacks shape the scale model of the parts that rebuild.
	ModelServers, ModelRacks int
	// Data is what the parts that need real data write, before replication.
	Data int64
	// Bandwidth caps each server while it moves data, in bytes a second.
	Bandwidth int64
	Failovers int
	// Busy is how many units each gateway keeps busy in the storm.
	Busy int
	// Storm and Soak are how long links flap in the storm and cooldown parts.
	Storm, Soak time.Duration
	// Measured gets each figure as it is ready, and Note whatever explains one.
	Measured func(Figure)
	Note     func(string)
}

// Figure is one measurement.
type Figure struct {
	Part  string  `json:"part"`
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
	// Target is empty for a figure that has none.
	Target string `json:"target"`
	Missed bool   `json:"missed"`
}

type part struct {
	name string
	// A large part runs on a lab of Config's shape, and any other on one of these sizes.
	large                    bool
	racks, servers, gateways int
	capacity                 int64
	measure                  func(*trial, context.Context) error
}

func (c Config) parts() []part {
	model := func(name string, measure func(*trial, context.Context) error) part {
		return part{name: name, racks: c.ModelRacks, servers: c.ModelServers, gateways: c.ModelServers / 4, measure: measure}
	}
	return []part{
		{name: "idle", large: true, measure: (*trial).idle},
		{name: "storm", large: true, measure: (*trial).storm},
		{name: "clients", large: true, measure: (*trial).clients},
		{name: "thin", large: true, measure: (*trial).thin},
		{name: "growth", large: true, measure: (*trial).growth},
		{name: "streams", racks: 3, servers: 12, gateways: 3, measure: (*trial).streams},
		{name: "snapshot", racks: 3, servers: 6, gateways: 1, measure: (*trial).largeSnapshot},
		{name: "restart", racks: 2, servers: 2, gateways: 1, measure: (*trial).restart},
		{name: "moves", racks: 3, servers: 6, gateways: 3, measure: (*trial).movesBesideEditors},
		{name: "moves-4k", racks: 3, servers: 6, gateways: 3, measure: (*trial).movesBesideSmallRequests},
		model("rebuild", (*trial).rebuildServer),
		model("rack", (*trial).rebuildRack),
		{name: "resume", racks: 3, servers: 3, gateways: 1, measure: (*trial).resume},
		{name: "full", racks: 4, servers: 12, gateways: 3, capacity: fullCapacity, measure: (*trial).full},
		{name: "failover", racks: 4, servers: 12, gateways: 6, measure: (*trial).failover},
		{name: "cooldown", racks: 3, servers: 9, gateways: 3, measure: (*trial).cooldown},
	}
}

// Parts returns the names of the parts, in the order that they usually run.
func Parts() []string {
	var names []string
	for _, p := range (Config{}).parts() {
		names = append(names, p.name)
	}
	return names
}

func (c Config) validate() error {
	switch {
	case len(c.Parts) == 0:
		return fmt.Errorf("no part was named: choose from %s", strings.Join(Parts(), ", "))
	case c.Lab.Servers < 12 || c.Lab.Gateways < 6 || c.Lab.Racks < 3:
		return errors.New("the fleet is too small to tell one fault from another: give at least 12 servers, 6 gateways and 3 racks")
	case c.ModelServers < 12 || c.ModelRacks < 4:
		return errors.New("the scale model is too small to lose a rack: give it at least 12 servers and 4 racks")
	case c.Clients < 1 || c.Units < 1 || c.Volumes < 1 || c.Failovers < 1 || c.Busy < 1:
		return errors.New("there would be nothing to measure: give at least 1 for each of clients, units, volumes, busy and failovers")
	case c.Data < 256<<20:
		return errors.New("there is too little data for a move to be timed: give at least 256MiB")
	case c.Bandwidth < 8<<20:
		return errors.New("the bandwidth is too low to carry the clients: give at least 8MiB")
	case c.Storm < 10*time.Second || c.Soak < time.Minute:
		return errors.New("the flapping would end before its verdicts: give at least 10s of storm and 1m of soak")
	}
	for _, name := range c.Parts {
		if !slices.Contains(Parts(), name) {
			return fmt.Errorf("there is no part %q: choose from %s", name, strings.Join(Parts(), ", "))
		}
	}
	return nil
}

// Run measures the parts in turn, each on a new lab. A missed target is a
// figure like any other; a wrong answer to a client is an error.
func Run(ctx context.Context, config Config) ([]Figure, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	var figures []Figure
	for _, name := range config.Parts {
		t := &trial{config: config, part: config.parts()[slices.Index(Parts(), name)], rand: rand.New(rand.NewPCG(config.Seed, 0))}
		err := t.run(ctx)
		figures = append(figures, t.figures...)
		if err != nil {
			return figures, fmt.Errorf("part %s: %w", name, err)
		}
	}
	return figures, nil
}

// trial is one part on its lab.
type trial struct {
	*bench.Cluster
	config  Config
	part    part
	rand    *rand.Rand
	startUp time.Duration
	// nodes are as they were at the start.
	nodes   []lab.Node
	figures []Figure
	// stage begins the names of figures that a part takes more than once.
	stage string
}

func (t *trial) run(ctx context.Context) (err error) {
	o := t.config.Lab
	if p := t.part; !p.large {
		o.Racks, o.Servers, o.Gateways, o.Capacity = p.racks, p.servers, p.gateways, p.capacity
		o.Disks, o.OneProcess = 1, false
	}
	began := time.Now()
	if t.Cluster, err = bench.Start(ctx, o, history.Light); err != nil {
		return err
	}
	t.startUp = time.Since(began)
	defer func() { err = errors.Join(err, t.Close()) }()
	if t.nodes, err = t.Lab.Nodes(); err != nil {
		return err
	}
	if _, err := t.calm(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx) // which ends any load that a part leaves running
	defer cancel()
	return t.part.measure(t, ctx)
}

func (t *trial) calm(ctx context.Context) (admin.Status, error) {
	return t.Await(ctx, 2*time.Minute, "a healthy cluster", bench.Calm)
}

func (t *trial) add(f Figure) {
	f.Part, f.Name = t.part.name, t.stage+f.Name
	t.figures = append(t.figures, f)
	if t.config.Measured != nil {
		t.config.Measured(f)
	}
}

func (t *trial) record(name string, value float64, unit string) {
	t.add(Figure{Name: name, Value: value, Unit: unit})
}

func (t *trial) atMost(limit float64, name string, value float64, unit string) {
	t.add(Figure{Name: name, Value: value, Unit: unit, Target: fmt.Sprint("<= ", limit), Missed: !(value <= limit)})
}

func (t *trial) atLeast(limit float64, name string, value float64, unit string) {
	t.add(Figure{Name: name, Value: value, Unit: unit, Target: fmt.Sprint(">= ", limit), Missed: !(value >= limit)})
}

// none records a count that should be zero.
func (t *trial) none(name string, count int) { t.atMost(0, name, float64(count), "") }

func (t *trial) notef(format string, args ...any) {
	if t.config.Note != nil {
		t.config.Note(fmt.Sprintf(format, args...))
	}
}

// between draws a duration.
func (t *trial) between(least, most time.Duration) time.Duration {
	return least + time.Duration(t.rand.Int64N(int64(most-least)))
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

const (
	mib = 1 << 20
	gib = 1 << 30
)
