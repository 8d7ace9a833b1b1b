package disk

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A directory's user holds its lock exclusively. Whoever only asks whether there is one shares the lock for a moment.
// So a start can tell them apart: it is refused at once beside a user, and outwaits a question.

// questionWait bounds that wait, since any program may share the lock for good.
const questionWait = 5 * time.Second

// IsLocked reports whether a process runs on a directory of the real file system.
func IsLocked(dir string) bool {
	f, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }()
	return hasUser(f)
}

func hasUser(dir *os.File) bool {
	err := unix.Flock(int(dir.Fd()), unix.LOCK_SH|unix.LOCK_NB)
	_ = unix.Flock(int(dir.Fd()), unix.LOCK_UN) // closing does that too
	return errors.Is(err, unix.EWOULDBLOCK)
}

func lockDirectory(dir *os.File) error {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if hasUser(dir) || time.Since(began) > questionWait {
			return ErrLocked
		}
	}
}
