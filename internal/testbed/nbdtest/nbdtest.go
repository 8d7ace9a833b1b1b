// Package nbdtest has an in-memory NBD backend and listener for tests.
package nbdtest

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/frontend"
)

const blockSize = 4096

// Backend serves disks by name.
type Backend map[string]*Disk

// List implements frontend.Backend.
func (b Backend) List(frontend.ClientInfo) []string { return slices.Sorted(maps.Keys(b)) }

// Open implements frontend.Backend.
func (b Backend) Open(_ context.Context, name string, _ frontend.ClientInfo) (frontend.Export, error) {
	name, _, _ = strings.Cut(name, "/") // a tag changes nothing
	if b[name] == nil {
		return nil, fmt.Errorf("%w: %q", frontend.ErrUnknownExport, name)
	}
	return b[name], nil
}

// Disk is a sparse device in memory.
type Disk struct {
	Size     int64
	Stretch  int64
	ReadOnly bool
	// Grown is what it has gained since it had its Size.
	Grown atomic.Int64
	// Intercept, if set, gets every request in place of Serve, to delay it or do it wrong.
	Intercept func(*frontend.Request)
	// Unreachable, if set, is how long Reach takes to fail.
	Unreachable time.Duration
	// OnParting, if set, is called when a clean disconnect is found ahead.
	OnParting func()
	parting   sync.Once

	mu     sync.Mutex
	blocks map[int64]*[blockSize]byte
}

// Info implements frontend.Export.
func (d *Disk) Info() frontend.Info {
	return frontend.Info{Device: d, Size: d.Size, ReadOnly: d.ReadOnly, MultiConn: true, Stretch: d.Stretch}
}

// CurrentSize implements frontend.Export.
func (d *Disk) CurrentSize() int64 { return d.Size + d.Grown.Load() }

// Reach implements frontend.Export.
func (d *Disk) Reach(_, _ int64) <-chan bool {
	reached := make(chan bool, 1)
	time.AfterFunc(d.Unreachable, func() { reached <- d.Unreachable == 0 })
	return reached
}

// Limited implements frontend.Limits.
func (d *Disk) Limited() bool { return false }

// AskPermit implements frontend.Limits.
func (d *Disk) AskPermit(frontend.Op, int64) frontend.Permit { panic("nbdtest: a disk has no limits") }

// Parting implements frontend.Export.
func (d *Disk) Parting(bool) {
	if d.OnParting != nil {
		d.parting.Do(d.OnParting)
	}
}

// Close implements frontend.Export. The disk outlives its connections.
func (d *Disk) Close(bool) {}

// Withdraw implements frontend.Export.
func (d *Disk) Withdraw() {}

// Submit implements frontend.Export.
func (d *Disk) Submit(r *frontend.Request) {
	if d.Intercept != nil {
		d.Intercept(r)
	} else {
		d.Serve(r)
	}
}

// Serve carries a request out and finishes it.
func (d *Disk) Serve(r *frontend.Request) {
	switch r.Op {
	case frontend.OpRead:
		data := buf.Get(int(r.Length))
		defer data.Release()
		d.Read(data.B, r.Offset)
		r.DoneRead(data)
	case frontend.OpWrite:
		d.Write(r.Data.B, r.Offset)
		r.Done(frontend.OK)
	case frontend.OpZero:
		d.visit(r.Offset, r.Length, func(index int64, from, to int) {
			if to-from == blockSize {
				delete(d.blocks, index)
			} else if block := d.blocks[index]; block != nil {
				clear(block[from:to])
			}
		})
		r.Done(frontend.OK)
	case frontend.OpStatus:
		var extents []frontend.Extent
		d.visit(r.Offset, r.Length, func(index int64, from, to int) {
			extents = append(extents, frontend.Extent{Length: int64(to - from), Hole: d.blocks[index] == nil})
		})
		r.DoneStatus(extents)
	}
}

// Read fills p from an offset.
func (d *Disk) Read(p []byte, offset int64) {
	d.visit(offset, int64(len(p)), func(index int64, from, to int) {
		if block := d.blocks[index]; block != nil {
			copy(p, block[from:to])
		} else {
			clear(p[:to-from])
		}
		p = p[to-from:]
	})
}

// Write stores p at an offset.
func (d *Disk) Write(p []byte, offset int64) {
	d.visit(offset, int64(len(p)), func(index int64, from, to int) {
		if d.blocks[index] == nil {
			d.blocks[index] = new([blockSize]byte)
		}
		p = p[copy(d.blocks[index][from:to], p):]
	})
}

// visit calls f, under the lock, for the part of each block that a range covers.
func (d *Disk) visit(offset, length int64, f func(index int64, from, to int)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.blocks == nil {
		d.blocks = make(map[int64]*[blockSize]byte)
	}
	for length > 0 {
		from := offset % blockSize
		n := min(length, blockSize-from)
		f(offset/blockSize, int(from), int(from+n))
		offset, length = offset+n, length-n
	}
}

// Pipes is a net.Listener whose connections are unbuffered pipes.
type Pipes struct {
	conns  chan net.Conn
	closed context.Context
	close  func()
}

// NewPipes returns a listener.
func NewPipes() *Pipes {
	p := &Pipes{conns: make(chan net.Conn)}
	p.closed, p.close = context.WithCancel(context.Background())
	return p
}

// Dial connects to the listener.
func (p *Pipes) Dial(ctx context.Context) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case p.conns <- server:
		return client, nil
	case <-p.closed.Done():
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Accept implements net.Listener.
func (p *Pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (p *Pipes) Close() error {
	p.close()
	return nil
}

// Addr implements net.Listener.
func (p *Pipes) Addr() net.Addr { return &net.UnixAddr{Name: "pipes", Net: "unix"} }

// MayWrite implements frontend.Export.
func (*Disk) MayWrite() bool { return true }
