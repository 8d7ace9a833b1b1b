package resync

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/fair"
)

func TestResyncGoesBeforeMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget, span = 200 << 20, 10 * time.Second
		p := NewPacer(func() int64 { return budget }, nil, noClients)
		ctx, stop := context.WithTimeout(t.Context(), span)
		defer stop()
		var resynced, moved atomic.Int64
		var copies sync.WaitGroup
		start := func(restores bool, size int, sent *atomic.Int64) {
			copies.Go(func() {
				for p.inTurn(ctx, map[bool]rank{false: moving, true: restoring}[restores], 0, func(bool) error { return p.Spend(ctx, size) }) == nil {
					sent.Add(int64(size))
				}
			})
		}
		for range 8 {
			start(false, cluster.ChunkSize, &moved)
		}
		start(true, 64<<10, &resynced) // it sends only the blocks that changed
		copies.Wait()
		if all := int64(budget * span.Seconds()); resynced.Load() < all*2/3 || moved.Load() < all/10 {
			t.Errorf("the resync had %d%% of the budget, and the moves %d%%", 100*resynced.Load()/all, 100*moved.Load()/all)
		}
	})
}

func noClients() fair.Load { return fair.Load{} }

func TestScrubsAndMergesRestWhileAClientIsDelayed(t *testing.T) {
	const workers, chunks, work = 4, 100, 10 * time.Millisecond
	for need, want := range map[fair.Need]time.Duration{fair.Easy: chunks * work, fair.Delayed: workers * chunks * work * restShare} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPacer(func() int64 { return cluster.MaxCopyRate }, nil, func() fair.Load { return fair.Load{Need: need} })
			start := time.Now()
			var all sync.WaitGroup
			for range workers {
				all.Go(func() {
					for range chunks {
						began := time.Now()
						time.Sleep(work)
						p.Tend(t.Context(), began, cluster.ChunkSize)
					}
				})
			}
			all.Wait()
			if took := time.Since(start); took < want || took > want*11/10 {
				t.Errorf("with need %d the work took %v, want %v", need, took, want)
			}
		})
	}
}

// inTrash is a Source that knows nothing else.
type inTrash struct{ Source }

func (inTrash) InTrash() bool { return true }

func TestAVolumeInUseDoesNotQueueBehindTheTrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 1 << 20
		p := NewPacer(func() int64 { return perSecond }, nil, noClients)
		var copies sync.WaitGroup
		defer copies.Wait()
		for range maxJobs {
			copies.Go(func() { _ = p.spendOn(t.Context(), inTrash{}, perSecond) })
		}
		synctest.Wait()
		began := time.Now()
		if err := p.Spend(t.Context(), perSecond); err != nil || time.Since(began) > 3*time.Second {
			t.Errorf("a second of the budget took %v: %v", time.Since(began), err)
		}
	})
}
