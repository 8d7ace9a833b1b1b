package store

import "sync"

// reachStep is how far a data file grows at a time. It takes no space.
const reachStep = 16 << 20

// reach keeps a data file's end ahead of every write. When a write through the cache extends a file,
// XFS allocates space beyond it, and the next slot's write would leave that space inside a hole for good.
type reach struct {
	// mu keeps a truncation from cutting off what another write has added, so every write takes it.
	mu   sync.Mutex
	size int64
}

// cover runs before a write to a slot. It never shortens a file, whatever has extended that.
func (b *blockFiles) cover(s slot) error {
	r, end := &b.reaches[s%stripes], s.offset(ChunkBlocks)
	r.mu.Lock()
	defer r.mu.Unlock()
	if end <= r.size {
		return nil
	}
	size := min((end+reachStep-1)/reachStep*reachStep, slot(maxSlot).offset(ChunkBlocks))
	has, err := b.data[s%stripes].Size()
	if err == nil && has < size {
		err = b.data[s%stripes].Truncate(size)
	}
	if err == nil {
		r.size = max(has, size)
	}
	return err
}
