package store

import (
	"iter"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
)

const (
	// spareSlots freed slots keep their space for up to twice spareTime, since
	// overwriting space is cheaper than giving it back and allocating it again.
	spareSlots = 128
	spareTime  = time.Second
	// punchSlots bounds how long one punch keeps a data file locked.
	punchSlots = 64
)

// allocator hands out free slots. A slot is freed only by a durable record, so
// no state that a crash can leave still refers to it, and it may be reused at once.
type allocator struct {
	mu    sync.Mutex
	clean []slot // take no space
	stale []slot // may still take space
	next  slot   // this and all above it are clean
	salt  uint16
	// reused says that a stale slot was taken since the reclaimer last asked.
	reused bool
	stock  stock
}

// rebuild frees each slot that the index does not use. A crash may have left data in any below extent.
func (a *allocator) rebuild(x *index, extent slot, salt uint16) error {
	used := make([]bool, extent)
	var err error
	claim := func(s slot) {
		if int(s) >= len(used) {
			used = append(used, make([]bool, int(s)+1-len(used))...)
		}
		if used[s] {
			err = damaged("two chunks claim slot %d", s)
		}
		used[s] = true
	}
	for _, u := range x.units {
		for _, r := range u.regions {
			for _, e := range r.entries {
				if e.slot != noSlot {
					claim(e.slot)
				}
			}
			for _, second := range r.splits {
				claim(second.slot)
			}
		}
	}
	if err != nil {
		return err
	}
	for s, taken := range used {
		if !taken {
			a.stale = append(a.stale, slot(s))
		}
	}
	a.next, a.salt = slot(len(used)), salt
	return nil
}

// take returns a place. One that is to be overwritten whole may be stale.
func (a *allocator) take(whole bool) (p place, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.salt++
	if whole {
		a.stock.taken(len(a.stale))
	}
	if whole && len(a.stale) > 0 {
		a.reused = true
		return place{pop(&a.stale), a.salt}, true
	}
	p.slot, ok = a.takeClean()
	p.salt = a.salt
	return p, ok
}

// takeClean needs the lock.
func (a *allocator) takeClean() (_ slot, ok bool) {
	if len(a.clean) > 0 {
		return pop(&a.clean), true
	}
	if a.next > maxSlot {
		return 0, false
	}
	a.next++
	return a.next - 1, true
}

func pop(list *[]slot) (s slot) {
	s, *list = (*list)[len(*list)-1], (*list)[:len(*list)-1]
	return s
}

// release takes back slots. Clean ones are handed out again in the order given.
func (a *allocator) release(clean, stale []slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range slices.Backward(clean) {
		a.clean = append(a.clean, s)
	}
	a.stale = append(a.stale, stale...)
}

// takeStale returns, sorted, some of the stale slots beyond the newest keep.
func (a *allocator) takeStale(keep int) (slots []slot, left int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	n := min(max(len(a.stale)-keep, 0), 16*punchSlots)
	slots = slices.Sorted(slices.Values(a.stale[:n]))
	if a.stale = a.stale[n:]; len(a.stale) == 0 {
		a.stale = nil
	}
	return slots, len(a.stale)
}

func (a *allocator) wasReused() (reused bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	reused, a.reused = a.reused, false
	return reused
}

// reclaim gives the space of freed slots back to the file system, until Close.
func (s *Store) reclaim() {
	var expiry <-chan time.Time
	for keep := 0; ; {
		slots, left := s.slots.takeStale(keep)
		if err := s.punch(slots); err != nil {
			s.fail(err)
			return
		}
		if s.closing() {
			return
		}
		if len(slots) > 0 {
			continue
		}
		if left > 0 && expiry == nil {
			expiry = time.After(spareTime)
		}
		keep = spareSlots
		select {
		case <-s.freed:
		case <-expiry:
			if expiry = nil; !s.slots.wasReused() {
				keep = 0
			}
		case <-s.quit:
			keep = 0
		}
		if !s.space.ample() {
			keep = 0
		}
	}
}

// reclaimSoon wakes reclaim. During recovery, when that does not run yet, it frees some slots itself, and reports whether there were any.
func (s *Store) reclaimSoon() (freed bool, _ error) {
	if s.running {
		wait.Signal(s.freed)
		return false, nil
	}
	slots, _ := s.slots.takeStale(0)
	return len(slots) > 0, s.punch(slots)
}

// adjacent yields the first slot and the length of each run in some sorted slots, up to punchSlots.
func adjacent(slots []slot) iter.Seq2[slot, int] {
	return func(yield func(slot, int) bool) {
		for len(slots) > 0 {
			n := 1
			for n < min(len(slots), punchSlots) && slots[n] == slots[0]+slot(n) {
				n++
			}
			if !yield(slots[0], n) {
				return
			}
			slots = slots[n:]
		}
	}
}

func (s *Store) punch(slots []slot) error {
	for first, n := range adjacent(slots) {
		// Splitting an extent can itself need space. The slot then keeps its space until reused.
		if err := s.blocks.punch(first, n); err != nil && !disk.Passing(err) {
			return err
		}
		s.space.expire()
	}
	s.slots.release(slots, nil)
	return nil
}
