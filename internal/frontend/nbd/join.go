package nbd

import (
	"fmt"
	"io"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd/proto"
)

// Adjacent writes to one chunk that have arrived together are joined, and share their messages, their commit and their outcome.
// Only a write whose last byte has arrived is added, so none ever waits for the client or its network.
// See journal/design/overwrites-once.md.
const (
	// Shorter writes share their packets and their commits anyway.
	leastJoined = 32 << 10
	// A write's buffer has room for all that has arrived, or for joinRoom times its own length: more may come while it is read.
	joinRoom = 4
)

// joinable reports whether a valid request is a write that may be joined. One of part of a block may have to wait for a read.
func joinable(h proto.Header) bool {
	return h.Command == proto.CmdWrite && h.Length >= leastJoined && (h.Offset|uint64(h.Length))%frontend.BlockSize == 0
}

// roomToJoin returns how long a write may grow, or zero if no other is likely to continue it.
func (c *conn) roomToJoin(h proto.Header) int64 {
	length, inChunk := int64(h.Length), cluster.ChunkSize-int64(h.Offset%cluster.ChunkSize)
	if !joinable(h) || int64(h.Offset) != c.writtenTo || length+leastJoined > inChunk || !c.In.Plain() {
		return 0
	}
	arrived := int64(c.In.Arrived(nil))
	if arrived <= length && !c.Busy() { // the client sends one at a time
		return 0
	}
	return min(inChunk, max(arrived, joinRoom*length))
}

// startJoined serves a write that has been charged for so much room, and those that continue it.
func (c *conn) startJoined(r *request, room int64) error {
	r.Op, r.Offset, r.Data = frontend.OpWrite, int64(r.header.Offset), buf.Get(int(room))
	for last := r; last != nil; last = last.joined {
		err := c.ReadPayload(r.Data.B[r.Length:][:last.header.Length])
		if err == nil {
			r.Length += int64(last.header.Length)
			last.joined, err = c.continuation(r)
		}
		if err != nil {
			r.answer(EIO)
			return fmt.Errorf("a write was cut short: %v", err)
		}
	}
	r.Data = r.Data.Slice(0, int(r.Length))
	return c.submit(r)
}

// continuation takes the next request's header, if that can join r with no wait. Otherwise it returns nil.
func (c *conn) continuation(r *request) (next *request, err error) {
	room := int64(len(r.Data.B)) - r.Length
	if room < leastJoined {
		return next, nil
	}
	raw := &c.upcoming
	arrived := int64(c.In.Arrived(raw[:])) - proto.HeaderSize
	h, ok := proto.ParseHeader(raw)
	continues := ok && joinable(h) && int64(h.Offset) == r.Offset+r.Length && c.check(h) == OK
	if !continues || int64(h.Length) > min(arrived, room) || !c.export.MayWrite() {
		return next, nil
	}
	taken, ok := c.Try(core.Need{Op: frontend.OpWrite, Length: int64(h.Length)})
	if ok {
		r.Joined++
		c.noteStarted() // the present write stays counted until all are submitted
		next = c.newRequest(h, taken)
		_, err = io.ReadFull(c.In, raw[:])
	}
	return next, err
}
