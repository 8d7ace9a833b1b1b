//go:build linux

package procs

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// alarm is a timer that reaches its goroutine as a packet would, through the
// network poller. Go's own timers jump that queue, and round up to a millisecond.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// sleep never reads the timer: setting it clears it.
func (a *alarm) sleep(d time.Duration) error {
	set := false
	return a.raw.Read(func(fd uintptr) (done bool) {
		if set {
			return true
		}
		set = true
		return rawio.SetTimer(fd, d) != 0
	})
}

func (a *alarm) close() { _ = a.file.Close() }
