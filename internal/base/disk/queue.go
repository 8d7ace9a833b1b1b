package disk

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/base/procs"
	"causeway/internal/base/rawio"
	"causeway/internal/base/wait"
)

// QueueDepth is how many requests a Queue keeps inside the disk. More wait, in order.
const QueueDepth = 64

// osQueue has one goroutine that submits a batch each round, and one that collects. They start
// at the first read, since fs.aio-max-nr is shared by all the servers of a machine or a lab.
type osQueue struct {
	dir        *osFS
	procs      *procs.Governor
	log        *slog.Logger
	begin      sync.Once
	kick, quit chan struct{}
	workers    sync.WaitGroup
	async      *rawio.Async // nil if it could not be set up
	files      []*os.File

	// These belong to the goroutine that submits.
	disk     quickness
	requests [QueueDepth]rawio.Request
	list     [QueueDepth]*rawio.Request

	mu      sync.Mutex
	waiting fifo.Queue[queuedRead]
	inside  [QueueDepth]queuedRead // by tag
	free    []uint64               // tags
}

type queuedRead struct {
	fd   uintptr
	p    []byte
	off  int64
	done func(n int)
}

func (d *osFS) NewQueue(governor *procs.Governor, log *slog.Logger) Queue {
	return &osQueue{dir: d, procs: governor, log: log, kick: make(chan struct{}, 1), quit: make(chan struct{})}
}

func (q *osQueue) Open(name string) (Uncached, error) {
	f, err := q.dir.openUncached(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	q.files = append(q.files, f)
	return &osUncached{q, f, f.Fd()}, nil
}

type osUncached struct {
	q    *osQueue
	file *os.File
	fd   uintptr
}

func (f *osUncached) ReadAt(p []byte, off int64) (int, error) {
	if !Aligned(p) {
		room, aligned := alignedRoom(len(p))
		defer room.Release()
		n, err := f.ReadAt(aligned, off)
		return copy(p, aligned[:n]), err
	}
	// One call is enough: a direct read is short only at the file's end, or before an error, and cannot go on from mid-sector.
	n, errno := rawio.ReadDisk(f.fd, p, off)
	if errno != 0 {
		return 0, failure(f.file, "read", errno)
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// largeRead is the size from which a read passes the cache by, where Linux cannot say what that holds.
const largeRead = 128 << 10

func (f *osUncached) Cached(off int64, length int) bool {
	stat, errno := rawio.CacheStat(f.fd, off, length)
	if errno != 0 { // before Linux 6.5
		return length < largeRead
	}
	return stat.Cache*uint64(os.Getpagesize()) >= uint64(length) || stat.Dirty+stat.Writeback > 0
}

func (f *osUncached) StartRead(p []byte, off int64, done func(n int)) {
	q := f.q
	q.begin.Do(func() { q.workers.Go(q.submit) })
	q.mu.Lock()
	q.waiting.Push(queuedRead{f.fd, p, off, done})
	q.mu.Unlock()
	wait.Signal(q.kick)
}

func (q *osQueue) setUp() {
	q.mu.Lock()
	for tag := range uint64(QueueDepth) {
		q.free = append(q.free, tag)
	}
	q.mu.Unlock()
	var err error
	if q.async, err = rawio.NewAsync(QueueDepth); err != nil {
		q.log.Warn("reads from the disk are slower than they could be: raise the sysctl fs.aio-max-nr, and restart this server", "error", err)
		return
	}
	q.workers.Go(q.collect)
}

func (q *osQueue) submit() {
	q.setUp()
	var tags []uint64
	for {
		select {
		case <-q.kick:
		case <-q.quit:
			return
		}
		q.procs.Yield()
		tags = q.admit(tags[:0])
		for rest := tags; len(rest) > 0; {
			started := q.start(rest)
			if started == 0 {
				q.finish(rest[0], 0)
			}
			rest = rest[max(started, 1):]
		}
	}
}

// start returns how many of some reads Linux has taken.
func (q *osQueue) start(tags []uint64) int {
	if q.async == nil {
		return 0
	}
	q.mu.Lock()
	for i, tag := range tags {
		r := &q.inside[tag]
		q.requests[i] = q.async.Request(tag, rawio.OpRead, r.fd, r.p, r.off)
		q.list[i] = &q.requests[i]
	}
	q.mu.Unlock()
	began := time.Now()
	defer q.disk.noteCall(began)
	n, errno := q.async.Submit(q.list[:len(tags)], q.disk.shown(began))
	if errno != 0 {
		return 0
	}
	return n
}

// admit gives tags to as many waiting reads as it can.
func (q *osQueue) admit(tags []uint64) []uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.waiting.Len() > 0 && len(q.free) > 0 {
		tag := q.free[len(q.free)-1]
		q.inside[tag], q.free, tags = q.waiting.Pop(), q.free[:len(q.free)-1], append(tags, tag)
	}
	return tags
}

func (q *osQueue) collect() {
	for events := q.async.Await(); events != nil; events = q.async.Await() {
		for _, e := range events {
			q.finish(e.Tag, int(max(e.Result, 0)))
		}
	}
}

func (q *osQueue) finish(tag uint64, n int) {
	q.mu.Lock()
	done := q.inside[tag].done
	q.inside[tag], q.free = queuedRead{}, append(q.free, tag)
	more := q.waiting.Len() > 0
	q.mu.Unlock()
	if more {
		wait.Signal(q.kick)
	}
	done(n)
}

func (q *osQueue) Close() (err error) {
	close(q.quit)
	if q.async != nil {
		err = q.async.Close()
	}
	q.workers.Wait()
	for _, f := range q.files {
		err = errors.Join(err, f.Close())
	}
	return err
}
