package disk

import (
	"errors"
	"syscall"
)

// syncError marks the failure of a sync, whatever its cause.
type syncError struct{ error }

func (e syncError) Unwrap() error { return e.error }

func syncFailure(err error) error {
	if err == nil {
		return nil
	}
	return syncError{err}
}

// Unreadable reports whether err is an I/O error of a read, or of a write through the cache. Such a
// write fails when the rest of its page cannot be read, and has then changed nothing there.
func Unreadable(err error) bool {
	_, failedSync := errors.AsType[syncError](err)
	return !failedSync && errors.Is(err, syscall.EIO)
}

// Passing reports whether err means only that the machine is short of space,
// file descriptors or memory. The disk is sound, and the call may be repeated.
//
// A failed sync never passes. Linux reports it once, and may drop the data, so
// a second sync would succeed without having written anything. A WriteSync may
// be repeated, since that writes all of its data again.
func Passing(err error) bool {
	if _, failed := errors.AsType[syncError](err); failed {
		return false
	}
	for _, shortage := range []error{ErrFull, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN} {
		if errors.Is(err, shortage) {
			return true
		}
	}
	return false
}
