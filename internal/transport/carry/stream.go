package carry

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/transport/seal"
)

// Window bounds the cost of the frames that one end of a stream has sent and the other has not read.
const Window = 2 << 20

// cost is about the memory that a frame takes while it waits. The smallest buffer has 4 KiB.
func cost(body int) uint64 { return uint64(body) + 4<<10 }

// Stream is a net.Conn along a path. One goroutine may read while another writes, and any may close it.
//
// Nothing is sent twice. A gap in its frames ends it, as a reset ends a TCP
// connection, and the calls that it carried are sent again on the next.
type Stream struct {
	// Peer is the node at the other end. Without a Pairing that is only a claim, and there are no Keys.
	Peer    string
	Pairing *seal.Pairing
	Keys    seal.Keys

	streamKey
	link Link
	kind Kind // of the frames that this end sends
	lane uint8

	table   *table
	group   group // guarded by table.mu, like unwatch
	unwatch func() bool

	readable, writable, ended chan struct{}

	// Only the reader uses these.
	reading buf.Buf
	unread  []byte

	mu       sync.Mutex
	closed   bool
	deadline time.Time
	next     header // of the next frame to send. Its credit is that of the last one.
	inbox    []buf.Buf
	expected uint64 // the number of the next frame to arrive
	// Sums of costs: credited <= sent <= credited+Window, and consumed <= received <= consumed+Window.
	sent, credited, received, consumed uint64
}

func newStream(t *table, link Link, kind Kind, id uint64, first header, peer string) *Stream {
	return &Stream{
		Peer: peer, streamKey: streamKey{string(first.path), id}, link: link, kind: kind, lane: first.lane, table: t, next: first,
		readable: make(chan struct{}, 1), writable: make(chan struct{}, 1), ended: make(chan struct{}),
	}
}

// locked runs f unless the stream is closed, and closes it if f returns false.
func (s *Stream) locked(f func() (goOn bool)) (open bool) {
	s.mu.Lock()
	wasOpen := !s.closed
	open = wasOpen && f()
	if wasOpen && !open {
		s.end()
	}
	s.mu.Unlock()
	if wasOpen && !open {
		s.table.remove(s)
	}
	return open
}

// end needs s.mu. It tells the other end, if that may know of the stream.
func (s *Stream) end() {
	s.closed = true
	close(s.ended)
	for _, b := range s.inbox {
		b.Release()
	}
	s.inbox = nil
	if s.next.flags&flagOpen == 0 {
		s.next.flags = flagEnd
		s.send(buf.Buf{})
	}
}

// send needs s.mu.
func (s *Stream) send(body buf.Buf) bool {
	s.next.credit = s.consumed
	f := s.next.frame(s.kind, s.id, body)
	s.next.number, s.next.flags, s.next.proof = s.next.number+1, 0, nil
	return s.link.Carry(f)
}

// receive runs on a link's reader. The window is checked here, since no sender can be relied on to keep to it.
func (s *Stream) receive(a *arrival) {
	s.locked(func() bool {
		if len(a.Body.B) > 0 {
			s.received += cost(len(a.Body.B))
		}
		if a.flags&flagEnd != 0 || a.number != s.expected || s.received-s.consumed > Window {
			return false
		}
		s.expected++
		if credit := min(a.credit, s.sent); credit > s.credited {
			s.credited = credit
			wait.Signal(s.writable)
		}
		if len(a.Body.B) > 0 {
			s.inbox = append(s.inbox, a.Body.Retain())
			wait.Signal(s.readable)
		}
		return true
	})
}

// TryWrite sends as much as the window has room for, and returns how much that was.
func (s *Stream) TryWrite(p []byte) (written int) {
	for room := true; room && written < len(p); {
		size := min(len(p)-written, MaxBody)
		room = false
		s.locked(func() bool {
			if s.sent+cost(size)-s.credited > Window {
				return true
			}
			body := buf.Get(size)
			defer body.Release()
			copy(body.B, p[written:])
			room = s.send(body)
			if room {
				s.sent, written = s.sent+cost(size), written+size
			}
			return room
		})
	}
	return written
}

// Write waits for room in the window.
func (s *Stream) Write(p []byte) (int, error) {
	written := s.TryWrite(p)
	if written == len(p) {
		return written, nil
	}
	var late <-chan time.Time
	s.mu.Lock()
	if !s.deadline.IsZero() {
		late = time.After(time.Until(s.deadline))
	}
	s.mu.Unlock()
	for written < len(p) {
		select {
		case <-s.writable:
			written += s.TryWrite(p[written:])
		case <-s.ended:
			return written, net.ErrClosed
		case <-late:
			return written, os.ErrDeadlineExceeded
		}
	}
	return written, nil
}

// Waiting reports whether bytes have arrived that Next has yet to return.
func (s *Stream) Waiting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.inbox) > 0
}

// Next is Read without a copy. The bytes are valid until the next call of either.
func (s *Stream) Next() ([]byte, error) {
	if rest := s.unread; len(rest) > 0 {
		s.unread = nil
		return rest, nil
	}
	s.reading.Release()
	s.reading = buf.Buf{}
	for s.locked(s.take) {
		if len(s.reading.B) > 0 {
			return s.reading.B, nil
		}
		select {
		case <-s.readable:
		case <-s.ended:
		}
	}
	return nil, net.ErrClosed
}

// take needs s.mu. Credit travels with this end's own bytes, or alone once it is worth a frame.
func (s *Stream) take() bool {
	if len(s.inbox) == 0 {
		return true
	}
	s.reading, s.inbox[0], s.inbox = s.inbox[0], buf.Buf{}, s.inbox[1:]
	s.consumed += cost(len(s.reading.B))
	return s.consumed-s.next.credit < Window/4 || s.send(buf.Buf{})
}

func (s *Stream) Read(p []byte) (int, error) {
	b, err := s.Next()
	n := copy(p, b)
	s.unread = b[n:]
	return n, err
}

// Close never blocks. What the other end has not read is lost.
func (s *Stream) Close() error {
	s.locked(func() bool { return false })
	return nil
}

// SetWriteDeadline applies to later calls of Write.
func (s *Stream) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = t
	return nil
}

// SetReadDeadline is not supported: close the stream instead.
func (s *Stream) SetReadDeadline(time.Time) error { return errors.ErrUnsupported }

// SetDeadline is not supported.
func (s *Stream) SetDeadline(time.Time) error { return errors.ErrUnsupported }

// LocalAddr has no name.
func (s *Stream) LocalAddr() net.Addr { return address("") }

// RemoteAddr names Peer.
func (s *Stream) RemoteAddr() net.Addr { return address(s.Peer) }

type address string

func (address) Network() string  { return "detour" }
func (a address) String() string { return string(a) }
