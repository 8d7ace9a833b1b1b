package link

import (
	"bytes"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/transport/seal"
)

// A busy connection may owe many MiB of video. Those replies wait in a queue of their own and go out about
// one at a time, so a small reply or a pong waits for one of them at most. Calls keep their order.

// largeReply has a body of more than procs.Small.
type largeReply struct {
	suite  seal.Suite
	code   uint8
	id     uint64
	header []byte
	body   buf.Buf
}

func (r largeReply) size() int { return prefixSize + len(r.header) + len(r.body.B) }

// queueReply needs c.mu, and a wake after it.
func (c *conn) queueReply(suite seal.Suite, code uint8, id uint64, header []byte, body buf.Buf) {
	if len(body.B) <= procs.Small {
		c.queue(frameReply.in(suite), code, id, header, body)
		return
	}
	r := largeReply{suite, code, id, bytes.Clone(header), body.Retain()}
	c.large.Push(r)
	c.load.unsent += r.size()
}

// fillLarge adds large replies to a batch until they make a burst, and reports whether it left any. It needs c.mu.
func (c *conn) fillLarge(b *batch) (more bool) {
	for limit := b.size + burst; b.size < limit && c.large.Len() > 0; {
		r := c.large.Pop()
		b.add(frameReply.in(r.suite), r.code, r.id, r.header, r.body)
		r.body.Release()
	}
	return c.large.Len() > 0
}

// dropLarge forgets the replies of a turn that is over, or they would follow the next one's announcement. It needs c.mu.
func (c *conn) dropLarge() {
	for c.large.Len() > 0 {
		r := c.large.Pop()
		c.load.unsent -= r.size()
		r.body.Release()
	}
	c.sent()
}
