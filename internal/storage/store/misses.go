package store

import "sync"

// missCounts decides what enters the page cache. Most video is read once, so a range enters only at its
// second miss. If it misses after that, the cache could not keep it, and it is offered only now and then.
type missCounts struct {
	mu sync.Mutex
	// table has a count in each entry's low bits, and part of the range's hash above them. It is made at the first miss.
	table []uint32
}

const (
	missTableSize = 1 << 19
	offerEvery    = 16
	// Reads through the cache cannot be given to the disk together, so many of them cost
	// about scatteredTimes as much as they would past it. Such a range must miss that much more often.
	scatteredTimes = 8
	missCycle      = scatteredTimes * offerEvery
	// Nor are they bounded by the disk's queue, so such a range enters by mostFills reads at each miss.
	mostFills = 8
)

// again counts a miss of the range that begins at a block, and reports whether the cache should take it.
func (m *missCounts) again(first blockID) bool { return m.miss(first, true)%offerEvery == 2 }

// fills is again for a range that takes some number of reads. It returns how many of them the cache should take now.
func (m *missCounts) fills(first blockID, reads int) int {
	if reads < scatteredTimes {
		if m.again(first) {
			return reads
		}
		return 0
	}
	if turn := int(m.miss(first, true)) - scatteredTimes; 0 <= turn && turn*mostFills < reads {
		return mostFills
	}
	return 0
}

// offersNext reports what again would.
func (m *missCounts) offersNext(first blockID) bool { return m.miss(first, false)%offerEvery == 2 }

// miss returns which miss of a cycle this is.
func (m *missCounts) miss(first blockID, counts bool) uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.table == nil {
		m.table = make([]uint32, missTableSize)
	}
	hash := mix(uint64(first) + 1)
	entry, tag, count := &m.table[hash%missTableSize], uint32(hash>>32)&^(missCycle-1), uint32(1)
	if *entry&^(missCycle-1) == tag {
		count = (*entry + 1) % missCycle
	}
	if counts {
		*entry = tag | count
	}
	return count
}
