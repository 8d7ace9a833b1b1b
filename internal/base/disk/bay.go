package disk

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// Bay is OS for a process that has other disks, and outlasts this one. Close it once nothing uses it, so that the disk can be unmounted.
func Bay(dir string) (FS, io.Closer) {
	d := &osFS{dir: dir, inBay: true}
	return d, unbinder{d}
}

type unbinder struct{ *osFS }

// Close points the directory's descriptor at /dev/null. If it were freed, a stray call could find its number on another disk.
func (d unbinder) Close() error {
	dir := d.bound.Load()
	if dir == nil {
		return nil
	}
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	return errors.Join(unix.Dup3(int(null.Fd()), int(dir.Fd()), unix.O_CLOEXEC), null.Close())
}

// readCached returns how much of a range it could read from the page cache.
//
// Linux starts to read what is missing, and if a hung disk's queue is full, that waits despite RWF_NOWAIT. The call keeps
// its processor, so it would stop the process. One that has other disks therefore first asks what the cache holds.
func (f *osFile) readCached(p []byte, off int64) int {
	if f.inBay && !f.holdsAll(off, len(p)) {
		return 0
	}
	n, errno := rawio.ReadCached(uintptr(f.fd), p, off)
	if errno != 0 {
		return 0
	}
	return n
}

// holdsAll is false before Linux 6.5, which cannot say.
func (f *osFile) holdsAll(off int64, length int) bool {
	page := int64(os.Getpagesize())
	pages := (off+int64(length)+page-1)/page - off/page
	stat, errno := rawio.CacheStat(uintptr(f.fd), off, length)
	return errno == 0 && stat.Cache >= uint64(pages)
}
