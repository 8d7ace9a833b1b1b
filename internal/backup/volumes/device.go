package volumes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"causeway/internal/backup"
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
	"causeway/internal/node/workstation"
)

const (
	// window bounds the bytes in flight. A request counts as at least leastCost, which bounds their number too.
	window    = 32 << 20
	leastCost = window / 256
)

// device is a backup.Device.
type device struct {
	name   string
	room   *semaphore.Weighted
	export *workstation.Connection
	// filling must be set before a write.
	filling *filling
}

// open fails unless an export is still the volume or the snapshot that the managers named.
func (c *Cluster) open(ctx context.Context, name string, v cluster.VolumeID, s cluster.SnapshotID) (*device, error) {
	o := c.options
	o.Volume = name
	export, err := workstation.Connect(ctx, o, c.id)
	if err != nil {
		return nil, fmt.Errorf("client %s cannot open %s: %w", c.client, name, err)
	}
	info := export.Info()
	switch {
	case info.Serial != gateway.Serial(c.id, v, s):
		err = fmt.Errorf("%s has just been deleted, and another has its name", name)
	case s == 0 && info.ReadOnly:
		err = fmt.Errorf("client %s may not write to %s, as `causeway volume show %[2]s` explains", c.client, name)
	default:
		return &device{name: name, room: semaphore.NewWeighted(window), export: export}, nil
	}
	export.Disconnect()
	return nil, err
}

func (d *device) Close() { d.export.Disconnect() }

func (d *device) Map(ctx context.Context, r backup.Range, since *backup.Snapshot) (data, changed backup.Ranges, _ error) {
	var base *frontend.Base
	if since != nil {
		base = &frontend.Base{Name: since.Name, ID: uint64(since.ID), Size: since.Size}
		if !slices.Contains(d.export.Bases(), *base) {
			return nil, nil, fmt.Errorf("snapshot %s has been deleted", since.Name)
		}
	}
	for offset, end := r.Offset, r.Offset+r.Length; offset < end; {
		status := &call{request: frontend.Request{Op: frontend.OpStatus, Offset: offset, Length: end - offset, Since: base}}
		if err := d.run(ctx, []*call{status}); err != nil {
			return nil, nil, err
		}
		extents := frontend.MergeExtents(status.extents, end-offset, len(status.extents))
		if len(extents) == 0 {
			return nil, nil, fmt.Errorf("%s gave no map at byte %d", d.name, offset)
		}
		for _, e := range extents {
			if !e.Hole {
				data = data.Append(backup.Range{Offset: offset, Length: e.Length})
			}
			if e.Dirty {
				changed = changed.Append(backup.Range{Offset: offset, Length: e.Length})
			}
			offset += e.Length
		}
	}
	return data, changed, nil
}

func (d *device) Read(ctx context.Context, pieces []backup.Piece) error {
	return d.run(ctx, transfers(frontend.OpRead, pieces))
}

func (d *device) Write(ctx context.Context, pieces []backup.Piece) error {
	return d.run(ctx, transfers(frontend.OpWrite, pieces))
}

func (d *device) Zero(ctx context.Context, ranges backup.Ranges) error {
	var calls []*call
	for _, r := range ranges {
		calls = append(calls, &call{request: frontend.Request{Op: frontend.OpZero, Offset: r.Offset, Length: r.Length}})
	}
	return d.run(ctx, calls)
}

// transfers makes a call for each chunk that a piece touches.
func transfers(op frontend.Op, pieces []backup.Piece) (calls []*call) {
	for _, p := range pieces {
		for len(p.Data) > 0 {
			n := min(int64(len(p.Data)), cluster.ChunkSize-p.Offset%cluster.ChunkSize)
			calls = append(calls, &call{request: frontend.Request{Op: op, Offset: p.Offset, Length: n}, memory: p.Data[:n]})
			p.Offset, p.Data = p.Offset+n, p.Data[n:]
		}
	}
	return calls
}

var failures = map[frontend.Result]error{
	frontend.Denied:  errors.New("access was denied"),
	frontend.NoSpace: fmt.Errorf("%w, since a server's disk is full: %s", errNoSpace, spaceAdvice),
	frontend.IOError: backup.ErrUnreadable,
}

var errUnavailable = errors.New("the cluster could not serve it in time, as `causeway status` explains")

// run makes some calls at once. The export never sees their memory, so it may return while some are in flight.
func (d *device) run(ctx context.Context, calls []*call) error {
	finished := make(chan *call, len(calls))
	for _, c := range calls {
		cost := max(int64(len(c.memory)), leastCost)
		if err := d.room.Acquire(ctx, cost); err != nil {
			return err
		}
		writes, offset := c.request.Op == frontend.OpWrite, c.request.Offset
		if writes {
			if err := d.filling.awaitSpace(ctx); err != nil {
				d.room.Release(cost)
				return err
			}
			c.request.Data = buf.Get(len(c.memory))
			copy(c.request.Data.B, c.memory)
		}
		c.request.Reply = c
		c.finish = func() {
			if writes {
				d.filling.wrote(offset, int64(len(c.memory)))
			}
			c.request.Data.Release()
			d.room.Release(cost)
			finished <- c
		}
		d.export.Submit(&c.request)
	}
	for range calls {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case c := <-finished:
			if c.result != frontend.OK {
				return d.failure(c)
			}
			rest := c.memory
			for _, part := range c.parts {
				rest = rest[copy(rest, part.B):]
				part.Release()
			}
		}
	}
	return nil
}

func (d *device) failure(c *call) error {
	return fmt.Errorf("%s failed at byte %d (%w)", d.name, c.request.Offset, cmp.Or(failures[c.result], errUnavailable))
}

// call is a request, and the frontend.Reply that keeps its answer.
type call struct {
	request frontend.Request
	memory  []byte
	finish  func()

	result  frontend.Result
	parts   []buf.Buf
	extents []frontend.Extent
}

func (c *call) Failed() bool { return false }

func (c *call) Done(result frontend.Result) {
	c.result = result
	c.finish()
}

func (c *call) DoneRead(parts ...buf.Buf) {
	for _, part := range parts {
		c.parts = append(c.parts, part.Retain())
	}
	c.finish()
}

func (c *call) DoneStatus(extents []frontend.Extent) {
	c.extents = slices.Clone(extents)
	c.finish()
}
