package nbd

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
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

	// answersWithin is three of the keepalives that Go has every socket send.
	answersWithin = 45 * time.Second
	// answerKept spares a system call for each connection at each report, of which a storm of connections makes many.
	answerKept = 2 * time.Second

	replyStartSize     = 6
	bytesForOthers     = replyStartSize - 1
	firstLook, slowest = 200 * time.Microsecond, 50 * time.Millisecond
)

// session implements frontend.Session.
type session struct {
	socket net.Conn
	local  bool
	ctx    context.Context // ends with the connection
	hangUp func()
	// muted reports whether the socket is about to be closed. It looks at Serve's own context too,
	// since the contexts below that end one by one, and the backend's may be the first.
	muted    func() bool
	conn     atomic.Pointer[conn]      // nil during the handshake
	answered atomic.Pointer[time.Time] // when Answers last found that it does
}

// HangUp ends the connection.
func (s *session) HangUp() { s.hangUp() }

// AfterEnd implements frontend.Session.
func (s *session) AfterEnd(f func()) { context.AfterFunc(s.ctx, f) }

// Closed reports whether the client has closed the connection, even if requests that it
// sent before that are still unread. Only a Unix socket tells that from a close of one direction.
func (s *session) Closed() bool {
	if s.local {
		return proto.Broken(s.socket)
	}
	// A script may send its whole session, and close its side, before the handshake is answered.
	return proto.Ended(s.socket) && (s.conn.Load() != nil || !proto.Unread(s.socket))
}

// Answers implements frontend.Session.
func (s *session) Answers() bool {
	if at := s.answered.Load(); s.local || at != nil && time.Since(*at) < answerKept {
		return true
	}
	heard := proto.HeardWithin(s.socket, answersWithin)
	if heard {
		s.answered.Store(new(time.Now()))
	}
	return heard
}

// Probe implements frontend.Session.
func (s *session) Probe(ctx context.Context, prove bool) frontend.Life {
	c := s.conn.Load()
	if c == nil && proto.Ended(s.socket) {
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
	began, sent, heard := time.Now(), proto.Delivered(c.socket).Sent, proto.Listen(c.socket)
	asked, pinging, life := false, false, frontend.Silent
	for {
		d := proto.Delivered(c.socket)
		switch {
		case !d.Open || c.over.Load():
			return frontend.Ended
		case d.Acknowledged > sent:
			return frontend.Alive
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
		case bytes == bytesForOthers && c.holding().requests > 0: // its reply will be proof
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

// catchUp waits until all that the client has sent has been read, in case it ends with a goodbye. It
// reports whether the connection goes on. It does for a client that never stops sending.
func (c *conn) catchUp(ctx context.Context) bool {
	for began, wasIdle := time.Now(), false; ; {
		idle := c.idle.Load() && !proto.Unread(c.socket)
		if c.over.Load() || proto.Ended(c.socket) {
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
		proto.HastenKeepalives(c.socket, c.pingers > 0)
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
func (c *conn) sendEarly(limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out == nil || c.early >= limit {
		return false
	}
	c.out.Copy(c.replyStart()[c.early : c.early+1])
	c.early++
	wait.Signal(c.replied)
	return true
}

// resume returns what is left to send of a reply whose start has gone early.
// The caller holds the connection's lock.
func (r *request) resume(head []byte) []byte {
	c := r.conn
	if c.structured && order.Uint32(head) == proto.MagicSimple {
		head = r.appendOutcome(nil, Errno(order.Uint32(head[4:])))
	}
	head, c.early = head[c.early:], 0
	return head
}

// endEarlyReply finishes a reply that a probe began, as an answer to the goodbye.
// Otherwise libnbd would report that the server hung up in the middle of a reply.
func (c *conn) endEarlyReply(ctx context.Context, goodbye proto.Header) {
	c.mu.Lock()
	begun := c.early > 0
	c.mu.Unlock()
	if begun {
		_ = c.answerAtOnce(ctx, goodbye, OK) // it fails only if the client has gone
	}
}
