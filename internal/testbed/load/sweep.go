package load

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"causeway/internal/testbed/history"
)

const (
	sweepSize    = 1 << 20
	sweepDepth   = 4
	sweepVolumes = 16
)

// Fill writes every block that the clients' workloads can reach. Call it
// before they start: on a volume that is not shared only one may write.
func Fill(ctx context.Context, clients []Client) error { return sweepAll(ctx, clients, Write) }

// ReadBack reads every block that the clients' workloads can reach into their
// history, which then shows any write that was lost. It fails on the first error.
func ReadBack(ctx context.Context, clients []Client) error { return sweepAll(ctx, clients, Read) }

// sweepAll sweeps each volume once, through its client with the widest span.
func sweepAll(ctx context.Context, clients []Client, op Op) error {
	widest := make(map[*history.Volume]*Client)
	for i, c := range clients {
		if w := widest[c.Volume]; w == nil || w.Span != 0 && (c.Span == 0 || c.Span > w.Span) {
			widest[c.Volume] = &clients[i]
		}
	}
	volumes, ctx := errgroup.WithContext(ctx)
	volumes.SetLimit(sweepVolumes)
	for i := range clients {
		if c := &clients[i]; widest[c.Volume] == c {
			volumes.Go(func() error { return c.sweep(ctx, op) })
		}
	}
	return volumes.Wait()
}

func (c *Client) sweep(ctx context.Context, op Op) error {
	client, err := c.connect(ctx, op == Write)
	if err != nil {
		return err
	}
	defer client.Close()
	sweeping, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer context.AfterFunc(sweeping, client.Close)()
	var workers errgroup.Group
	span, writer := c.span(client.Info().Size), c.Volume.NewWriter()
	for worker := range int64(sweepDepth) {
		workers.Go(func() error {
			var call call
			for offset := worker * sweepSize; offset < span; offset += sweepDepth * sweepSize {
				call.begin(c.Volume, writer, op, offset, min(sweepSize, span-offset))
				err := client.Do(&call.request)
				call.end(err)
				if err != nil {
					fail(err)
					return fmt.Errorf("volume %s at offset %d: %w", c.Volume.Name(), offset, context.Cause(sweeping))
				}
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	client.Disconnect(ctx)
	return nil
}
