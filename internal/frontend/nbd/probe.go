package nbd

import (
	"context"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// NBD has no ping, so a server cannot ask whether its client is still
// there. It can ask the client's TCP, in two ways.
//
// An open socket acknowledges new bytes. One that was closed or shut down, or whose
// host has restarted, answers them with a reset (RFC 9293, 3.6.1). That is proof. The
// bytes sent are the first of the next reply, which are the same whichever reply that
// turns out to be. There are only six, so an idle client cannot be asked often.
//
// A keepalive costs no byte, but a closed socket acknowledges it too, while the network
// holds its last writes and its close. That is good enough for another client's question,
// since a wrong "alive" only keeps that client from writing. It is not for a write that is
// about to take the volume. So the sixth byte is kept for such a write, whose reply gives all
// six back. A request pays once: if it must ask again before that, a keepalive will do.
const (
	// catchUpWait bounds the wait for a busy client to be read to its end, or to read.
	catchUpWait = 250 * time.Millisecond
	// A write's proof waits for the client to read, and a client may not read until it has sent more than there is room for.
	// deadlockAfter is how long both may last. It is the usual deadline.
	deadlockAfter = 15 * time.Second

	replyStartSize     = 6
	bytesForOthers     = replyStartSize - 1
	firstLook, slowest = 200 * time.Microsecond, 50 * time.Millisecond
)

// session implements frontend.Session.
type session struct {
	*core.Client
	conn atomic.Pointer[conn] // nil during the handshake
}

// Closed reports whether the client has closed the connection, even if requests that it
// sent before that are still unread. Only a Unix socket tells that from a close of one direction.
func (s *session) Closed() bool {
	if s.Info.Local {
		return stream.Broken(s.Socket)
	}
	// A script may send its whole session, and close its side, before the handshake is answered.
	return stream.Ended(s.Socket) && (s.conn.Load() != nil || !stream.Unread(s.Socket))
}

// Probe implements frontend.Session.
func (s *session) Probe(ctx context.Context, prove bool) frontend.Life {
	c := s.conn.Load()
	if c == nil && stream.Ended(s.Socket) {
		return frontend.Ended
	} else if c == nil {
		return frontend.Alive
	}
	asking, cancel := context.WithTimeout(ctx, frontend.SilentAfter)
	defer cancel()
	bytes := 0
	if prove {
		bytes = bytesForOthers
	}
	life := c.ask(asking, bytes)
	if life == frontend.Alive && !c.catchUp(ctx) {
		return frontend.Ended
	} else if life == frontend.Silent && ctx.Err() != nil {
		return frontend.Unsure
	}
	return life
}

// Prove implements frontend.Session.
func (s *session) Prove(ctx context.Context) frontend.Life {
	c := s.conn.Load()
	if c == nil { // a connection that is joining the writer has sent it no write
		return frontend.Ended
	}
	if life := c.ask(ctx, replyStartSize); life != frontend.Silent {
		return life
	}
	return frontend.Unsure
}

// ask waits for an answer from the client's TCP. It sends an early byte, unless so many have gone already.
func (c *conn) ask(ctx context.Context, bytes int) frontend.Life {
	began, sent, heard := time.Now(), stream.Delivered(c.Socket).Sent, stream.Listen(c.Socket)
	asked, pinging, life := false, false, frontend.Silent
	for {
		d := stream.Delivered(c.Socket)
		switch {
		case !d.Open || c.over.Load():
			return frontend.Ended
		case d.Acknowledged > sent:
			return frontend.Alive
		case bytes > bytesForOthers && c.noRoom.Load() && min(time.Since(began), c.Awaited()) >= deadlockAfter:
			c.log.Warn("hanging up on a client that reads no replies, and has sent more than can wait for its first write: have it read as it sends",
				"client", c.Socket.RemoteAddr())
			c.HangUp()
			return frontend.Ended
		case c.noRoom.Load(): // its sender has TCP send keepalives
			if bytes <= bytesForOthers && time.Since(began) >= catchUpWait && heard() { // a write can wait for the client to read
				return frontend.Stalled
			}
		case asked:
		case c.sendEarly(bytes):
			asked = true
		case !pinging:
			pinging = true
			defer c.keepPinging()()
		case d.Acknowledged < d.Sent || !heard():
		case bytes == bytesForOthers && c.Busy(): // its reply will be proof
			life = frontend.Unsure
		default:
			return frontend.Alive
		}
		if ctx.Err() != nil {
			return life
		}
		pause(ctx, began)
	}
}

// pause is the wait between looks at a socket, which has no event for an acknowledgement.
func pause(ctx context.Context, began time.Time) bool {
	return wait.Sleep(ctx, min(firstLook+time.Since(began)/4, slowest))
}

// catchUp waits until all that the client has sent has been read, in case it ends with a clean disconnect. It
// reports whether the connection goes on. It does for a client that never stops sending.
func (c *conn) catchUp(ctx context.Context) bool {
	for began, wasIdle := time.Now(), false; ; {
		idle := c.idle.Load() && !stream.Unread(c.Socket)
		if c.over.Load() || stream.Ended(c.Socket) {
			return false
		} else if idle && wasIdle || time.Since(began) >= catchUpWait || !pause(ctx, began) { // twice, since the reader may have read a header and not yet acted on it
			return true
		}
		wasIdle = idle
	}
}

// keepPinging has TCP send keepalives as often as it can, until stop is called.
func (c *conn) keepPinging() (stop func()) {
	count := func(n int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pingers += n
		stream.HastenKeepalives(c.Socket, c.pingers > 0)
	}
	count(1)
	return func() { count(-1) }
}

// replyStart returns the bytes with which every reply can begin.
func (c *conn) replyStart() []byte {
	if c.structured {
		return order.AppendUint16(order.AppendUint32(nil, proto.MagicChunk), proto.ChunkDone)
	}
	return order.AppendUint16(order.AppendUint32(nil, proto.MagicSimple), 0) // no Errno reaches 65536
}

// sendEarly queues one more byte of the next reply, unless limit of them have gone.
func (c *conn) sendEarly(limit int) (sent bool) {
	c.Reply(core.Charge{}, func(out *stream.Batch) {
		early := int(c.early.Load())
		sent = early < limit
		if sent {
			out.Copy(c.replyStart()[early : early+1])
			c.early.Add(1)
		}
	})
	return sent
}

// resume returns what is left to send of a reply whose start has gone early.
// The caller is queueing that reply.
func (r *request) resume(head []byte) []byte {
	c := r.conn
	if c.structured && order.Uint32(head) == proto.MagicSimple {
		head = r.appendOutcome(nil, Errno(order.Uint32(head[4:])))
	}
	return head[c.early.Swap(0):]
}

// endEarlyReply finishes a reply that a probe began, as an answer to the clean disconnect.
// Otherwise libnbd would report that the server hung up in the middle of a reply.
func (c *conn) endEarlyReply(ctx context.Context, cleanDisconnect proto.Header) {
	if c.early.Load() > 0 {
		_ = c.answerAtOnce(ctx, cleanDisconnect, OK) // it fails only if the client has gone
	}
}
