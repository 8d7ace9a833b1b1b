package store

import (
	"slices"
	"sync"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// Small and large reads each have a queue of their own to the disk, so neither waits
// for the other's backlog. Within each, units take turns by bytes.
const (
	largeFetches = disk.QueueDepth / 4
	smallFetches = disk.QueueDepth - largeFetches
	// largeBytes bounds what a small read can find ahead of it inside the disk.
	largeBytes = 8 << 20
)

// ticket is a place in a fetchClass.
type ticket struct {
	unit cluster.UnitID
	// weight is its bytes, and something for each further read that they take.
	weight int
	// fills is set if it goes through the cache, and early if nobody has asked for it yet.
	fills, early bool
	// admit runs at its turn, and does not block.
	admit func()

	due      rank
	admitted time.Time
}

func (t *ticket) rank() rank { return t.due }

// fetchClass is the queue of one size of read.
type fetchClass struct {
	most int
	// data and sums are the files in this class's disk.Queue.
	data [stripes]disk.Uncached
	sums disk.Uncached

	mu      sync.Mutex
	fair    fairness
	waiting []*ticket // by due
	running []*ticket // oldest first
	weight  int
	// direct counts the running ones that go past the cache. The next of those to end wakes the fills in putOff.
	direct  int
	putOff  []*fetch
	overdue *time.Timer // runs while putOff has any
}

func (c *fetchClass) add(t *ticket) {
	c.mu.Lock()
	t.due = c.fair.next(t.unit, t.weight)
	c.waiting = inRank(c.waiting, t)
	c.mu.Unlock()
	c.dispatch()
}

// dispatch starts what there is space for.
func (c *fetchClass) dispatch() {
	for t := c.take(); t != nil; t = c.take() {
		t.admit()
	}
}

func (c *fetchClass) take() *ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 || len(c.running) == c.most || c.weight >= largeBytes {
		return nil
	}
	t := c.waiting[0]
	c.waiting[0], c.running, t.admitted = nil, append(c.running, t), time.Now()
	c.weight, c.fair.now = c.weight+t.weight, max(c.fair.now, t.due)
	if !t.fills {
		c.direct++
	}
	if len(c.waiting) > 1 {
		c.waiting = c.waiting[1:]
	} else {
		c.waiting = c.waiting[:0]
		clear(c.fair.last)
	}
	return t
}

// serves reports whether the disk has a read that was asked of a unit.
func (c *fetchClass) serves(u cluster.UnitID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.running, func(t *ticket) bool { return t.unit == u && !t.early })
}

func (c *fetchClass) remove(t *ticket) {
	c.mu.Lock()
	i := slices.Index(c.running, t)
	c.running, c.weight = slices.Delete(c.running, i, i+1), c.weight-t.weight
	if !t.fills {
		c.direct--
		c.wakeFills((*fetch).look)
	}
	c.mu.Unlock()
	c.dispatch()
}

// ReadsFlow reports whether the disk is at work on reads of some size, and has had none of them for so long.
// One that is later than that has then waited for its turn, and not for a bad sector or a disk that hangs.
func (s *Store) ReadsFlow(size int, within time.Duration) bool {
	c := s.classOf(size)
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.running) > 0 && time.Since(c.running[0].admitted) < within
}
