//go:build linux

package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are the only calls into the runtime's insides. It keeps them for outside
// programs (go.dev/issue/67401), and a test fails on a Go that they were not checked against.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname nanotime runtime.nanotime
func nanotime() int64

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Block makes a call that may wait for a disk, and gives its processor away first.
// An ordinary call keeps it until the runtime's monitor notices, up to 20 ms
// later, and a node that is running on one processor would stand still.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func Block(trap, a, b, c, d, e uintptr) (int, syscall.Errno) {
	for {
		entersyscallblock()
		n, _, errno := syscall.RawSyscall6(trap, a, b, c, d, e, 0)
		exitsyscall()
		if errno != unix.EINTR {
			return int(n), errno
		}
	}
}

// Timed is Block, or an ordinary call if it keeps its processor. It also says how long the kernel took.
// That leaves out the wait to get a processor back, which in a busy process is far longer, and says nothing about the disk.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func Timed(keepsProcessor bool, trap, a, b, c, d uintptr) (_ int, _ syscall.Errno, took time.Duration) {
	for {
		if keepsProcessor {
			entersyscall()
		} else {
			entersyscallblock()
		}
		began := nanotime()
		n, _, errno := syscall.RawSyscall6(trap, a, b, c, d, 0, 0)
		took += time.Duration(nanotime() - began)
		exitsyscall()
		if errno != unix.EINTR {
			return int(n), errno, took
		}
	}
}

// TimedWrite is pwrite as a Timed call.
func TimedWrite(keepsProcessor bool, fd uintptr, p []byte, off int64) (int, syscall.Errno, time.Duration) {
	return Timed(keepsProcessor, unix.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(off))
}

// ReadDisk is pread, for a range that is not in the page cache.
func ReadDisk(fd uintptr, p []byte, off int64) (int, syscall.Errno) {
	return Block(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(off), 0)
}

// WriteDisk is pwrite, where that may wait for the disk.
func WriteDisk(fd uintptr, p []byte, off int64) (int, syscall.Errno) {
	return Block(unix.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(off), 0)
}

// Sync is fdatasync.
func Sync(fd uintptr) syscall.Errno {
	_, errno := Block(unix.SYS_FDATASYNC, fd, 0, 0, 0, 0)
	return errno
}

// WriteBack is sync_file_range from an offset to each of some ends in turn, all for one loan
// of its processor. It waits for each range to be written before it starts the next.
//
//go:nosplit
//go:norace
func WriteBack(fd uintptr, from int64, ends []int64) (errno syscall.Errno) {
	entersyscallblock()
	for i := 0; i < len(ends) && (errno == 0 || errno == unix.EINTR); {
		_, _, errno = syscall.RawSyscall6(unix.SYS_SYNC_FILE_RANGE, fd, uintptr(from), uintptr(ends[i]-from), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT, 0, 0)
		if errno == 0 {
			from, i = ends[i], i+1
		}
	}
	exitsyscall()
	return errno
}

// Piece is one write to a file.
type Piece struct {
	FD   uintptr
	Data []byte // not empty
	Off  int64
}

// WriteEach is pwrite for each piece in turn, all for one loan of its processor.
// It stops at the first that is not written whole, and returns how many were.
//
//go:nosplit
//go:norace
func WriteEach(pieces []Piece) (done int) {
	entersyscallblock()
	for ; done < len(pieces); done++ {
		p := &pieces[done]
		n, _, _ := syscall.RawSyscall6(unix.SYS_PWRITE64, p.FD, uintptr(unsafe.Pointer(unsafe.SliceData(p.Data))), uintptr(len(p.Data)), uintptr(p.Off), 0, 0)
		if int(n) != len(p.Data) {
			break
		}
	}
	exitsyscall()
	return done
}
