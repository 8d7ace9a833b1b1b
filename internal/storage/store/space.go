package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"causeway/internal/base/disk"
)

const (
	ballastName = "ballast"
	minBallast  = 1 << 20
	maxBallast  = 64 << 20
	// A large store's ballast exceeds maxBallast: it is the data divided by indexShare, which covers two index files.
	indexShare = 8192
	// ballastStep is the least that is cut off the ballast at a time.
	ballastStep = 128 << 10
	// maxHeadroom bounds the free space that is kept back: new data is refused before it would use that.
	maxHeadroom = 64 << 20
	// lastSpace is kept for the checkpoints of the ops that were accepted.
	lastSpace = 256 << 10
	// maxMargin is how long before the first refusal Usage says Full.
	maxMargin = 256 << 20
	// Trims leave the margin divided by mergeShare to the merges that free space.
	mergeShare = 4
	// spaceAge bounds the age of the file system's figures.
	spaceAge = 100 * time.Millisecond
	// shortageRetry is the pause before a step that met a passing error is repeated.
	shortageRetry = 100 * time.Millisecond
)

// space decides whether there is space, on a file system that others share.
//
// An op that was accepted has to finish. So Submit refuses data while the
// file system still has some headroom. Someone else may take that too,
// so the store also owns ballast: a file that it cuts down when a write meets
// a full disk. With that gone the write waits for space, and nothing is lost.
//
// Overwrites and trims go on meanwhile. They use space that the store has already,
// in the slots, the journal and the manifest. The index takes some ballast,
// until it has two files that take turns. What it may yet need beyond the ballast is not available: see index_space.go.
type space struct {
	fs       disk.FS
	capacity int64 // zero: no limit
	start    time.Time
	// copyOnWrite means that overwrites do take space. They end early, and leave the margin and the headroom to trims.
	copyOnWrite atomic.Bool

	free, total atomic.Int64
	freshUntil  atomic.Int64 // of free and total, as time since start
	promised    atomic.Int64 // to ops that are not done
	// borrowed is promised too, but adds nothing to the data. Without it, a unit's later
	// overwrites could fill the disk while they wait for the first, which then waits for them.
	borrowed atomic.Int64

	// indexSize is about what the index would take if it were written anew. indexFile and spareIndex are the sizes of its files.
	indexSize, indexFile, spareIndex atomic.Int64
	// starved means that a checkpoint has been put off for want of space.
	starved atomic.Bool
	// waiting counts the steps that wait for a shortage to pass.
	waiting atomic.Int32

	ballast     disk.File
	ballastSize atomic.Int64
	ballastTurn chan struct{} // holds a token while the ballast is resized
}

func (sp *space) expire() { sp.freshUntil.Store(0) }

// refresh asks the file system for its figures, unless they are fresh.
func (sp *space) refresh() {
	if now := time.Since(sp.start); int64(now) >= sp.freshUntil.Load() {
		// After an error the last figures stand: a disk that is gone fails its next write.
		if free, total, err := sp.fs.Space(); err == nil {
			sp.free.Store(free)
			sp.total.Store(total)
		}
		sp.freshUntil.Store(int64(now + spaceAge))
	}
}

// unpromised returns the file system's space that is not promised.
func (sp *space) unpromised() int64 {
	sp.refresh()
	return sp.free.Load() - sp.promised.Load() - sp.borrowed.Load()
}

// available returns the space above the headroom, and above what is kept for the index.
func (sp *space) available() int64 {
	room := sp.unpromised()
	return room - min(maxHeadroom, sp.total.Load()/16) - max(sp.indexReserve()-sp.ballastSize.Load(), 0)
}

// utmost returns all the space that could be had, by using the headroom and the ballast too, less lastSpace.
func (sp *space) utmost() int64 { return sp.unpromised() + sp.ballastSize.Load() - lastSpace }

// ample reports whether the file system has so much space that some may be spent on speed.
func (sp *space) ample() bool { return sp.aboveMargin() > 0 }

func (sp *space) aboveMargin() int64 { return sp.available() - min(maxMargin, sp.total.Load()/8) }

// lends reports whether so much more may be borrowed. That must never make the store count as
// full, though what has been borrowed counts twice between its write and its commit.
func (sp *space) lends(size int64) bool { return sp.aboveMargin() > sp.borrowed.Load()+2*size }

