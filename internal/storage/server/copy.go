package server

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/resync"
	"causeway/internal/storage/store"
)

// copySource is a resync.Source for one session.
type copySource struct {
	f   *follower
	job *copyJob
	ctx context.Context
	// retries is for the whole job, so that a dead disk delays it once and not for each chunk.
	retries retries
}

// during runs step under the unit's lock, unless the session has ended.
func (f *follower) during(session context.Context, step func() wire.Code) error {
	f.u.mu.Lock()
	defer f.u.unlock()
	if err := session.Err(); err != nil {
		return err
	}
	if code := step(); code != wire.OK {
		return code
	}
	return nil
}

func (c *copySource) do(step func()) error {
	return c.f.during(c.ctx, func() wire.Code { step(); return wire.OK })
}

func (c *copySource) Begin(opened wire.Opened) error {
	f, stored := c.f, make(chan struct{})
	if err := f.during(c.ctx, func() wire.Code {
		f.state, f.joined, f.lacks = streaming, opened.Joined, opened.Lacks
		return f.u.submit(store.Op{Kind: store.Barrier}, func() { close(stored) })
	}); err != nil {
		return err
	}
	select {
	case <-stored:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func (c *copySource) Differ(held map[uint32]store.Version) error {
	return c.do(func() {
		for chunk, version := range held {
			c.job.need.Add(chunk)
			if change := c.f.u.changed[chunk]; change != nil && change.base == version && version != 0 {
				c.job.atBase[chunk] = change
			}
		}
	})
}

func (c *copySource) Next(from uint32) (chunk uint32, found bool, err error) {
	err = c.do(func() {
		c.job.compared = true
		if found = !c.job.need.IsEmpty(); found {
			needed := c.job.need.Iterator()
			needed.AdvanceIfNeeded(from)
			if chunk = c.job.need.Minimum(); needed.HasNext() {
				chunk = needed.Next()
			}
		}
	})
	return chunk, found, err
}

func (c *copySource) Seal() (sealed bool, err error) {
	err = c.do(func() {
		if sealed = c.job.need.IsEmpty(); sealed {
			c.f.seal()
		}
	})
	return sealed, err
}

func (c *copySource) Alone() (alone bool) {
	_ = c.do(func() { alone = c.f.u.rec.Degraded })
	return alone
}

func (c *copySource) Hold(chunk uint32, f func() error) error {
	from := int64(chunk) * cluster.ChunkSize
	return c.f.u.reading(c.ctx, from, from+cluster.ChunkSize, f)
}

func (c *copySource) Changed(chunk uint32) (blocks store.Mask, known bool) {
	_ = c.do(func() {
		if change := c.f.u.changed[chunk]; change != nil && c.job.atBase[chunk] == change {
			blocks, known = change.blocks, true
		}
	})
	return blocks, known
}

func (c *copySource) Read(chunk uint32) (buf.Buf, store.CorruptError, error) {
	return c.f.u.readMended(int64(chunk)*cluster.ChunkSize, cluster.ChunkSize)
}

func (c *copySource) Retry() (time.Duration, bool) { return c.retries.next(c.f.u.s.settings()) }

func (c *copySource) Send(chunk resync.Chunk) (<-chan struct{}, error) {
	f, landed := c.f, make(chan struct{})
	return landed, c.do(func() {
		c.job.need.Remove(chunk.Index)
		delete(c.job.atBase, chunk.Index)
		c.job.sent += int64(chunk.Bytes)
		f.u.s.counts.copiedBytes.Add(uint64(chunk.Bytes))
		msg := wire.Apply{Op: wire.ApplyChunk, Offset: int64(chunk.Index) * cluster.ChunkSize, Version: uint64(chunk.Version), Detail: wire.Marshal(&chunk.Detail)}
		if chunk.Recoverable {
			msg.Head, f.lacks = f.u.head, true
		}
		f.send(msg, chunk.Body, func() { close(landed) })
	})
}
