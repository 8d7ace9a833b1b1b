// Package stream moves many messages in one system call, and asks a socket what it knows of its peer.
package stream

import (
	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/base/spent"
)

const (
	// Step is about how many bytes move between two signs of progress.
	Step = 1 << 20

	stageSize = 64 << 10
	// Data up to copyLimit is copied. That makes one TLS record of many
	// messages, and keeps a small reply from pinning a large buffer.
	copyLimit = 16 << 10
)

// Batch gathers outgoing messages for one writev. The zero Batch is empty.
type Batch struct {
	parts  []buf.Buf // each holds a reference
	stage  buf.Buf   // the unused end of the buffer that small data is copied to; holds a reference
	open   bool      // the last part ends where stage begins
	traces []*spent.Trace
}

// Empty reports whether there is nothing to send.
func (b *Batch) Empty() bool { return len(b.parts) == 0 }

// Copy adds a copy of p.
func (b *Batch) Copy(p []byte) {
	for len(p) > 0 {
		if len(b.stage.B) == 0 {
			b.stage.Release()
			b.stage, b.open = buf.Get(stageSize), false
		}
		if !b.open {
			b.parts, b.open = append(b.parts, b.stage.Slice(0, 0).Retain()), true
		}
		n := copy(b.stage.B, p)
		last := &b.parts[len(b.parts)-1]
		last.B = last.B[:len(last.B)+n]
		b.stage.B, p = b.stage.B[n:], p[n:]
	}
}

// Add adds data, which it may retain until Reset.
func (b *Batch) Add(data buf.Buf) {
	if len(data.B) <= copyLimit {
		b.Copy(data.B)
		return
	}
	b.open = false
	for at := 0; at < len(data.B); at += procs.Slice {
		b.parts = append(b.parts, data.Slice(at, min(at+procs.Slice, len(data.B))).Retain())
	}
}

// EndOnceSent has Reset end a trace, which may be nil.
func (b *Batch) EndOnceSent(trace *spent.Trace) {
	if trace != nil {
		b.traces = append(b.traces, trace)
	}
}

// Send writes the batch in steps, and calls step, unless nil, before each.
// While small requests are about, the steps are short and give way to them.
func (b *Batch) Send(to *Writer, step func()) error {
	for rest := b.parts; len(rest) > 0; {
		n, size, most, large := 0, 0, Step, false
		if to.procs.Mixed() {
			most = procs.Slice
		}
		for ; n < min(len(rest), maxVectors) && size < most; n++ {
			size, large = size+len(rest[n].B), large || len(rest[n].B) > procs.Small
		}
		if large {
			to.procs.GiveWay(size)
		}
		if step != nil {
			step()
		}
		if err := to.write(rest[:n]); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// Reset empties the batch and releases its buffers.
func (b *Batch) Reset() {
	for _, part := range b.parts {
		part.Release()
	}
	b.stage.Release()
	for _, trace := range b.traces {
		trace.End()
	}
	b.traces = b.traces[:0]
	clear(b.parts)
	b.parts, b.stage, b.open = b.parts[:0], buf.Buf{}, false
}
