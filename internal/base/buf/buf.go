// Package buf lends reference-counted byte buffers, so that a request's data
// can pass from a socket to a disk and another socket without a copy.
//
// One rule holds everywhere: a Buf passed to a function or callback is
// borrowed for the length of that call. Whoever keeps it longer calls Retain,
// and Release when done. A missed Release only makes garbage; an extra one is a bug.
package buf

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minShift = 12
	maxShift = 25
)

// Buf is a view of a pooled allocation. The zero Buf is empty and valid, and
// Buf{B: b} wraps memory that the garbage collector owns.
type Buf struct {
	B     []byte
	owner *allocation
}

type allocation struct {
	refs atomic.Int32
	home interface{ Put(any) } // a sync.Pool or a region
	mem  []byte
	note any
}

var pools [maxShift + 1]sync.Pool

// Get returns n bytes of arbitrary content, with one reference.
func Get(n int) Buf {
	if n == 0 {
		return Buf{}
	}
	shift := max(bits.Len(uint(n-1)), minShift)
	if shift > maxShift {
		return Buf{B: make([]byte, n)}
	}
	a := allocate(shift)
	a.refs.Store(1)
	return Buf{B: a.mem[:n], owner: a}
}

func allocate(shift int) *allocation {
	size := 1 << shift
	if minHuge <= size && size <= maxHuge {
		return arenas[shift].get(size)
	}
	if a, pooled := pools[shift].Get().(*allocation); pooled {
		return a
	}
	return &allocation{home: &pools[shift], mem: newMemory(size)}
}

// Over returns a Buf of the caller's own memory, with one reference and a note. After the last release, the note's Put is called.
func Over(mem []byte, note interface{ Put(any) }) Buf {
	a := &allocation{home: note, mem: mem, note: note}
	a.refs.Store(1)
	return Buf{B: mem, owner: a}
}

// Slice returns a view of part of b that shares its references.
func (b Buf) Slice(from, to int) Buf { return Buf{B: b.B[from:to], owner: b.owner} }

// SetNote attaches a value to a buffer from Get, and so to all its views. Only its sole holder may call it.
func (b Buf) SetNote(note any) { b.owner.note = note }

// Note returns what SetNote attached, or nil.
func (b Buf) Note() any {
	if b.owner == nil {
		return nil
	}
	return b.owner.note
}

// Retain adds a reference and returns b.
func (b Buf) Retain() Buf {
	if b.owner != nil {
		b.owner.refs.Add(1)
	}
	return b
}

// Release drops a reference.
func (b Buf) Release() {
	if b.owner == nil {
		return
	}
	switch refs := b.owner.refs.Add(-1); {
	case refs == 0:
		b.owner.note = nil
		b.owner.home.Put(b.owner)
	case refs < 0:
		panic("buf: released twice")
	}
}
