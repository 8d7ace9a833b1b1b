package coder

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Read is a client's, of up to a chunk.
type Read struct {
	Volume, Archive cluster.VolumeID
	// Offset is in the volume.
	Offset, Length int64
	Judged         wire.Judged
	Demand         wire.Demand
	// Deadline ends the wait for enough shards to be in reach.
	Deadline time.Time
	// GivenUp, unless nil, is set once nobody waits for the answer.
	GivenUp *atomic.Bool
	// PassedOn is set if the data is only handed to another link, so that it need not be opened here.
	PassedOn link.Onward
	Client   Client
}

// Client is who waits for a Read.
type Client interface {
	// Rejudge takes the header of a wire.Rejudge. OK means that the read may go on, under the new Judged.
	Rejudge(header []byte) (wire.Judged, wire.Code)
	// Stalled says that too few shards are in reach, so that the read is in no queue. Any code but OK ends it.
	Stalled() wire.Code
}

// Answer is the outcome of a Read. Its Data must be released.
type Answer struct {
	Code wire.Code
	Data buf.Buf
	// Timed is from the server that was asked at SentAt. It is zero if the data was decoded.
	Timed  wire.Timed
	SentAt time.Time
}

// Read blocks. Its code is Fenced if the servers refuse this gateway, and Corrupt if a block is bad in too many shards.
func (c *Coder) Read(ctx context.Context, q *Read) Answer {
	first := min(q.Length, cluster.ChunkSize-q.Offset%cluster.ChunkSize)
	if first == q.Length {
		return c.readInChunk(ctx, q, q.Offset, q.Length)
	}
	// The volume's units are not whole chunks.
	whole := Answer{Data: buf.Get(int(q.Length))}
	for _, run := range [...]wire.Run{{From: 0, To: first}, {From: first, To: q.Length}} {
		part := c.readInChunk(ctx, q, q.Offset+run.From, run.To-run.From)
		if part.Code != wire.OK {
			whole.Data.Release()
			return part
		}
		copy(whole.Data.B[run.From:], part.Data.B)
		part.Data.Release()
		whole.Timed, whole.SentAt = part.Timed, part.SentAt
	}
	return whole
}

func (c *Coder) readInChunk(ctx context.Context, q *Read, offset, length int64) Answer {
	c.counts.reads.Add(1)
	skip := offset % cluster.BlockSize
	blocks := (skip + length + cluster.BlockSize - 1) / cluster.BlockSize * cluster.BlockSize
	for {
		set, shard, inShard, code := c.locate(q.Volume, q.Archive, offset-skip)
		if code == wire.NoRoute { // a restore has found no trace of the set, and it may be encoded again
			if code = cmp.Or(q.outcomeOfWait(ctx, false), q.Client.Stalled()); code == wire.OK {
				wait.Sleep(ctx, slowestLook)
				continue
			}
		}
		if code != wire.OK {
			return Answer{Code: code}
		}
		f := c.newFetch(q, set, shard, inShard, blocks)
		if length == q.Length && blocks == length {
			f.onward = q.PassedOn
		}
		answer := f.run(ctx)
		f.end()
		if answer.Code == wire.OK {
			answer.Data = answer.Data.Slice(int(skip), int(skip+length))
		}
		if answer.Code != wire.Stale {
			return answer
		}
	}
}

// outcomeOfWait returns OK while the read may wait on. Servers that are slow, and yet answer, get longer than the deadline.
func (q *Read) outcomeOfWait(ctx context.Context, serversAtWork bool) wire.Code {
	overdue := time.Since(q.Deadline)
	switch {
	case q.GivenUp != nil && q.GivenUp.Load():
		return wire.Superseded
	case ctx.Err() != nil, overdue > 0 && !serversAtWork, overdue > timing.LongestWait:
		return wire.TimedOut
	}
	return wire.OK
}
