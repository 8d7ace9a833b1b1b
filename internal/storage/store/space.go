package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/storage/disk"
)

const (
	ballastName = "ballast"
	minBallast  = 1 << 20
	maxBallast  = 64 << 20
	// maxFloor bytes of the file system are never given to data.
	maxFloor = 64 << 20
	// maxMargin is how long before the first refusal Usage says Full.
	maxMargin = 256 << 20
	// spaceAge bounds the age of the file system's figures.
	spaceAge  = 100 * time.Millisecond
	fullRetry = 100 * time.Millisecond
)

// space decides whether there is room, on a file system that others share.
//
// An op that was accepted has to finish. So Submit refuses data while the
// file system still has a floor of free room. Someone else may take that too,
// so the store also owns ballast: a file that it cuts down when a write meets
// a full disk. With that gone the write waits for room, and nothing is lost.
type space struct {
	fs       disk.FS
	capacity int64 // zero: no limit
	start    time.Time

	free, total atomic.Int64
	freshUntil  atomic.Int64 // of free and total, as time since start
	promised    atomic.Int64 // to ops that are not done

	ballast     disk.File
	ballastSize atomic.Int64
	ballastTurn chan struct{} // holds a token while the ballast is resized
}

func (sp *space) expire() { sp.freshUntil.Store(0) }

// available returns the file system's room above the floor that is not promised.
func (sp *space) available() int64 {
	if now := time.Since(sp.start); int64(now) >= sp.freshUntil.Load() {
		// After an error the last figures stand: a disk that is gone fails its next write.
		if free, total, err := sp.fs.Space(); err == nil {
			sp.free.Store(free)
			sp.total.Store(total)
		}
		sp.freshUntil.Store(int64(now + spaceAge))
	}
	return sp.free.Load() - min(maxFloor, sp.total.Load()/16) - sp.promised.Load()
}

// roomy reports whether the file system has room for what is merely useful.
func (sp *space) roomy() bool { return sp.available() > min(maxMargin, sp.total.Load()/8) }

// admits reports whether an op may add growth bytes to the data, by taking room bytes of the file system.
func (sp *space) admits(used, growth, room int64) bool {
	if growth > 0 && sp.capacity > 0 && used+sp.promised.Load()+growth > sp.capacity {
		return false
	}
	// An overwrite takes no room, but its checkpoint takes a little.
	return room == 0 && sp.ballastSize.Load() > 0 || sp.available() >= room
}

func (sp *space) usage(used int64) Usage {
	left, size := sp.available(), sp.total.Load()
	spent := left <= 0
	if sp.capacity > 0 {
		left, size = min(left, sp.capacity-used-sp.promised.Load()), min(size, sp.capacity)
	}
	return Usage{
		Used:     used,
		Capacity: max(used, used+left+sp.promised.Load()),
		Full:     left <= min(maxMargin, size/8),
		Spent:    spent,
	}
}

// trimBallast keeps the ballast in proportion to the data, where there is room.
func (sp *space) trimBallast(used int64) error {
	want, have := min(max(used/64, minBallast), maxBallast)/blockSize*blockSize, sp.ballastSize.Load()
	if have > want/2 && have < want*2 || have < want && sp.available() < want {
		return nil
	}
	_, err := sp.resizeBallast(func(int64) int64 { return want })
	if errors.Is(err, disk.ErrFull) {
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

// withRoom runs a step that is safe to repeat until it no longer meets a full disk.
func (s *Store) withRoom(step func() error) error {
	for warned := false; ; {
		full := step()
		if !errors.Is(full, disk.ErrFull) {
			return full
		}
		wait.Signal(s.freed)
		was, err := s.space.resizeBallast(func(size int64) int64 { return size / 2 / (128 << 10) * (128 << 10) })
		if err != nil {
			return err
		}
		if was > 0 {
			continue
		}
		if !s.running {
			return fmt.Errorf("%w (%w)", ErrNoSpace, full)
		}
		if !warned {
			s.log.Warn("the disk is full: accepted writes wait for room", "error", full)
			warned = true
		}
		select {
		case <-time.After(fullRetry):
		case <-s.quit:
			return full
		}
	}
}

// Reserved runs a small write to another file in the store's folder. If the
// file system is full, it makes room from the ballast, and waits for more until ctx ends.
func (s *Store) Reserved(ctx context.Context, write func() error) error {
	return s.withRoom(func() error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return write()
	})
}
