package buf

import (
	"os"
	"unsafe"

	"causeway/internal/base/rawio"
)

// Pages returns all the memory that a buffer is a view of, if that is pooled and shares no page with any other.
func (b Buf) Pages() []byte {
	if b.owner == nil {
		return nil
	}
	mem := b.owner.mem
	if (uintptr(unsafe.Pointer(&mem[0]))|uintptr(len(mem)))%uintptr(os.Getpagesize()) != 0 {
		return nil
	}
	return mem
}

// Disown leaves a buffer's Pages to the kernel, which may still read them. It gets new ones after its last release.
func (b Buf) Disown() { b.owner.disowned.Store(true) }

func (a *allocation) renewIfDisowned() {
	if a.disowned.Load() {
		rawio.DropPages(a.mem)
		a.disowned.Store(false)
	}
}
