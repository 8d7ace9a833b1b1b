package disk

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// openLocked opens a file for asynchronous writes. One can outlive a killed process, and so the directory's
// lock. It keeps its file open, and thereby this lock, until it has ended.
func (d *osFS) openLocked(name string) (osDirect, error) {
	f, err := d.openDirect(name)
	if err != nil {
		return f, err
	}
	if err := call(f.File, "flock", func() error { return unix.Flock(int(f.Fd()), unix.LOCK_EX) }); err != nil {
		return f, errors.Join(err, f.Close())
	}
	return f, nil
}

// submissions lets one call at a time keep its processor. If the file system froze, each would hold it in turn.
type submissions struct {
	quickness
	calling sync.Mutex
}

// asyncWriter makes one durable write at a time, for which no thread waits.
type asyncWriter struct {
	async   *rawio.Async
	request [1]*rawio.Request
	writing []byte
}

func newAsyncWriter() (*asyncWriter, error) {
	async, err := rawio.NewAsync(1)
	if err != nil {
		return nil, err
	}
	return &asyncWriter{async: async, request: [1]*rawio.Request{{}}}, nil
}

// write is WriteSync, for a file from openLocked.
func (w *asyncWriter) write(f osDirect, p []byte, off int64, disk *submissions) error {
	switch n, errno := w.try(f, p, off, disk); errno {
	case 0:
		if n == len(p) {
			return nil
		}
	case unix.EAGAIN, unix.EOPNOTSUPP, unix.EINVAL, unix.EINTR: // it cannot be done without waiting, or met a signal
	default: // never repeated: Linux reports a failed sync only once
		return orFull(failure(f.File, "write", errno))
	}
	return f.WriteSync(p, off)
}

func (w *asyncWriter) try(f osDirect, p []byte, off int64, disk *submissions) (int, syscall.Errno) {
	if misalignment(p) != 0 || !disk.calling.TryLock() {
		return 0, unix.EAGAIN
	}
	*w.request[0], w.writing = w.async.Request(0, rawio.OpWrite, f.Fd(), p, off), p
	defer func() { w.writing = nil }()
	began := time.Now()
	_, errno := w.async.Submit(w.request[:], true)
	disk.noteCall(began)
	disk.calling.Unlock()
	if errno != 0 {
		return 0, errno
	}
	result := w.async.Await()[0].Result
	return int(max(result, 0)), syscall.Errno(max(-result, 0))
}
