package store

// A fill is a small fetch through the cache, whose read TryRead has started. Only a thread can wait for that, which
// costs as much as the rest of the request. But a busy disk ends other reads all the time, so there a fill
// looks in the cache after each batch of those. See journal/design/small-requests.md.
const (
	// busyReads is how many reads past the cache make a disk that busy.
	busyReads = 4
	// After mostLooks a fill takes a thread, which also finds any error.
	mostLooks = 3
)

// awaitCache arranges for a fill to end.
func (f *fetch) awaitCache() {
	c := f.class
	c.mu.Lock()
	putOff := f.looks < mostLooks && c.direct >= busyReads
	if putOff {
		f.looks++
		c.putOff = append(c.putOff, f)
	}
	c.mu.Unlock()
	if !putOff {
		f.s.hands.Go(f.fill)
	}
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
