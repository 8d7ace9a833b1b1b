package disk

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// Submitting a write can itself wait for the disk, despite RWF_NOWAIT: ext4
// first logs the file's new time. That wait would hold the node's processor. So
// writes are asynchronous only while the disk keeps showing that it is quick.
const (
	// quick bounds a write's duration, and the pause since the last one.
	quick = 50 * time.Millisecond
	// distrust is how long a slower write counts against the disk.
	distrust = 5 * time.Second
)

// osLog is a Direct for one goroutine.
type osLog struct {
	osDirect
	async *rawio.Async
	// ended is when the last write did, and slow when the last one did that was not quick.
	ended, slow time.Time
}

func (d osFS) OpenLog(name string) (Direct, error) {
	f, err := d.openDirect(name)
	if err != nil {
		return nil, err
	}
	// An asynchronous write can outlive a killed process, and so the folder's
	// lock. It keeps its file open, and thereby this lock, until it has ended.
	if err := call(f.File, "flock", func() error { return unix.Flock(int(f.Fd()), unix.LOCK_EX) }); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	async, err := rawio.NewAsync()
	if err != nil {
		err = fmt.Errorf("set up asynchronous I/O for %s: %w: allow that call, or raise the sysctl fs.aio-max-nr", f.Name(), err)
		return nil, errors.Join(err, f.Close())
	}
	return &osLog{osDirect: f, async: async}, nil
}

func (f *osLog) WriteSync(p []byte, off int64) error {
	began := time.Now()
	err := f.write(p, off, began.Sub(f.ended) < quick && began.Sub(f.slow) > distrust)
	if f.ended = time.Now(); f.ended.Sub(began) > quick {
		f.slow = f.ended
	}
	return err
}

func (f *osLog) write(p []byte, off int64, async bool) error {
	if async && misalignment(p) == 0 {
		switch n, errno := f.async.Write(f.Fd(), p, off); errno {
		case 0:
			if n == len(p) {
				return nil
			}
		case unix.EAGAIN, unix.EOPNOTSUPP, unix.EINVAL, unix.EINTR: // it cannot be done without waiting, or met a signal
		default: // never repeated: Linux reports a failed sync only once
			return orFull(failure(f.File, "write", errno))
		}
	}
	return f.osDirect.WriteSync(p, off)
}

func (f *osLog) Close() error { return errors.Join(f.async.Close(), f.osDirect.Close()) }
