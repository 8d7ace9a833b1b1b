//go:build linux

package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CPUTime returns the CPU time that this process has used.
func CPUTime() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0) // fails only for an unknown clock
	return time.Duration(t.Nano())
}

// SetTimer clears a timerfd, and has it expire once, after d.
func SetTimer(fd uintptr, d time.Duration) syscall.Errno {
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0)
	return errno
}

// AdviseHuge asks for huge pages under mem. It is only advice: it changes no
// content, so it may cover the heap's neighbouring objects, or fail.
func AdviseHuge(mem []byte) {
	const hugePage = 2 << 20
	start := uintptr(unsafe.Pointer(unsafe.SliceData(mem)))
	from, to := start&^(hugePage-1), (start+uintptr(len(mem))+hugePage-1)&^(hugePage-1)
	_, _, _ = unix.RawSyscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
}
