package volumes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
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
//
// Reports are late, so the restore compares them with what it needed a second before, and at first only pauses. If the
// shortage lasts, the newest restore gives up first, and each older one waits to see whether that has made room.

var errNoSpace = errors.New("the restore does not fit")

const (
	spaceAdvice = "free space or add servers, and see `causeway capacity`"
	// recheckEvery is about how often servers report their space.
	recheckEvery = time.Second
	// A shortage is believed once it has lasted settleTime, and yieldTime more for each newer restore.
	settleTime, yieldTime = 3 * time.Second, 15 * time.Second
)

// filling counts what each unit of a restore has yet to gain.
type filling struct {
	cluster *Cluster
	volume  admin.Volume
	layout  cluster.Layout
	units   []admin.Unit // as of the last shortage
	paused  atomic.Bool

	mu   sync.Mutex
	left map[int]int64
}

func (c *Cluster) planFilling(ctx context.Context, v admin.Volume, from *backup.Archive, b backup.Backup, to backup.Device) (_ *filling, err error) {
	f := &filling{cluster: c, volume: v}
	f.layout = cluster.Layout{UnitSize: v.UnitSize, Stripe: cluster.Stripe{Run: v.Stripe, Width: v.StripeWidth}}
	if f.left, err = from.Growth(ctx, b, to, f.layout); err != nil {
		return nil, err
	}
	if f.units, err = c.admin.Placement(ctx, v.Name); err != nil {
		return nil, err
	}
	return f, f.check(ctx, f.needs())
}

// awaitSpace comes before each write.
func (f *filling) awaitSpace(ctx context.Context) error {
	for f.paused.Load() {
		if !wait.Sleep(ctx, recheckEvery/10) {
			return ctx.Err()
		}
	}
	return nil
}

func (f *filling) wrote(offset, length int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for e := range f.layout.Extents(offset, length) {
		f.left[e.Unit] -= e.Length
	}
}

// watch returns nil once ctx ends, or an error once the rest no longer fits. A restore needs no managers, so it outlasts their silence.
func (f *filling) watch(ctx context.Context) error {
	var lasted, patience time.Duration
	for needs := f.needs(); wait.Sleep(ctx, recheckEvery); needs = f.needs() {
		err := f.check(ctx, needs)
		isShort := errors.Is(err, errNoSpace)
		wasShort := f.paused.Swap(isShort)
		switch {
		case !isShort:
		case !wasShort:
			lasted, patience = 0, settleTime+time.Duration(f.newerRestores(ctx))*yieldTime
			if units, err := f.cluster.admin.Placement(ctx, f.volume.Name); err == nil { // they may have moved
				f.units = units
			}
		case !maps.Equal(needs, f.needs()): // its own writes are still landing
		case lasted >= patience:
			return err
		default:
			lasted += recheckEvery
		}
	}
	return nil
}

// newerRestores counts the unfinished volumes that were made after this one.
func (f *filling) newerRestores(ctx context.Context) (count int) {
	all, _ := f.cluster.admin.Volumes(ctx) // without them it only gives up sooner
	for _, v := range all {
		if v.ID > f.volume.ID && strings.Contains(v.Name, unfinishedMark) {
			count++
		}
	}
	return count
}

func (f *filling) check(ctx context.Context, needs map[string]int64) error {
	capacity, err := f.cluster.admin.Capacity(ctx, admin.CapacityOptions{})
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
