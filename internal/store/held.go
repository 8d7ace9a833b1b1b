package store

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/buf"
	"causeway/internal/disk"
)

// Overwrites are held in RAM once they are in the journal, and go to their
// slots later, many at a time and on another thread. A commit then makes no
// call that can block, and a block that is rewritten meanwhile goes once.
//
// To a crash, a held block is an unsynced write that was lost, which a replay
// mends. Two rules keep that so:
//   - A checkpoint waits until the blocks that were held at its start are written.
//   - Nothing else changes a held block, or frees its slot, before forget. So a
//     held block never lands on top of something newer.
const (
	// A store has at most two sets of heldBlocks. A set is written when it is full, or after heldTime.
	heldBlocks = 1024
	heldTime   = time.Second
)

var minUncached, _ = strconv.Atoi(os.Getenv("X_U"))

// heldWrite is a write's data and checksums, from block first on.
type heldWrite struct {
	first int
	data  buf.Buf
	sums  []byte
	live  Mask // the blocks that nothing has replaced: never empty
}

func (w *heldWrite) blocks(first, n int) []byte {
	return w.data.B[(first-w.first)*blockSize:][:n*blockSize]
}

// heldSlot is the writes to one slot. live is the union of theirs, which are disjoint.
type heldSlot struct {
	live   Mask
	writes []heldWrite
}

// heldSet is the writes that were held over one stretch of time.
type heldSet struct {
	slots map[slot]heldSlot
	bytes int // of its writes' data, live or not

	// written is closed once the blocks are in the files, or with err set.
	written chan struct{}
	err     error
}

func (h *heldSet) at(s slot) heldSlot {
	if h == nil {
		return heldSlot{}
	}
	return h.slots[s]
}

// drop takes blocks out of the set.
func (h *heldSet) drop(s slot, blocks Mask) {
	in := h.at(s)
	if in.live.and(blocks).Empty() {
		return
	}
	for i := range in.writes {
		w := &in.writes[i]
		if w.live = w.live.Without(blocks); w.live.Empty() {
			h.bytes -= len(w.data.B)
			w.data.Release()
		}
	}
	h.slots[s] = heldSlot{in.live.Without(blocks), slices.DeleteFunc(in.writes, func(w heldWrite) bool { return w.live.Empty() })}
}

// wait returns once the set, if any, is in the files.
func (h *heldSet) wait() error {
	if h == nil {
		return nil
	}
	<-h.written
	return h.err
}

// held is the blocks that are newer in RAM than in the files.
type held struct {
	mu sync.RWMutex
	// Only the committer changes open. closed is older, and is being written. Either may be nil.
	open, closed *heldSet
	// due belongs to the committer, and is non-nil with open.
	due <-chan time.Time
}

// read copies those of the asked blocks that are held to p, which starts at block first, and returns them.
func (h *held) read(s slot, asked Mask, first int, p []byte) (found Mask) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, set := range [...]*heldSet{h.open, h.closed} {
		in := set.at(s)
		here := in.live.and(asked).Without(found)
		if here.Empty() {
			continue
		}
		for i := range in.writes {
			for block, n := range in.writes[i].live.and(here).runs() {
				copy(p[(block-first)*blockSize:], in.writes[i].blocks(block, n))
			}
		}
		found = found.or(here)
	}
	return found
}

// worthHolding reports whether a record is a journalled overwrite. Such a write needs no room in the files.
func (r *record) worthHolding(e effect) bool { return r.Kind == Write && e.overwrites && !r.staged() }

// hold takes the place of blockFiles.apply for a record that is worthHolding.
func (c *committer) hold(r *record, e effect) error {
	h := &c.blocks.held
	if h.open != nil && h.open.bytes+len(r.Data.B) > heldBlocks*blockSize {
		if _, err := c.writeHeld(); err != nil {
			return err
		}
	}
	w, n := heldWrite{first: r.Blocks.next(0), data: r.Data.Retain(), live: r.Blocks}, r.Blocks.Count()
	w.sums = r.appendSums(make([]byte, 0, n*sumSize), e.place, w.first, n)
	c.blocks.dirty[e.slot] += n
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open == nil {
		h.open, h.due = &heldSet{slots: map[slot]heldSlot{}, written: make(chan struct{})}, time.After(heldTime)
	}
	h.open.drop(e.slot, w.live)
	in := h.open.slots[e.slot]
	h.open.slots[e.slot] = heldSlot{in.live.or(w.live), append(in.writes, w)}
	h.open.bytes += len(w.data.B)
	return nil
}

// forget makes sure that what is held of these blocks will not reach the files
// after it returns. A durable record has replaced them.
func (h *held) forget(s slot, blocks Mask) error {
	h.mu.Lock()
	h.open.drop(s, blocks)
	closed := h.closed
	h.mu.Unlock()
	if closed.at(s).live.and(blocks).Empty() {
		return nil
	}
	return closed.wait()
}

// writeHeld starts to write all that is held. It returns the set to wait for, or nil.
func (c *committer) writeHeld() (*heldSet, error) {
	h := &c.blocks.held
	h.mu.RLock()
	set, before := h.open, h.closed
	h.mu.RUnlock()
	if set == nil {
		return before, nil
	}
	h.due = nil
	if err := before.wait(); err != nil {
		return nil, err
	}
	h.mu.Lock()
	h.open, h.closed = nil, set
	h.mu.Unlock()
	c.workers.Go(func() {
		defer close(set.written)
		if set.err = c.withRoom(func() error { return c.writeSet(set) }); set.err != nil {
			c.fail(set.err) // the set stays, so every later wait fails too
			return
		}
		h.mu.Lock()
		h.closed = nil
		h.mu.Unlock()
		for _, in := range set.slots {
			for _, w := range in.writes {
				w.data.Release()
			}
		}
	})
	return set, nil
}

func (s *Store) writeSet(set *heldSet) error {
	slots := slices.SortedFunc(maps.Keys(set.slots), func(a, b slot) int { return cmp.Or(cmp.Compare(a%stripes, b%stripes), cmp.Compare(a, b)) })
	var cached, sums []disk.Write
	var uncached [stripes][]disk.Write
	for _, slot := range slots {
		for _, w := range set.slots[slot].writes {
			for first, n := range w.live.runs() {
				if minUncached > 0 && n >= minUncached {
					uncached[slot%stripes] = append(uncached[slot%stripes], disk.Write{File: s.blocks.uncached[slot%stripes], Data: w.blocks(first, n), Off: slot.offset(first)})
				} else {
					cached = append(cached, disk.Write{File: s.blocks.data[slot%stripes], Data: w.blocks(first, n), Off: slot.offset(first)})
				}
				sums = append(sums, disk.Write{File: s.blocks.sums.File, Data: w.sums[(first-w.first)*sumSize:][:n*sumSize], Off: slot.sumOffset(first)})
			}
		}
	}
	var g errgroup.Group
	for _, writes := range uncached {
		if len(writes) > 0 {
			g.Go(func() error { return s.fs.WriteEach(writes) })
		}
	}
	if err := cmp.Or(s.fs.WriteEach(append(cached, sums...)), g.Wait()); err != nil {
		return err
	}
	for _, w := range sums {
		s.blocks.sums.wrote(slot(w.Off/sumsSize), int(w.Off%sumsSize/sumSize), w.Data)
	}
	return nil
}
