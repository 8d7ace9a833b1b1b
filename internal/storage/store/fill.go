package store

import (
	"slices"
	"time"
)

// A fill is a small fetch through the cache, whose read TryRead has started. Only a thread can wait for that, which
// costs as much as the rest of the request. But a busy disk ends other reads all the time, so there a fill
// looks in the cache after each batch of those. See journal/design/small-requests.md.
const (
	// lookWithin bounds the wait for another read, which may have met a slow sector.
	lookWithin = 5 * time.Millisecond
	// After mostLooks a fill takes a thread, which also finds any error.
	mostLooks = 3
)

// awaitCache arranges for a fill to end.
func (f *fetch) awaitCache() {
	c := f.class
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.looks == mostLooks || c.direct == 0 {
		f.s.hands.Go(f.fill)
		return
	}
	f.looks++
	c.putOff = append(c.putOff, f)
	if c.overdue == nil {
		c.overdue = time.AfterFunc(lookWithin, c.giveThreads)
	} else if len(c.putOff) == 1 {
		c.overdue.Reset(lookWithin)
	}
}

func (c *fetchClass) giveThreads() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wakeFills((*fetch).fill)
}

// wakeFills needs c.mu.
func (c *fetchClass) wakeFills(next func(*fetch)) {
	if len(c.putOff) == 0 {
		return
	}
	c.overdue.Stop()
	for _, f := range c.putOff {
		f.s.hands.Go(func() { next(f) })
	}
	c.putOff = slices.Delete(c.putOff, 0, len(c.putOff))
}

// look ends a fill if the cache has its blocks by now.
func (f *fetch) look() {
	p, off := f.extent()
	if f.s.blocks.data[f.slot%stripes].TryReadAt(p, off) {
		f.arrived(true)
	} else {
		f.awaitCache()
	}
}

// fill waits for the disk.
func (f *fetch) fill() {
	p, off := f.extent()
	f.arrived(throughCache.readAt(f.s.blocks.data[f.slot%stripes], nil, p, off))
}
