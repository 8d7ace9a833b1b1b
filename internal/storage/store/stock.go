package store

import (
	"slices"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
)

// A write that must allocate takes a thread, and keeps its file locked against reads until it is durable.
// So while new chunks stream in, free slots get their space ahead of them, in the background. They are then stale
// like any other: nothing refers to them, and the reclaimer or the next start frees those that are left over.
// journal/design/allocating-ahead.md has the figures.
const (
	// stockSlots are allocated at a time, once fewer than half as many are stale.
	stockSlots = 64
	// A stream is stockAfter slots, with no pause of stockPause between two. A slower one would gain little.
	stockAfter, stockPause = 32, 100 * time.Millisecond
)

// stock is under the allocator's lock.
type stock struct {
	wanted chan struct{}
	// streak counts the slots that were taken with no pause, the last of them at takenAt.
	streak  int
	takenAt time.Time
}

// taken notes that a slot is to be written whole, while so many are stale.
func (st *stock) taken(stale int) {
	now := time.Now()
	if now.Sub(st.takenAt) > stockPause {
		st.streak = 0
	}
	st.takenAt = now
	if st.streak++; st.streak >= stockAfter && stale < stockSlots/2 {
		wait.Signal(st.wanted)
	}
}

// takeToStock returns, sorted, the clean slots that should be given their space now.
func (a *allocator) takeToStock() (slots []slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.stale) < stockSlots/2 && len(slots) < stockSlots {
		s, ok := a.takeClean()
		if !ok {
			break
		}
		slots = append(slots, s)
	}
	slices.Sort(slots)
	return slots
}

// stocked takes those slots back. They are handed out in order, after those that are stale already.
func (a *allocator) stocked(slots []slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	slices.Reverse(slots)
	a.stale = slices.Insert(a.stale, 0, slots...)
}

// keepStocked runs until Close.
func (s *Store) keepStocked() {
	for {
		select {
		case <-s.slots.stock.wanted:
		case <-s.quit:
			return
		}
		if s.failure() != nil || s.space.copyOnWrite.Load() || !s.space.lends(stockSlots*chunkSize) {
			continue
		}
		slots := s.slots.takeToStock()
		if err := s.blocks.allocateSlots(slots); !disk.Passing(err) {
			s.fail(err)
		}
		s.space.expire()
		s.slots.stocked(slots)
		wait.Signal(s.freed)
	}
}

// allocateSlots gives some sorted slots all their space.
func (b *blockFiles) allocateSlots(slots []slot) error {
	for first, n := range adjacent(slots) {
		for s, size := range byStripe(first, n) {
			err := b.cover(s + slot(size/chunkSize-1)*stripes)
			if err == nil {
				err = b.data[s%stripes].Allocate(s.offset(0), size)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
