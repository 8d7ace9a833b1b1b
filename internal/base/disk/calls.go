package disk

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// These are the system calls of the same names, made by rawio.Block.

func orNil(_ int, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

func openat(dirfd int, path string, flags int, mode uintptr) (int, error) {
	p, err := unix.BytePtrFromString(path)
	if err != nil {
		return 0, err
	}
	fd, errno := rawio.Block(unix.SYS_OPENAT, uintptr(dirfd), uintptr(unsafe.Pointer(p)), uintptr(flags), mode, 0)
	return fd, orNil(fd, errno)
}

func renameat2(dirfd int, from, to string, flags uint) error {
	p, err := unix.BytePtrFromString(from)
	if err != nil {
		return err
	}
	q, err := unix.BytePtrFromString(to)
	if err != nil {
		return err
	}
	dir := uintptr(dirfd)
	return orNil(rawio.Block(unix.SYS_RENAMEAT2,
		dir, uintptr(unsafe.Pointer(p)), dir, uintptr(unsafe.Pointer(q)), uintptr(flags)))
}

func unlinkat(dirfd int, path string) error {
	p, err := unix.BytePtrFromString(path)
	if err != nil {
		return err
	}
	return orNil(rawio.Block(unix.SYS_UNLINKAT, uintptr(dirfd), uintptr(unsafe.Pointer(p)), 0, 0, 0))
}

func fallocate(fd int, mode uintptr, off, length int64) error {
	return orNil(rawio.Block(unix.SYS_FALLOCATE, uintptr(fd), mode, uintptr(off), uintptr(length), 0))
}

func ftruncate(fd int, size int64) error {
	return orNil(rawio.Block(unix.SYS_FTRUNCATE, uintptr(fd), uintptr(size), 0, 0, 0))
}

func fadvise(fd int, off, length int64, advice uintptr) error {
	return orNil(rawio.Block(unix.SYS_FADVISE64, uintptr(fd), uintptr(off), uintptr(length), advice, 0))
}

func fsync(fd uintptr) error { return orNil(rawio.Block(unix.SYS_FSYNC, fd, 0, 0, 0, 0)) }
