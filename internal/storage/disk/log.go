package disk

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// osLog is a Direct for one goroutine.
type osLog struct {
	osDirect
	async   *rawio.Async
	disk    quickness
	request [1]*rawio.Request
	writing []byte
}

func (d *osFS) OpenLog(name string) (Direct, error) {
	f, err := d.openDirect(name)
	if err != nil {
		return nil, err
	}
	// An asynchronous write can outlive a killed process, and so the folder's
	// lock. It keeps its file open, and thereby this lock, until it has ended.
	if err := call(f.File, "flock", func() error { return unix.Flock(int(f.Fd()), unix.LOCK_EX) }); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	async, err := rawio.NewAsync(1)
	if err != nil {
		err = fmt.Errorf("set up asynchronous I/O for %s: %w: allow that call, or raise the sysctl fs.aio-max-nr", f.Name(), err)
		return nil, errors.Join(err, f.Close())
	}
	return &osLog{osDirect: f, async: async, request: [1]*rawio.Request{{}}}, nil
}

func (f *osLog) WriteSync(p []byte, off int64) error {
	began := time.Now()
	defer f.disk.noteRequest(began)
	return f.write(p, off, f.disk.shown(began))
}

func (f *osLog) writeAsync(p []byte, off int64) (int, syscall.Errno) {
	*f.request[0], f.writing = f.async.Request(0, rawio.OpWrite, f.Fd(), p, off), p
	defer func() { f.writing = nil }()
	began := time.Now()
	_, errno := f.async.Submit(f.request[:], true)
	f.disk.noteCall(began)
	if errno != 0 {
		return 0, errno
	}
	result := f.async.Await()[0].Result
	return int(max(result, 0)), syscall.Errno(max(-result, 0))
}

func (f *osLog) write(p []byte, off int64, async bool) error {
	if async && misalignment(p) == 0 {
		switch n, errno := f.writeAsync(p, off); errno {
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
