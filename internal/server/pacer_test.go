package server

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/buf"
	"causeway/internal/cluster"
	"causeway/internal/store"
	"causeway/internal/wire"
)

// path is a bottleneck that a window keeps busy.
type path struct {
	rate  float64 // bytes a second
	delay time.Duration
}

// play returns the share of the path's rate that the window used in the last
// half of a time, and the longest queue then.
func (p path) play(w *window, now *time.Time, span time.Duration) (used float64, queue time.Duration) {
	var sent float64
	for began := *now; now.Sub(began) < span; {
		onWire := func(bytes int) time.Duration { return time.Duration(float64(bytes) / p.rate * float64(time.Second)) }
		piece := w.piece()
		inFlight := max(w.size/piece, 1)
		took := max(p.delay+onWire(piece), onWire(inFlight*piece))
		*now = now.Add(took / time.Duration(inFlight))
		w.observe(*now, delays{trip: took, out: took - p.delay/2 + now.Sub(began)/10_000}) // the far clock gains 100 ppm
		if now.Sub(began) > span/2 {
			sent, queue = sent+float64(piece), max(queue, took-p.delay)
		}
	}
	return sent / (p.rate * span.Seconds() / 2), queue
}

func TestWindowFillsAPathWithoutQueueing(t *testing.T) {
	w, now := newWindow(), time.Now()
	// One window meets each path in turn, as when a detour begins and ends.
	for _, p := range []path{{32 << 20, 100 * time.Microsecond}, {1 << 30, 200 * time.Microsecond}, {200 << 20, 5 * time.Millisecond}, {125e6, 300 * time.Microsecond}} {
		if used, queue := p.play(w, &now, 4*newPathAfter); used < 0.7 || queue > 2*time.Millisecond {
			t.Errorf("%+v: used %.0f%% with a queue of %v", p, 100*used, queue)
		}
	}
}

func TestLatePieceCannotChangeAnotherChunk(t *testing.T) {
	filled := func(b byte) buf.Buf { return buf.Buf{B: bytes.Repeat([]byte{b}, cluster.BlockSize)} }
	first, both := store.Mask{1}, store.Mask{3}
	var a ahead
	a.add(&wire.Chunk{Blocks: first, Round: 1}, filled(1))
	one, ok := a.complete(&wire.Chunk{Blocks: first, Ahead: first, Round: 1}, buf.Buf{})
	a.add(&wire.Chunk{Blocks: first, Round: 1}, filled(9))
	if !ok || one.B[0] != 1 {
		t.Fatal("a late piece reached a chunk that had been handed to the store")
	}
	a.add(&wire.Chunk{Blocks: first, Round: 2}, filled(2))
	a.add(&wire.Chunk{Blocks: first, Round: 1}, filled(9))
	two, ok := a.complete(&wire.Chunk{Blocks: both, Ahead: first, Round: 2}, filled(3))
	if !ok || two.B[0] != 2 || two.B[cluster.BlockSize] != 3 {
		t.Fatal("a chunk is not its own pieces with the changed blocks on top")
	}
	a.add(&wire.Chunk{Blocks: first, Round: 3}, filled(4))
	if _, ok := a.complete(&wire.Chunk{Blocks: both, Ahead: both, Round: 3}, buf.Buf{}); ok {
		t.Fatal("a chunk was accepted without one of its pieces")
	}
}

func TestResyncGoesBeforeMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget, span = 200 << 20, 10 * time.Second
		p := newPacer(func() int64 { return budget })
		ctx, stop := context.WithTimeout(t.Context(), span)
		defer stop()
		var resynced, moved atomic.Int64
		var copies sync.WaitGroup
		start := func(restores bool, size int, sent *atomic.Int64) {
			copies.Go(func() {
				for p.inTurn(ctx, restores, func() error { return p.spend(ctx, size) }) == nil {
					sent.Add(int64(size))
				}
			})
		}
		for range copySlots {
			start(false, cluster.ChunkSize, &moved)
		}
		start(true, 64<<10, &resynced) // it sends only the blocks that changed
		copies.Wait()
		if all := int64(budget * span.Seconds()); resynced.Load() < all*2/3 || moved.Load() < all/10 {
			t.Errorf("the resync had %d%% of the budget, and the moves %d%%", 100*resynced.Load()/all, 100*moved.Load()/all)
		}
	})
}
