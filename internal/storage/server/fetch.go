package server

import (
	"context"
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
	s, f := u.s, &fetch{u: u, q: q, from: from, size: size}
	f.late = time.AfterFunc(s.settings().StallAfter/hedgeShare, func() { s.spawn(f.hedge) })
	f.began = s.watchdog.beginRead()
	u.watch() // the disk may hang
	miss.Fetch(f.ended)
}

func (f *fetch) ended(blocks buf.Buf, ok bool) {
	u := f.u
	u.s.watchdog.endRead(f.began, f.size)
	u.mu.Lock()
	defer u.unlock()
	f.late.Stop()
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
