package buf

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"causeway/internal/base/rawio"
)

// Large buffers are cut from whole huge pages: they miss the TLB less, and reach a disk as one piece instead of hundreds.
// A sync.Pool would drop them whenever the number of processors changes. See journal/design/large-buffers.md.
const (
	// minHuge is the smallest such buffer. A node with no large requests so stays small.
	minHuge    = 256 << 10
	maxHuge    = 4 << 20
	hugePage   = 2 << 20
	regionSize = 4 * hugePage
)

// region is some buffers of one size that lie end to end. Any one of them keeps all from the garbage collector,
// so they are given up together.
type region struct {
	arena  *arena
	memory []byte
	free   []*allocation // the last is the likeliest to be in a cache
	used   bool          // since the last Trim
}

// arena lends from its oldest regions, so that a burst's fall out of use.
type arena struct {
	mu      sync.Mutex
	regions []*region
}

var arenas [maxShift + 1]arena

func (a *arena) get(size int) *allocation {
	for {
		if lent := a.lend(); lent != nil {
			return lent
		}
		a.add(memoryForRegion(), size)
	}
}

// lend returns nil if no buffer is free.
func (a *arena) lend() *allocation {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.IndexFunc(a.regions, func(r *region) bool { return len(r.free) > 0 })
	if i < 0 {
		return nil
	}
	r := a.regions[i]
	lent := r.free[len(r.free)-1]
	r.free, r.used = r.free[:len(r.free)-1], true
	return lent
}

func (a *arena) add(memory []byte, size int) {
	r := &region{arena: a, memory: memory, used: true}
	for mem := range slices.Chunk(memory, size) {
		r.free = append(r.free, &allocation{home: r, mem: mem})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.regions = append(a.regions, r)
}

// memoryForRegion prefers that of an idle region. Otherwise each size would keep the memory of its own peak,
// and a load whose sizes vary would take several times what it may hold at once.
func memoryForRegion() []byte {
	for i := range arenas {
		if memory := arenas[i].surrender(); memory != nil {
			return memory
		}
	}
	all := make([]byte, regionSize+hugePage)
	aligned := all[-uintptr(unsafe.Pointer(&all[0]))%hugePage:] // all is whole pages, so one is left for the skew
	rawio.UseHugePages(aligned[:regionSize])
	return aligned[skew.Load():][:regionSize]
}

// surrender ends the newest region that has nothing lent, and returns its memory, or nil.
func (a *arena) surrender() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, r := range slices.Backward(a.regions) {
		if isIdle := len(r.free) > 0 && len(r.free)*len(r.free[0].mem) == regionSize; isIdle {
			a.regions = slices.Delete(a.regions, i, i+1)
			return r.memory
		}
	}
	return nil
}

// Put takes an *allocation back.
func (r *region) Put(lent any) {
	r.arena.mu.Lock()
	defer r.arena.mu.Unlock()
	r.free = append(r.free, lent.(*allocation))
}

// Trim leaves to the garbage collector the regions that have lent nothing since its last call.
// It runs after each collection, so spare buffers last as long as in a sync.Pool.
func Trim() {
	for i := range arenas {
		a := &arenas[i]
		a.mu.Lock()
		a.regions = slices.DeleteFunc(a.regions, func(r *region) bool { return !r.used })
		for _, r := range a.regions {
			r.used = false
		}
		a.mu.Unlock()
	}
}

func init() { trimAfterCollections(0) }

func trimAfterCollections(int) {
	Trim()
	runtime.AddCleanup(new(*byte), trimAfterCollections, 0)
}