// admits reports whether an op may add growth bytes to the data. An ordered op is one that a primary has
// already put in a unit's order. The other copy may have applied it, so a refusal would leave the two
// unequal. It may therefore use the headroom, and all the ballast that overwrites do not need. Primaries
// order no more such ops once they hear of Usage.Full. claimed is the part of growth that has its space already.
func (sp *space) admits(used, growth, claimed int64, ordered bool) bool {
	switch {
	case growth == 0:
		return true
	case sp.capacity > 0 && used+sp.promised.Load()+growth > sp.capacity:
		return false
	}
	need := growth - claimed
	return need == 0 || need <= sp.available() || ordered && need <= sp.utmost()-lastSpace
}

// reserve returns the most growth that admits allows an ordered op.
func (sp *space) reserve(used int64) int64 {
	room := max(sp.available(), sp.utmost()-lastSpace)
	if sp.capacity > 0 {
		room = min(room, sp.capacity-used-sp.promised.Load())
	}
	return max(room, 0)
}

// admitsEntries is admits for an op with no data. A primary refuses its trims well before this does, once it hears that they no
// longer fit. So one that has been ordered is refused only if the index could then outgrow the headroom and the ballast too.
func (sp *space) admitsEntries(c cost, copied bool) bool {
	if copied { // the capacity must not keep a unit on one copy for want of entries
		return c.takes <= sp.available()
	}
	return c.takes <= sp.utmost()-max(sp.indexReserve(), 0)
}

func (sp *space) usage(used int64) Usage {
	left, size := sp.available(), sp.total.Load()
	if sp.capacity > 0 {
		left, size = min(left, sp.capacity-used-sp.promised.Load()), min(size, sp.capacity)
	}
	margin := min(maxMargin, size/8)
	spent := sp.utmost() <= 0 || sp.starved.Load() || sp.copyOnWrite.Load() && sp.available() <= margin
	full := left <= margin || sp.starved.Load()
	var reserve int64
	if full || spent {
		reserve = sp.reserve(used)
	}
	return Usage{
		Used:     used,
		Capacity: max(used, used+left+sp.promised.Load()),
		Full:     full,
		Margin:   margin,
		Spent:    spent,
		TrimsFit: left > margin/mergeShare && !sp.starved.Load(),
		Reserve:  reserve,
		Waits:    sp.waiting.Load() > 0,
	}
}

// trimBallast keeps the ballast in proportion to the data and the index, where there is space.
func (sp *space) trimBallast(used int64) error {
	want, have := max(min(used/64, maxBallast), minBallast, used/indexShare, 2*sp.indexSize.Load())/blockSize*blockSize, sp.ballastSize.Load()
	if have > want/2 && have < want*2 || have < want && sp.unpromised() < 2*want {
		return nil
	}
	_, err := sp.resizeBallast(func(int64) int64 { return want })
	if disk.Passing(err) {
		return nil
	}
	return err
}

func (sp *space) resizeBallast(to func(size int64) int64) (was int64, err error) {
	sp.ballastTurn <- struct{}{}
	defer func() { <-sp.ballastTurn }()
	defer sp.expire()
	was = sp.ballastSize.Load()
	size := to(was)
	if size > was {
		err = sp.ballast.Allocate(0, size)
	} else {
		err = sp.ballast.Truncate(size)
	}
	if err == nil {
		sp.ballastSize.Store(size)
	}
	return was, err
}

// withSpace runs a step that is safe to repeat until it no longer meets a
// passing error: a full disk, or a lack of file descriptors or memory.
func (s *Store) withSpace(step func() error) error {
	for cut, warned := int64(ballastStep), false; ; {
		shortage := step()
		if !disk.Passing(shortage) {
			return shortage
		}
		if errors.Is(shortage, disk.ErrFull) {
			if freed, err := s.reclaimSoon(); err != nil {
				return err
			} else if freed {
				continue
			}
			// Whoever filled the disk may take what the step leaves, so little is given up at first.
			was, err := s.space.resizeBallast(func(size int64) int64 { return max(size-cut, 0) })
			if err != nil && !disk.Passing(err) {
				return err
			}
			if cut = min(2*cut, maxBallast); err == nil && was > 0 {
				continue
			}
			shortage = fmt.Errorf("%w (%w)", ErrNoSpace, shortage)
		}
		if !s.running {
			return shortage
		}
		if !warned {
			s.log.Warn("accepted writes wait until a shortage has passed", "error", shortage)
			warned = true
			s.space.waiting.Add(1)
			defer s.space.waiting.Add(-1)
		}
		select {
		case <-time.After(shortageRetry):
		case <-s.quit:
			return shortage
		}
	}
}

// Reserved runs a small write to another file in the store's directory. If the
// file system is full, it makes space from the ballast, and waits for more until ctx ends.
func (s *Store) Reserved(ctx context.Context, write func() error) error {
	return s.withSpace(func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return write()
	})
}
