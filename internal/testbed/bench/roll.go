package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

// rollVolumeSize is large enough for a volume to be striped, so that every client uses every rack.
const rollVolumeSize = 192 << 20

// RollConfig says what Roll measures.
type RollConfig struct {
	// Dir and Binary are as in lab.Options. The lab has the default shape.
	Dir, Binary string
	Runs        int
	Rate        float64       // of each client's requests, in a second
	Down        time.Duration // how long each node stays stopped
}

// Roll restarts every node of a lab, once in each run, while each gateway starts with a client on `attach`.
// It returns the longest stall for each kind of node. Any error or wrong answer fails it.
func Roll(ctx context.Context, config RollConfig) (figures []Figure, err error) {
	if config.Runs < 1 || !(config.Rate > 0) {
		return nil, errors.New("a roll needs at least one run, and a rate above 0")
	}
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c, err := Start(ctx, lab.Options{Dir: config.Dir, Binary: config.Binary}, history.Full)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	ctx, stopAttaches := context.WithCancel(ctx)
	defer stopAttaches()
	clients, err := config.attachEditors(ctx, c)
	if err != nil {
		return nil, err
	}
	run, err := load.Start(ctx, load.Config{Clients: clients, Seed: 1})
	if err != nil {
		return nil, err
	}
	figures, err = config.measure(ctx, c, run)
	run.Stop()
	if err != nil {
		return nil, err
	}
	total := run.Total()
	if total.Errors+total.Hangs > 0 {
		err = fmt.Errorf("clients saw failures: %v (the last: %w)", total, total.LastError)
	}
	return figures, errors.Join(err, c.Verify(ctx, clients))
}

func (config RollConfig) attachEditors(ctx context.Context, c *Cluster) (clients []load.Client, err error) {
	for _, g := range c.Gateways {
		client := load.Client{Workload: load.Workload{Mix: load.Editing(), Depth: 32, Rate: config.Rate}}
		if client.Volume, err = c.CreateVolume(ctx, admin.NewVolume{Name: "at-" + g.Name, Size: rollVolumeSize}); err != nil {
			return nil, err
		}
		if client.Dial, err = c.StartAttach(ctx, config.Binary, client.Volume.Name(), g.Name); err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, load.Fill(ctx, clients)
}

func (config RollConfig) measure(ctx context.Context, c *Cluster, run *load.Run) ([]Figure, error) {
	stayDown := func() { _ = Sleep(ctx, config.Down) } // the next step sees the end of ctx
	roller := &Roller{Cluster: c, Binary: config.Binary, WhileDown: stayDown, Back: func() {}}
	rollRacks := func(ctx context.Context) error {
		for _, rack := range []string{"r1", "r2", "r3"} {
			if err := roller.RollRack(ctx, rack); err != nil {
				return err
			}
		}
		return nil
	}
	rows := []struct {
		name string
		roll func(context.Context) error
	}{
		{"quiet", func(ctx context.Context) error { return Sleep(ctx, 3*config.Down) }},
		{"managers", roller.RollManagers},
		{"servers", rollRacks},
		{"gateways", roller.RollGateways},
	}
	figures := make([]Figure, len(rows))
	for i, row := range rows {
		figures[i] = Figure{Row: row.name, Name: "longest stall, ms", Target: "under 100"}
	}
	for range config.Runs {
		for i, row := range rows {
			began := time.Now()
			if err := row.roll(ctx); err != nil {
				return nil, fmt.Errorf("row %s: %w", row.name, err)
			}
			// What the last node's return does belongs to this row too.
			if err := Sleep(ctx, config.Down); err != nil {
				return nil, err
			}
			figures[i].Add(run.Window(began, time.Now()).LongestStall.Seconds()*1000, false)
		}
	}
	return figures, nil
}
