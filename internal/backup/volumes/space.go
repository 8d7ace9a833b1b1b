package volumes

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"causeway/internal/backup"
	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// A restore must not fill a server, since that stops the writes of every volume with a copy there. Volumes are thin, so nothing
// can be reserved. Instead a restore goes on only for as long as what it has yet to write fits, whoever else takes the space.

var errNoSpace = errors.New("the restore does not fit")

// recheckEvery is about how often servers report their space.
const recheckEvery = time.Second

// filling is the device of a restore. It counts what each unit has yet to gain.
type filling struct {
	backup.Device
	cluster *Cluster
	volume  string
	layout  cluster.Layout
	units   []admin.Unit // as of the last check

	mu   sync.Mutex
	left map[int]int64
}

func (c *Cluster) planFilling(ctx context.Context, v admin.Volume, from *backup.Archive, b backup.Backup, to backup.Device) (_ *filling, err error) {
	f := &filling{Device: to, cluster: c, volume: v.Name}
	f.layout = cluster.Layout{UnitSize: v.UnitSize, Stripe: cluster.Stripe{Run: v.Stripe, Width: v.StripeWidth}}
	if f.left, err = from.Growth(ctx, b, to, f.layout); err != nil {
		return nil, err
	}
	return f, f.check(ctx)
}

// Write counts its pieces before they take space, so that a restore never stops for its own writes.
func (f *filling) Write(ctx context.Context, pieces []backup.Piece) error {
	f.mu.Lock()
	for _, p := range pieces {
		for e := range f.layout.Extents(p.Offset, int64(len(p.Data))) {
			f.left[e.Unit] -= e.Length
		}
	}
	f.mu.Unlock()
	err := f.Device.Write(ctx, pieces)
	if errors.Is(err, errServerFull) { // it filled between two reports
		return fmt.Errorf("%w, since %w: %s", errNoSpace, err, spaceAdvice)
	}
	return err
}

// watch returns nil once ctx ends, or an error once the rest no longer fits. A restore needs no managers, so it outlasts their silence.
func (f *filling) watch(ctx context.Context) error {
	for wait.Sleep(ctx, recheckEvery) {
		if !errors.Is(f.checkServers(ctx), errNoSpace) {
			continue
		}
		if err := f.check(ctx); errors.Is(err, errNoSpace) { // units may have moved
			return err
		}
	}
	return nil
}

func (f *filling) check(ctx context.Context) error {
	units, err := f.cluster.admin.Placement(ctx, f.volume)
	if err != nil {
		return err
	}
	f.units = units
	return f.checkServers(ctx)
}

const spaceAdvice = "free space or add servers, and see `causeway capacity`"

func (f *filling) checkServers(ctx context.Context) error {
	capacity, err := f.cluster.admin.Capacity(ctx, admin.CapacityOptions{})
	if err != nil {
		return err
	}
	needs := f.needs() // after the reports, so that no write is in both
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
	return fmt.Errorf("%w, by %s on %s (%s): %s", errNoSpace, size(shortfall), words.Count(len(short), "server"), words.Some(short, len(short)), spaceAdvice)
}

// needs returns what each server has yet to take.
func (f *filling) needs() map[string]int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	needs := map[string]int64{}
	for _, u := range f.units {
		for _, server := range u.Copies[:u.Current] { // no write waits for a stale copy
			needs[server] += f.left[u.Index]
		}
	}
	return needs
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
