package disk

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// These are from linux/fiemap.h.
type (
	fiemap struct {
		start, length       uint64
		flags, mapped, room uint32
		_                   uint32
		extents             [512]fiemapExtent
	}
	fiemapExtent struct {
		logical, physical, length uint64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
)

const (
	getFiemap    = 0xc020660b
	extentShared = 0x2000
)

func (f *osFile) Shares(from int64) (shared bool, next int64, err error) {
	m := &fiemap{start: uint64(from), length: math.MaxInt64}
	m.room = uint32(len(m.extents))
	err = call(f.File, "list the extents of", func() error {
		return orNil(rawio.Block(unix.SYS_IOCTL, uintptr(f.fd), getFiemap, uintptr(unsafe.Pointer(m)), 0, 0))
	})
	if err != nil {
		return false, from, err
	}
	next = from
	for _, e := range m.extents[:m.mapped] {
		shared, next = shared || e.flags&extentShared != 0, int64(e.logical+e.length)
	}
	return shared, next, nil
}
