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

// UseHugePages asks for huge pages under mem, which is aligned to them and holds only zeros. It is only advice.
func UseHugePages(mem []byte) {
	_ = unix.Madvise(mem, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(mem, unix.MADV_DONTNEED) // Go may have cleared it on small pages
}
