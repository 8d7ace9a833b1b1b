package deputylog

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
)

// batch is the work that gathers while the last is done.
type batch struct {
	writes  []*write
	waiters []waiter
	unused  []*segment
}

// write is some entries that follow each other in one file.
type write struct {
	segment *segment
	offset  int64
	data    []byte
	entries []written
}

type written struct {
	log  *Log
	mark wire.Receipt
}

// waiter waits for the first entries of a log.
type waiter struct {
	log     *Log
	entries int
	done    func(durable bool)
}

func (f *Files) signal() { wait.Signal(f.wake) }

func (f *Files) resize(more int64) {
	f.bytes += more
	f.cfg.Resized(f.bytes)
}

// nextWrite returns the write that takes the next entry.
func (f *Files) nextWrite() *write {
	if full := f.last; full == nil || full.size >= segmentSize {
		f.last = &segment{number: f.nextNumber}
		f.nextNumber++
		if full != nil {
			f.review(full)
		}
	}
	writes := &f.next.writes
	if n := len(*writes); n == 0 || (*writes)[n-1].segment != f.last {
		*writes = append(*writes, &write{segment: f.last, offset: f.last.size, data: f.spare})
		f.spare = nil
	}
	return (*writes)[len(*writes)-1]
}

// Run does the work on the disk, until ctx ends.
func (f *Files) Run(ctx context.Context) {
	w := writer{Files: f}
	defer w.close()
	defer f.openFiles.forget()
	var packing sync.WaitGroup
	defer packing.Wait()
	packing.Go(func() { f.runPacker(ctx) })
	for wait.Happens(ctx, f.wake) {
		f.mu.Lock()
		b := f.next
		f.next = batch{}
		f.mu.Unlock()
		for _, each := range b.writes {
			w.settle(each, w.store(each))
		}
		for _, each := range b.waiters {
			each.done(w.isDurable(each))
		}
		for _, s := range b.unused {
			w.remove(s)
		}
	}
}

// writer is the state of Run.
type writer struct {
	*Files
	// open is the segment whose file is open, or nil.
	open *segment
}

func (w *writer) close() {
	if w.open != nil {
		_ = w.open.file.Close() // what counts has been synced
		w.open.file, w.open = nil, nil
	}
}

var errFailedBefore = errors.New("an earlier write to the file failed")

// store makes a write durable. After a failure no later sync of that file would prove anything.
func (w *writer) store(each *write) (err error) {
	s, begins := each.segment, each.offset == 0
	if s.failed {
		return errFailedBefore
	}
	if begins {
		w.close()
		if s.file, err = w.cfg.FS.Create(segmentName(s.number)); err != nil {
			return err
		}
		w.open = s
	}
	if _, err = s.file.WriteAt(each.data, each.offset); err != nil {
		return err
	}
	if !begins {
		return s.file.Sync()
	}
	listed := make(chan error, 1) // a failover waits for both
	go func() { listed <- w.cfg.FS.SyncDir() }()
	return errors.Join(s.file.Sync(), <-listed)
}

// settle notes what became of a write. A log that loses one entry gains no more.
func (w *writer) settle(each *write, err error) {
	if err != nil && !each.segment.failed {
		each.segment.failed = true
		w.cfg.Log.Warn("cannot write a deputy's log, so its units will write alone", "error", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range each.entries {
		switch l := e.log; {
		case err != nil:
			l.close()
			l.failed = true
		case !l.failed && l.durable < len(l.places):
			l.durable, l.durableEnd = l.durable+1, e.mark
		}
	}
	if err != nil && w.last == each.segment {
		w.last = nil
	}
	if err == nil {
		each.segment.stored += int64(len(each.data))
		w.review(each.segment)
	}
	if w.last != nil && cap(each.data) <= segmentSize {
		w.spare = each.data[:0]
	}
}

func (w *writer) isDurable(each waiter) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return each.log.durable >= each.entries
}

// remove needs no sync: a file that returns after a crash is read, and removed again.
func (w *writer) remove(s *segment) {
	if s == w.open {
		w.close()
	}
	if err := w.cfg.FS.Remove(segmentName(s.number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.cfg.Log.Warn("cannot remove a deputy's log that is no longer needed", "error", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.shrink(s, 0)
	if w.last == nil {
		w.spare = nil
	}
}
