package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const (
	ioVolumes = 3
	ioUnits   = 16 // to a volume, so that every server has a share of each
	warmUp    = time.Second
	ioGrain   = 10 * time.Millisecond
)

// ioLoad is what each of some gateways is sent, on a volume of its own.
// Several connections can write only if that is shared.
type ioLoad struct {
	name                         string
	mix                          []load.Class
	gateways, connections, depth int
}

func ioLoads() []ioLoad {
	sequential := func(op load.Op) []load.Class {
		return []load.Class{{Op: op, Weight: 1, Size: 1 << 20, Sequential: true}}
	}
	return []ioLoad{
		{"read-4k", load.Small(1, 0), ioVolumes, 1, 32},
		{"write-4k", load.Small(0, 0), ioVolumes, 1, 32},
		{"mix-4k", load.Small(0.7, 0.99), ioVolumes, 1, 32},
		{"read-1m", sequential(load.Read), ioVolumes, 1, 8},
		{"write-1m", sequential(load.Write), ioVolumes, 1, 8},
		{"read-depth1", load.Small(1, 0), 1, 1, 1},
		{"write-depth1", load.Small(0, 0), 1, 1, 1},
	}
}

// IOLoads returns the names of the loads that IO can run.
func IOLoads() []string {
	var names []string
	for _, l := range ioLoads() {
		names = append(names, l.name)
	}
	return names
}

// IOConfig says what IO measures.
type IOConfig struct {
	Lab        lab.Options
	Loads      []string
	Duration   time.Duration // of each load, after a second's warm-up
	VolumeSize int64
	Copies     int // zero leaves it to the cluster
	// Measured, if set, gets each result as it is ready.
	Measured func(IOResult)
}

// IOResult is one load's figures. A core is a second of CPU time per second,
// summed over every manager, server and gateway; the clients do not count.
type IOResult struct {
	Load              string  `json:"load"`
	Seconds           float64 `json:"seconds"`
	IOPS              float64 `json:"iops"`
	MiBps             float64 `json:"mib_per_s"`
	Cores             float64 `json:"cores"`
	ServerCores       float64 `json:"server_cores"`
	GatewayCores      float64 `json:"gateway_cores"`
	IOPSPerCore       float64 `json:"iops_per_core"`
	MiBpsPerCore      float64 `json:"mib_per_s_per_core"`
	IOPSPerServerCore float64 `json:"iops_per_server_core"`
	P50               float64 `json:"p50_ms"`
	P99               float64 `json:"p99_ms"`
	Longest           float64 `json:"longest_ms"`
	// Decisions counts what the managers committed meanwhile, changes of owner aside. Load alone should cause none.
	Decisions int `json:"decisions"`
}

// IO runs loads one after another on filled volumes. Any error or wrong answer fails it.
func IO(ctx context.Context, config IOConfig) (results []IOResult, err error) {
	var loads []ioLoad
	for _, name := range config.Loads {
		i := slices.Index(IOLoads(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no load %q: choose from %s", name, strings.Join(IOLoads(), ", "))
		}
		loads = append(loads, ioLoads()[i])
	}
	switch {
	case len(loads) == 0:
		return nil, fmt.Errorf("no load was named: choose from %s", strings.Join(IOLoads(), ", "))
	case config.Duration < time.Second:
		return nil, errors.New("the duration is too short to measure CPU time: give at least 1s")
	case config.VolumeSize < ioUnits*cluster.ChunkSize:
		return nil, fmt.Errorf("the volumes are too small to spread over the servers: give at least %dMiB", ioUnits)
	}

	c, err := Start(ctx, config.Lab, history.Light)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	volume := spread("bench", config.VolumeSize, ioUnits)
	volume.Copies = config.Copies
	owners, err := c.filledVolumes(ctx, ioVolumes, volume)
	if err != nil {
		return nil, err
	}
	for _, l := range loads {
		result, err := c.measure(ctx, l, owners, config.Duration)
		if err != nil {
			return results, fmt.Errorf("load %s: %w", l.name, err)
		}
		results = append(results, result)
		if config.Measured != nil {
			config.Measured(result)
		}
	}
	return results, c.Verify(ctx, owners)
}

// filledVolumes makes numbered volumes like one, and returns a client of each, dealt to the gateways in turn.
func (c *Cluster) filledVolumes(ctx context.Context, count int, like admin.NewVolume) (owners []load.Client, err error) {
	for i := range count {
		spec := like
		spec.Name += fmt.Sprint(i + 1)
		v, err := c.CreateVolume(ctx, spec)
		if err != nil {
			return nil, err
		}
		owners = append(owners, c.Client(i, v, load.Workload{}))
	}
	if err := load.Fill(ctx, owners); err != nil {
		return nil, err
	}
	// A server caches a range at its second read.
	return owners, errors.Join(load.ReadBack(ctx, owners), c.Verify(ctx, owners))
}

// clients returns one client for each of the load's connections.
func (l ioLoad) clients(owners []load.Client) (clients []load.Client) {
	for _, client := range owners[:l.gateways] {
		client.Workload = load.Workload{Mix: l.mix, Depth: l.depth}
		clients = append(clients, slices.Repeat([]load.Client{client}, l.connections)...)
	}
	return clients
}

func (c *Cluster) measure(ctx context.Context, l ioLoad, owners []load.Client, duration time.Duration) (IOResult, error) {
	// A degraded unit would be measured with one copy.
	if err := c.awaitCalm(ctx); err != nil {
		return IOResult{}, err
	}
	r, _, err := c.measureClients(ctx, l.name, l.clients(owners), duration)
	return r, err
}
