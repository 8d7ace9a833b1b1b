package fleet

import (
	"context"
	"fmt"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
)

// volumes creates volumes of whole chunks, and returns a client for each, dealt to the gateways in turn.
func (t *trial) volumes(ctx context.Context, prefix string, count, units int, unitSize int64, w load.Workload) ([]load.Client, error) {
	unitSize = max(unitSize/cluster.ChunkSize, 1) * cluster.ChunkSize
	clients := make([]load.Client, count)
	return clients, inParallel(ctx, count, 512, func(ctx context.Context, i int) error {
		v, err := t.CreateVolume(ctx, admin.NewVolume{Name: fmt.Sprint(prefix, i+1), Size: int64(units) * unitSize, UnitSize: unitSize})
		clients[i] = t.Client(i, v, w)
		clients[i].Group = ""
		return err
	})
}

// filled is volumes, with every block written.
func (t *trial) filled(ctx context.Context, count, units int, unitSize int64, w load.Workload) ([]load.Client, error) {
	clients, err := t.volumes(ctx, "v", count, units, unitSize, w)
	if err != nil {
		return nil, err
	}
	if err := load.Fill(ctx, clients); err != nil {
		return nil, err
	}
	_, err = t.calm(ctx)
	return clients, err
}

// start sets clients going, and waits until all have connected.
func (t *trial) start(ctx context.Context, clients []load.Client) (*load.Run, error) {
	run, err := load.Start(ctx, load.Config{Clients: clients, Seed: t.config.Seed})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return run, run.Connected(ctx)
}

// finish stops a load, records what its clients went through, and checks their data.
func (t *trial) finish(ctx context.Context, run *load.Run, clients []load.Client) error {
	run.Stop()
	total := run.Total()
	t.record("longest stall", ms(total.LongestStall), "ms")
	t.none("client errors", int(total.Errors+total.Hangs))
	if total.LastError != nil {
		t.notef("The clients' last error: %v", total.LastError)
	}
	return t.Verify(ctx, clients)
}

// light is a workload that keeps a volume's links in use.
func light(rate float64) load.Workload {
	return load.Workload{Mix: load.Small(0.7, 0), Depth: 32, Rate: rate}
}
