package server

import (
	"context"
	"math"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/storage/store"
)

// fetch is a client's read that missed the cache. It has no goroutine unless it is late. The unit's lock guards it.
type fetch struct {
	u     *unit
	q     *request // nil once this disk or the secondary has answered
	from  int64
	size  int
	began time.Time
	// late starts the hedge, and stopHedge is set once that has happened.
	late      *time.Timer
	stopHedge context.CancelFunc
	// done is ended, bound once.
	done func(blocks buf.Buf, ok bool)
}

// fetch starts a read past the cache, or returns false if the store would rather use that.
func (u *unit) fetch(q *request, from int64, size int) bool {
	miss, missed := u.s.store.Miss(u.id, from, size)
	if missed {
		u.startFetch(miss, q, from, size)
	}
	return missed
}

func (u *unit) startFetch(miss store.Miss, q *request, from int64, size int) {
	s := u.s
	f := s.newFetch()
	f.u, f.q, f.from, f.size = u, q, from, size
	f.late.Reset(s.settings().StallAfter / hedgeShare)
	f.began = s.watchdog.beginRead()
	u.watch() // the disk may hang
	miss.Fetch(f.done)
}

// newFetch returns a fetch whose timer is to be reset.
func (s *Server) newFetch() *fetch {
	spare, found := s.spareFetches.Get().(*fetch)
	if found {
		return spare
	}
	f := new(fetch)
	f.done, f.late = f.ended, time.AfterFunc(math.MaxInt64, func() { s.spawn(f.hedge) })
	return f
}

func (f *fetch) ended(blocks buf.Buf, ok bool) {
	u := f.u
	u.s.watchdog.endRead(f.began, f.size)
	u.mu.Lock()
	defer u.unlock()
	unhedged := f.late.Stop()
	if f.stopHedge != nil {
		f.stopHedge()
	}
	q := f.q
	switch f.q = nil; {
	case q == nil:
		blocks.Release()
		if !ok {
			u.suspectChunk(f.from)
		}
	case ok:
		u.haveBlocks(q, blocks)
	default:
		u.s.spawn(func() { u.readCarefully(q) })
	}
	if unhedged { // so nothing else refers to it
		f.u = nil
		u.s.spareFetches.Put(f)
	}
}

// hedge asks the secondary. Its blocks count only if the request is still waiting, and so has held their range throughout.
func (f *fetch) hedge() {
	u := f.u
	ctx, stop := context.WithCancel(u.s.ctx)
	defer stop()
	u.mu.Lock()
	waiting := f.q != nil
	f.stopHedge = stop
	u.unlock()
	if !waiting {
		return
	}
	blocks, ok := u.readElsewhere(ctx, f.from, f.size)
	u.mu.Lock()
	defer u.unlock()
	if q := f.q; ok && q != nil {
		f.q = nil
		u.haveBlocks(q, blocks)
	} else {
		blocks.Release()
	}
}
