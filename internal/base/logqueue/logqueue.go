// Package logqueue gives a process a log that never makes it wait. Lines are logged under locks that
// requests need, and whatever reads them can stall or go away. Losing lines is the lesser harm.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxLines and maxBytes bound what waits to be written.
	maxLines, maxBytes = 1 << 14, 8 << 20
	// lastWait is how long the last lines get at the end.
	lastWait = time.Second
)

type queue struct {
	lines   chan []byte // nil ends it
	bytes   atomic.Int64
	dropped atomic.Int64
}

// New returns a log that writes to out in the background, in the handler's format.
// Call flush once, at the end.
func New(out io.Writer, handler func(io.Writer) slog.Handler) (log *slog.Logger, flush func()) {
	q, done := &queue{lines: make(chan []byte, maxLines)}, make(chan struct{})
	go func() {
		defer close(done)
		q.drain(out, slog.New(handler(out)))
	}()
	return slog.New(handler(q)), func() {
		Finish(func() {
			q.lines <- nil
			<-done
		})
	}
}

// Finish calls write, which writes a process's last lines, and does not wait long for it.
func Finish(write func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		write()
	}()
	select {
	case <-done:
	case <-time.After(lastWait):
	}
}

// Write takes one line.
func (q *queue) Write(line []byte) (int, error) {
	if q.bytes.Add(int64(len(line))) <= maxBytes {
		select {
		case q.lines <- bytes.Clone(line):
			return len(line), nil
		default:
		}
	}
	q.bytes.Add(-int64(len(line)))
	q.dropped.Add(1)
	return len(line), nil
}

func (q *queue) drain(out io.Writer, direct *slog.Logger) {
	for line := <-q.lines; line != nil; line = <-q.lines {
		_, _ = out.Write(line) // there is nowhere else to say that it failed
		q.bytes.Add(-int64(len(line)))
		if n := q.dropped.Swap(0); n > 0 {
			direct.Warn("lines were dropped, since the log did not take them in time", "lines", n)
		}
	}
}
