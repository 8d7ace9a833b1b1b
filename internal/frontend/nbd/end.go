package nbd

import (
	"context"
	"io"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// lookForDisconnectEvery is how often a connection that waits for room looks through the requests that have arrived, which copies them all.
const lookForDisconnectEvery = time.Second

// lookAhead returns what a connection does now and then while it waits for room, and so reads nothing.
func (c *conn) lookAhead(payload int64) func() error {
	looked, seen := time.Now(), 0
	return func() error {
		if time.Since(looked) >= lookForDisconnectEvery {
			looked = time.Now()
			if arrived := c.In.Arrived(nil); arrived != seen || !c.In.Plain() { // a full socket has nothing new
				seen = arrived
				c.lookForDisconnect(payload)
			}
		}
		return c.checkEnd(payload)
	}
}

// checkEnd returns io.EOF if the client has left without a clean disconnect, even if requests that it sent before that are
// still unread. Those must not start: the client, or one that took its place, may have written the same blocks since.
//
// A client has left if its stream ends with no clean disconnect in it. One that disconnects cleanly may close at once, and is still served. Its TCP
// then answers any reply with a reset, which on Linux leaves what has arrived to be read. payload is how much of the present request is unread.
func (c *conn) checkEnd(payload int64) error {
	if c.disconnectAhead || !stream.Ended(c.Socket) {
		return nil
	}
	c.disconnectAhead = c.findDisconnect(c.In.ReadAhead(), payload)
	if !c.disconnectAhead {
		return io.EOF
	}
	return nil
}

// lookForDisconnect finds one that has arrived on a stream that has not ended. That only shortens the wait
// of the requests before it. Whether they may start is still for checkEnd to say.
func (c *conn) lookForDisconnect(payload int64) {
	if !c.parting {
		ahead := c.peek()
		defer ahead.Release()
		c.findDisconnect(ahead.B, payload)
	}
}

// findDisconnect looks through the requests in a stream, from an offset. It tells the export of the first that it finds.
func (c *conn) findDisconnect(unread []byte, at int64) (found bool) {
	writes := 0
	for h := c.present; h.Command != proto.CmdDisconnect; at += proto.HeaderSize + payloadOf(h) {
		if isWrite(h) {
			writes++
		}
		if at+proto.HeaderSize > int64(len(unread)) {
			return false
		}
		var ok bool
		h, ok = proto.ParseHeader((*[proto.HeaderSize]byte)(unread[at:]))
		if !ok {
			return false
		}
	}
	if !c.parting {
		c.parting, c.writesAhead = true, writes
		c.export.Parting(writes > 0)
	}
	return true
}

// noteStarted tells the export if the present request was the last write before a clean disconnect.
func (c *conn) noteStarted() {
	if c.writesAhead == 0 || !isWrite(c.present) {
		return
	}
	c.writesAhead--
	if c.writesAhead == 0 {
		c.export.Parting(false)
	}
}

// awaitClosed holds a write back behind those of the connections that its client has closed. It comes before the
// write takes memory, which they may need. Nobody takes their replies, so they end by themselves.
func (c *conn) awaitClosed(ctx context.Context) error {
	if !isWrite(c.present) || c.clearAt == c.In.Fills() { // one look serves all the writes that were read together
		return nil
	}
	c.clearAt = c.In.Fills()
	for !c.export.MayWrite() {
		if err := c.checkEnd(payloadOf(c.present)); err != nil {
			return err
		}
		if !wait.Sleep(ctx, 5*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func isWrite(h proto.Header) bool {
	return h.Command == proto.CmdWrite || h.Command == proto.CmdTrim || h.Command == proto.CmdWriteZeroes
}

func payloadOf(h proto.Header) int64 {
	if h.Command == proto.CmdWrite {
		return int64(h.Length)
	}
	return 0
}
