package volumes

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"causeway/internal/backup"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

var errNoSpace = errors.New("the restore does not fit")

// checkSpace refuses a restore that would fill a server, since that stops the writes of every volume with a copy there.
// It goes by where the volume's units are, and by which of them the backup has data for. It reserves nothing.
func (c *Cluster) checkSpace(ctx context.Context, v admin.Volume, from *backup.Archive, b backup.Backup, to backup.Device) error {
	layout := cluster.Layout{UnitSize: v.UnitSize, Stripe: cluster.Stripe{Run: v.Stripe, Width: v.StripeWidth}}
	growth, err := from.Growth(ctx, b, to, layout)
	if err != nil {
		return err
	}
	units, err := c.admin.Placement(ctx, v.Name)
	if err != nil {
		return err
	}
	needs := map[string]int64{}
	for _, u := range units {
		for _, server := range u.Copies[:u.Current] { // no write waits for a stale copy
			needs[server] += growth[u.Index]
		}
	}
	capacity, err := c.admin.Capacity(ctx, admin.CapacityOptions{})
	if err != nil {
		return err
	}
	var short []string
	var shortfall int64
	for _, s := range capacity.Servers {
		if need := needs[s.Name]; s.Free != nil && need > *s.Free {
			short = append(short, fmt.Sprintf("%s needs %s and has %s free", s.Name, size(need), size(*s.Free)))
			shortfall += need - *s.Free
		}
	}
	if len(short) == 0 {
		return nil
	}
	return fmt.Errorf("%w, by %s on %s (%s): free space or add servers, and see `causeway capacity`",
		errNoSpace, size(shortfall), words.Count(len(short), "server"), words.Some(short, len(short)))
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
