package disk

import (
	"maps"
	"slices"
	"time"
)

// SetCapacity sizes the file system. Whatever needs space beyond it gets ErrFull.
func (m *Mem) SetCapacity(bytes int64) { m.set(func() { m.capacity = bytes }) }

// SetLatency makes each sync take a random time between half of d and d.
func (m *Mem) SetLatency(d time.Duration) { m.set(func() { m.latency = d }) }

// FailSyncs makes every sync return err and sync nothing. Nil ends that.
func (m *Mem) FailSyncs(err error) { m.set(func() { m.syncErr = err }) }

// FailOpens makes every call that needs a new file descriptor return err. Nil ends that.
func (m *Mem) FailOpens(err error) { m.set(func() { m.openErr = err }) }

// FailWriteBack acts as Linux does when it cannot write its cache to the disk. What was
// written and not synced can still be read until it leaves the cache, but never becomes
// durable. Each descriptor of such a file returns err from its next sync, once. So does one that
// is opened before any has, even in a Clone.
func (m *Mem) FailWriteBack(err error) {
	m.set(func() {
		for _, n := range m.names {
			n.edits = slices.DeleteFunc(n.edits, func(e edit) bool {
				lost := e.page != nil && e.page != &zeroPage && !e.direct
				if lost {
					n.failures.count, n.failures.last = n.failures.count+1, err
				}
				if lost && n.now.pages[e.at] == e.page {
					n.hidden[e.at] = n.synced.page(e.at)
				}
				return lost
			})
		}
	})
}

// DropCache makes every page that the cache takes for clean show what the disk holds.
func (m *Mem) DropCache() {
	m.set(func() {
		for _, n := range m.names {
			n.evict(0, 0)
		}
	})
}

// RotUnderCache changes the synced byte at off on the disk. The cache goes on showing it as it was.
func (m *Mem) RotUnderCache(name string, off int64) {
	m.set(func() {
		n := m.names[name]
		rotten := *n.synced.page(off / pageSize)
		rotten[off%pageSize] ^= 1
		n.synced.pages[off/pageSize], n.hidden[off/pageSize] = &rotten, &rotten
	})
}

// BreakSector makes the sector at off unreadable, and its page leave the cache, until the page is written whole.
// Each read of it takes so long to fail.
func (m *Mem) BreakSector(name string, off int64, takes time.Duration) {
	m.set(func() { m.names[name].bad[off/sectorSize*sectorSize] = takes })
}

// BrokenSectors counts the sectors that BreakSector has left unreadable.
func (m *Mem) BrokenSectors() (count int) {
	m.set(func() {
		for _, n := range m.names {
			count += len(n.bad)
		}
	})
	return count
}

// FailReads makes every read return err. Nil ends that.
func (m *Mem) FailReads(err error) {
	if err == nil {
		m.InterceptReads(nil)
		return
	}
	m.InterceptReads(func(string, int64, int64) error { return err })
}

// InterceptReads has f called before each read, with the name that the file was opened
// by. It may wait, and its error is the read's. Nothing is cached meanwhile. Nil ends that.
func (m *Mem) InterceptReads(f func(name string, off, length int64) error) {
	m.set(func() { m.readFault = f })
}

func (m *Mem) interceptor() (f func(name string, off, length int64) error) {
	m.set(func() { f = m.readFault })
	return f
}

// DelayWriteSyncs has f called before each WriteSync, with the name that the file was opened by. It may wait. Nil ends that.
func (m *Mem) DelayWriteSyncs(f func(name string)) { m.set(func() { m.writeWait = f }) }

// HangSyncs makes syncs wait, or lets them go.
func (m *Mem) HangSyncs(hang bool) {
	m.set(func() {
		switch {
		case hang && m.hang == nil:
			m.hang = make(chan struct{})
		case !hang && m.hang != nil:
			close(m.hang)
			m.hang = nil
		}
	})
}

// Observe has f called before each change and each sync takes effect. f may
// call Crash, to try a power loss at that very step. Nil ends that.
func (m *Mem) Observe(f func()) { m.set(func() { m.observer = f }) }

// FlipBit rots one bit of the byte at off. It reports false if there is no such byte.
func (m *Mem) FlipBit(name string, off int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[name]
	if n == nil || off >= n.now.size || n.now.pages[off/pageSize] == nil {
		return false
	}
	bit := byte(1) << m.rand.IntN(8)
	for _, im := range []image{n.now, n.synced} {
		if p := im.pages[off/pageSize]; p != nil {
			rotten := *p
			rotten[off%pageSize] ^= bit
			im.pages[off/pageSize] = &rotten
		}
	}
	return true
}

// Written returns the offsets of a file's 4 KiB pages that were written to, in order.
func (m *Mem) Written(name string) (offsets []int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.names[name]; n != nil {
		for _, i := range slices.Sorted(maps.Keys(n.now.pages)) {
			if n.now.pages[i] != &zeroPage {
				offsets = append(offsets, i*pageSize)
			}
		}
	}
	return offsets
}

func (m *Mem) set(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

// change tells the observer and then locks m.
func (m *Mem) change() {
	m.mu.Lock()
	if f := m.observer; f != nil {
		m.mu.Unlock()
		f()
		m.mu.Lock()
	}
}

// awaitSync plays the faults that apply to a sync.
func (m *Mem) awaitSync() (err error) {
	var hang chan struct{}
	var wait time.Duration
	m.set(func() {
		hang = m.hang
		if m.latency > 0 {
			wait = m.latency - time.Duration(m.rand.Int64N(int64(m.latency)))/2
		}
	})
	time.Sleep(wait)
	if hang != nil {
		<-hang
	}
	m.set(func() { err = m.syncErr })
	return syncFailure(err)
}
