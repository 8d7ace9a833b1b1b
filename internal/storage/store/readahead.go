package store

import (
	"slices"
	"time"
)

// Once a fast reader has begun several chunks of a unit in a row, the next is fetched before it is asked for.
// The read that wants it still goes through the replica, and its blocks are checked only then, just before they are sent.
//
// A chunk is read ahead only if no op on it is unfinished, and is forgotten as soon as one is submitted. So it is
// what the disk has. See journal/design/read-ahead.md.
const (
	// streamChunks in a row make a stream. Reading one too many then wastes little.
	streamChunks = 8
	// streamPause is the longest that a stream takes over a chunk. A slower reader would hold memory for nothing.
	streamPause = 100 * time.Millisecond
	// streamSlots is the size of the table of streams.
	streamSlots = 1024
)

// readAhead is under queue.mu.
type readAhead struct {
	// room is how many more chunks may have a buffer.
	room    int
	streams []readStream // by a hash of next; made at the first large read
	chunks  []*earlyChunk
}

type readStream struct {
	next   chunkKey
	length int
	at     time.Time
}

// earlyChunk is a fetch of a whole chunk, which ends without a check.
type earlyChunk struct {
	*fetch
	expiry           *time.Timer
	ended, forgotten bool
	waiting          []*fetch
}

func (a *readAhead) stream(key chunkKey) *readStream {
	if a.streams == nil {
		a.streams = make([]readStream, streamSlots)
	}
	return &a.streams[mix(mix(uint64(key.unit))+uint64(key.number))%streamSlots]
}

// follow takes a read of a chunk's first blocks, and reports whether the next chunk is likely to be wanted soon.
func (a *readAhead) follow(key, next chunkKey) bool {
	now := readStream{next, 1, time.Now()}
	if before := a.stream(key); before.next == key && now.at.Sub(before.at) < streamPause {
		now.length = before.length + 1
	}
	*a.stream(next) = now
	return now.length >= streamChunks
}

func (a *readAhead) find(key chunkKey) *earlyChunk {
	if i := slices.IndexFunc(a.chunks, func(e *earlyChunk) bool { return e.chunkKey() == key }); i >= 0 {
		return a.chunks[i]
	}
	return nil
}

// admitted takes each task as it enters the queue.
func (a *readAhead) admitted(t *task) {
	for _, e := range slices.Backward(a.chunks) {
		if t.touches(e.chunkKey()) {
			a.forget(e)
		}
	}
}

func (a *readAhead) forget(e *earlyChunk) {
	if e.forgotten {
		return
	}
	e.forgotten = true
	e.expiry.Stop()
	a.chunks = slices.DeleteFunc(a.chunks, func(o *earlyChunk) bool { return o == e })
	a.settle(e)
}

// settle serves the reads that wait for a chunk, and frees it, as far as its state allows.
func (a *readAhead) settle(e *earlyChunk) {
	if !e.ended {
		return
	}
	for _, f := range e.waiting {
		f.data, f.sums = e.data.Slice(f.first*blockSize, f.first*blockSize+f.size()).Retain(), e.sums[f.first*sumSize:]
		f.failed.Store(e.failed.Load())
		f.finishInTurn()
	}
	e.waiting = nil
	if e.forgotten {
		e.data.Release()
		a.room++
	}
}

// fetchLarge starts a large fetch, unless its chunk was read ahead, and perhaps one of the next chunk.
func (s *Store) fetchLarge(f *fetch) {
	a := &s.queue.ahead
	s.queue.mu.Lock()
	e := a.find(f.chunkKey())
	served := e != nil && e.chunk == f.chunk
	if served {
		e.waiting = append(e.waiting, f)
		a.settle(e)
		if f.first+f.count == ChunkBlocks {
			a.forget(e)
		}
	}
	var early *fetch
	switch next := (chunkKey{f.unit, f.number + 1}); {
	case s.large.serves(f.unit): // this reader keeps the disk busy by itself
		a.stream(next).length = 0
	case f.first == 0 && a.follow(f.chunkKey(), next):
		early = s.planEarly(next)
	}
	s.queue.mu.Unlock()
	if !served {
		s.large.add(&f.ticket)
	}
	if early != nil {
		s.large.add(&early.ticket)
	}
}

// planEarly returns the fetch that reads a chunk ahead, or nil. The caller holds the queue's lock.
func (s *Store) planEarly(key chunkKey) *fetch {
	q, a := &s.queue, &s.queue.ahead
	if a.room == 0 || a.find(key) != nil || q.busyWith(key) {
		return nil
	}
	f := s.newFetch(key.unit, key.number*chunkSize, chunkSize, func(in slot, stored Mask) bool {
		return stored == fullMask && s.blocks.onlyOnDisk(in, stored) && !s.blocks.misses.offersNext(in.block(0))
	})
	if f == nil {
		return nil
	}
	e := &earlyChunk{fetch: f}
	f.early = true
	f.unchecked = func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		e.ended = true
		a.settle(e)
	}
	e.expiry = time.AfterFunc(2*streamPause, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		a.forget(e)
	})
	a.chunks, a.room = append(a.chunks, e), a.room-1
	return f
}
