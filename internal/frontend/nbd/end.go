package nbd

import (
	"io"
	"time"

	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// lookForGoodbyeEvery is how often a connection that waits for room looks through the requests that have arrived, which copies them all.
const lookForGoodbyeEvery = time.Second

// lookAhead returns what a connection does now and then while it waits for room, and so reads nothing.
func (c *conn) lookAhead(payload int64) func() error {
	looked := time.Now()
	return func() error {
		if time.Since(looked) >= lookForGoodbyeEvery {
			looked = time.Now()
			c.lookForGoodbye(payload)
		}
		return c.checkEnd(payload)
	}
}

// checkEnd returns io.EOF if the client has left without a goodbye, even if requests that it sent before that are
// still unread. Those must not start: the client, or one that took its place, may have written the same blocks since.
//
// A client has left if its stream ends with no goodbye in it. One that says goodbye may close at once, and is still served. Its TCP
// then answers any reply with a reset, which on Linux leaves what has arrived to be read. payload is how much of the present request is unread.
func (c *conn) checkEnd(payload int64) error {
	switch {
	case c.goodbyeAhead || !stream.Ended(c.Socket):
		return nil
	case !hasGoodbye(c.In.ReadAhead(), payload):
		return io.EOF
	}
	c.goodbyeAhead = true
	c.part()
	return nil
}

// lookForGoodbye finds one that has arrived on a stream that has not ended. That only shortens the wait
// of the requests before it. Whether they may start is still for checkEnd to say.
func (c *conn) lookForGoodbye(payload int64) {
	if !c.parting && hasGoodbye(c.peek(), payload) {
		c.part()
	}
}

func (c *conn) part() {
	if !c.parting {
		c.parting = true
		c.export.Parting()
	}
}

// hasGoodbye looks through the requests in a stream, from an offset.
func hasGoodbye(unread []byte, at int64) bool {
	for at+proto.HeaderSize <= int64(len(unread)) {
		h, ok := proto.ParseHeader((*[proto.HeaderSize]byte)(unread[at:]))
		if !ok || h.Command == proto.CmdDisconnect {
			return ok
		}
		at += proto.HeaderSize + payloadOf(h)
	}
	return false
}

func payloadOf(h proto.Header) int64 {
	if h.Command == proto.CmdWrite {
		return int64(h.Length)
	}
	return 0
}
