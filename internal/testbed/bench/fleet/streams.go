package fleet

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/load"
)

// streams measures how many of the servers' ports the clients of one range of a default volume can use.
func (t *trial) streams(ctx context.Context) error {
	const port, span, target = 10 * mib, 480 * mib, 8
	const warmUp, lasting = 2 * time.Second, 6 * time.Second
	v, err := t.CreateVolume(ctx, defaultVolume("clip", 2*tb))
	if err != nil {
		return err
	}
	streaming := func(op load.Op, count, depth int) (clients []load.Client) {
		mix := []load.Class{{Op: op, Weight: 1, Size: mib, Sequential: true}}
		for i := range count {
			clients = append(clients, t.Client(i, v, load.Workload{Mix: mix, Span: span, Depth: depth}))
		}
		return clients
	}
	writer := streaming(load.Write, 1, 24)
	if err := load.Fill(ctx, writer); err != nil {
		return err
	}
	if err := t.Lab.Throttle("servers", port); err != nil {
		return err
	}
	for _, row := range []struct {
		name    string
		clients []load.Client
		// crossings is how many ports each byte passes in one direction.
		crossings float64
	}{
		{"one reader", streaming(load.Read, 1, 24), 1},
		{"ten readers of one range", streaming(load.Read, 10, 4), 1},
		{"one writer", writer, cluster.MinCopies},
	} {
		run, err := t.start(ctx, row.clients)
		if err != nil {
			return err
		}
		began := time.Now().Add(warmUp)
		if err := bench.Sleep(ctx, warmUp+lasting); err != nil {
			return err
		}
		run.Stop()
		ports := run.Window(began, began.Add(lasting)).MiBps() * mib / port
		t.atLeast(target, row.name, ports, "ports")
		t.record("the most that the ports allow", float64(t.part.servers)/row.crossings, "ports")
		t.none("client errors", int(run.Total().Errors+run.Total().Hangs))
	}
	if err := t.Lab.Throttle("servers", 0); err != nil {
		return err
	}
	return t.Verify(ctx, writer)
}
