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
	arena *arena
	free  []*allocation // the last is the likeliest to be in a cache
	used  bool          // since the last Trim
}

// arena lends from its oldest regions, so that a burst's fall out of use.
type arena struct {
	mu      sync.Mutex
	regions []*region
}

var arenas [maxShift + 1]arena

func (a *arena) get(size int) *allocation {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.IndexFunc(a.regions, func(r *region) bool { return len(r.free) > 0 })
	if i < 0 {
		i, a.regions = len(a.regions), append(a.regions, a.newRegion(size))
	}
	r := a.regions[i]
	lent := r.free[len(r.free)-1]
	r.free, r.used = r.free[:len(r.free)-1], true
	return lent
}

func (a *arena) newRegion(size int) *region {
	all := make([]byte, regionSize+hugePage)
	aligned := all[-uintptr(unsafe.Pointer(&all[0]))%hugePage:][:regionSize]
	rawio.UseHugePages(aligned)
	r := &region{arena: a}
	for mem := range slices.Chunk(aligned, size) {
		r.free = append(r.free, &allocation{home: r, mem: mem})
	}
	return r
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
