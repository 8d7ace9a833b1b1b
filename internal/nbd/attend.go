package nbd

import (
	"time"

	"causeway/internal/nbd/proto"
	"causeway/internal/wait"
)

// A server cannot ask an NBD client anything, but it can ask the client's TCP.
// An open socket acknowledges new bytes. One that was closed or shut down, or
// whose host has restarted, answers them with a reset (RFC 9293, 3.6.1).
//
// The bytes sent are the first of the next reply, which are the same whichever
// reply that turns out to be. They go as two segments, because a receiver may
// sit on the acknowledgement of one for 40 ms or more.
const (
	probeBytes         = 2
	firstLook, slowest = 50 * time.Microsecond, 200 * time.Millisecond
)

// replyStart returns the bytes with which every reply can begin.
func (c *conn) replyStart() []byte {
	if c.structured {
		return order.AppendUint16(order.AppendUint32(nil, proto.MagicChunk), proto.ChunkDone)
	}
	return order.AppendUint16(order.AppendUint32(nil, proto.MagicSimple), 0) // no Errno reaches 65536
}

// Delivered says how far the client's end has acknowledged the replies.
func (r *Request) Delivered() proto.Delivery { return proto.Delivered(r.conn.socket) }

// Abandoned reports whether the client has closed the request's connection, or
// does so within wait.
func (r *Request) Abandoned(wait time.Duration) bool {
	time.Sleep(wait) // a wait inside poll would keep the node's processor
	return proto.Ended(r.conn.socket)
}

// Attended reports whether the client still had the connection open at some
// moment during this call. A connection may have only one such call at a time.
//
// It takes a round trip, however long that is: a refusal would queue behind the
// same bytes, and could not reach the client sooner. It gives up when the
// connection ends, or after having had no byte to send for patience.
func (r *Request) Attended(patience time.Duration) bool {
	d, began := r.Delivered(), time.Now()
	sent := d.Sent
	r.conn.wantProbe(d.Open && d.Acknowledged <= sent)
	defer r.conn.wantProbe(false)
	r.conn.askingSince.Store(r.conn.memory.now())
	defer r.conn.askingSince.Store(0)
	for asking := began; d.Open && d.Acknowledged <= sent && time.Since(asking) < patience; {
		time.Sleep(min(firstLook+time.Since(began)/4, slowest))
		if d = r.Delivered(); d.Acknowledged < d.Sent {
			asking = time.Now()
		}
	}
	return d.Open && d.Acknowledged > sent
}

func (c *conn) wantProbe(wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.probing = wanted; wanted {
		wait.Signal(c.replied)
	}
}

// takeProbe returns the bytes that must follow the replies so far, if any. The
// caller holds c.mu, and has just taken those replies.
func (c *conn) takeProbe() []byte {
	if !c.probing {
		return nil
	}
	rest := c.replyStart()[c.early:]
	if len(rest) < probeBytes {
		return nil // until the next reply
	}
	c.probing, c.early = false, c.early+probeBytes
	return rest[:probeBytes]
}

func (c *conn) sendProbe(probe []byte) {
	for i := range probe {
		if _, err := c.conn.Write(probe[i : i+1]); err != nil {
			c.hangUp()
		}
	}
}

// resume returns what is left to send of a reply whose start has gone early.
// The caller holds the connection's lock.
func (r *Request) resume(head []byte) []byte {
	c := r.conn
	if c.structured && order.Uint32(head) == proto.MagicSimple {
		head = r.appendOutcome(nil, Errno(order.Uint32(head[4:])))
	}
	head, c.early = head[c.early:], 0
	return head
}
