//go:build linux

// Package rawio makes the system calls of a busy node as cheaply as each allows. One that cannot
// block is made without telling Go's scheduler. Telling it would wake the runtime's monitor thread,
// which then polls every 20 µs: more CPU than the calls themselves.
package rawio

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads a non-blocking socket. Unlike read, it skips the checks that Linux makes for files.
func Receive(fd uintptr, p []byte) (int, syscall.Errno) {
	return call(unix.SYS_RECVFROM, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p), 0, 0)
}

// Peek is a Receive that leaves the bytes to be read.
func Peek(fd uintptr, p []byte) (int, syscall.Errno) {
	return call(unix.SYS_RECVFROM, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p), unix.MSG_PEEK, 0)
}

// Send writes a non-blocking socket, as cheaply.
func Send(fd uintptr, p []byte) (int, syscall.Errno) {
	return call(unix.SYS_SENDTO, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p), 0, 0)
}

// GivePages puts as much of p as fits in a pipe, with no copy. Whoever reads the pipe sees any later change to p.
func GivePages(pipe uintptr, p []byte) (int, syscall.Errno) {
	vector := Vector(p)
	return call(unix.SYS_VMSPLICE, pipe, unsafe.Pointer(&vector), 1, unix.SPLICE_F_NONBLOCK, 0)
}

// Splice moves up to so many bytes from a pipe to a non-blocking socket.
func Splice(socket, pipe uintptr, length int) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, pipe, 0, socket, 0, uintptr(length), unix.SPLICE_F_NONBLOCK)
		if errno != unix.EINTR {
			return int(n), errno
		}
	}
}

// Write writes a non-blocking descriptor.
func Write(fd uintptr, p []byte) (int, syscall.Errno) {
	return call(unix.SYS_WRITE, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p), 0, 0)
}

// Readv fills several buffers from a non-blocking socket.
func Readv(fd uintptr, vectors []unix.Iovec) (int, syscall.Errno) {
	return call(unix.SYS_READV, fd, unsafe.Pointer(unsafe.SliceData(vectors)), len(vectors), 0, 0)
}

// Writev writes several buffers to a non-blocking socket.
func Writev(fd uintptr, vectors []unix.Iovec) (int, syscall.Errno) {
	if len(vectors) == 1 {
		return Send(fd, unsafe.Slice(vectors[0].Base, vectors[0].Len))
	}
	return call(unix.SYS_WRITEV, fd, unsafe.Pointer(unsafe.SliceData(vectors)), len(vectors), 0, 0)
}

// ReadCached reads as much of a file's range as is in the page cache.
func ReadCached(fd uintptr, p []byte, off int64) (int, syscall.Errno) {
	vector := Vector(p)
	return call(unix.SYS_PREADV2, fd, unsafe.Pointer(&vector), 1, off, unix.RWF_NOWAIT)
}

// TCPInfo reads a socket's TCP_INFO.
func TCPInfo(fd uintptr, info *unix.TCPInfo) syscall.Errno {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	return errno
}

// ReportsWindow reports whether TCPInfo gives the peer's window. Linux copies only the fields that it has, and says how many bytes those are.
func ReportsWindow(fd uintptr) bool {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0 && uintptr(size) > unsafe.Offsetof(info.Snd_wnd)
}

// Unacknowledged returns how many bytes a TCP socket has taken that its peer has yet to acknowledge.
func Unacknowledged(fd uintptr) (int, syscall.Errno) { return queued(fd, unix.SIOCOUTQ) }

// Unread returns how many bytes a socket has for its reader.
func Unread(fd uintptr) (int, syscall.Errno) { return queued(fd, unix.SIOCINQ) }

func queued(fd, queue uintptr) (int, syscall.Errno) {
	var n int32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, queue, uintptr(unsafe.Pointer(&n)))
	return int(n), errno
}

// Ready reports, without waiting, whether a descriptor has one of poll's events, an error or a hang-up.
func Ready(fd uintptr, events int16) bool {
	polled, now := unix.PollFd{Fd: int32(fd), Events: events}, unix.Timespec{}
	for {
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
		if errno != unix.EINTR {
			return polled.Revents != 0
		}
	}
}

// Vector describes p for Readv or Writev.
func Vector(p []byte) unix.Iovec {
	v := unix.Iovec{Base: unsafe.SliceData(p)}
	v.SetLen(len(p))
	return v
}

func call(trap, fd uintptr, p unsafe.Pointer, n int, off int64, flags uintptr) (int, syscall.Errno) {
	for {
		done, _, errno := unix.RawSyscall6(trap, fd, uintptr(p), uintptr(n), uintptr(off), uintptr(off>>32), flags)
		if errno != unix.EINTR {
			return int(done), errno
		}
	}
}

// CacheStat counts a range's pages in the page cache. Unlike ReadCached it starts no read.
func CacheStat(fd uintptr, off int64, length int) (stat unix.Cachestat_t, errno syscall.Errno) {
	span := unix.CachestatRange{Off: uint64(off), Len: uint64(length)}
	_, _, errno = unix.RawSyscall6(unix.SYS_CACHESTAT, fd, uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&stat)), 0, 0, 0)
	return stat, errno
}
