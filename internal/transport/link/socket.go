package link

import (
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

const (
	// burst is how much passes through one system call.
	burst = 256 << 10
	// writeTimeout ends a connection that takes no burst for this long.
	writeTimeout = 30 * time.Second
)

// slab holds a burst and the overhead of its TLS records.
type slab [burst + 4<<10]byte

var slabs = sync.Pool{New: func() any { return new(slab) }}

// socket buffers beneath TLS, which would otherwise make a system call for
// each 16 KiB record. It holds a buffer only while that has bytes in it, so an
// idle connection costs none.
type socket struct {
	net.Conn
	raw syscall.RawConn // nil on a simulated network

	// The reader's side.
	in        *slab
	unread    []byte
	readErr   error
	readFD    func(fd uintptr) bool
	listening listener // nil until the handshakes are over

	// The writer's side. TLS may write an alert from the reader's goroutine.
	mu      sync.Mutex
	holding bool // Write only collects
	out     *slab
	held    []byte

	unsent  []byte // taken from held by the one goroutine that is flushing
	sending *slab
	writeFD func(fd uintptr) bool
}

// listener is told when a socket's reader runs out of bytes, and when it has more.
type listener interface {
	drained()
	arrived()
}

func newSocket(c net.Conn) *socket {
	s := &socket{Conn: c}
	if tcp, ok := c.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // fails only for a nil connection
		s.readFD, s.writeFD = s.readOnce, s.writeOnce
		// Where the system's default is BBR, its pacing timers cost a sixth of a
		// large read's CPU. Reno is the one that every kernel lets every process choose.
		s.inspect(func(fd int) { _ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") })
	}
	return s
}

func (s *socket) readOnce(fd uintptr) bool {
	if s.in == nil {
		s.in = slabs.Get().(*slab)
	}
	n, errno := rawio.Read(fd, s.in[:])
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		s.readErr = errno
	case n == 0:
		s.readErr = io.EOF
	default:
		s.unread = s.in[:n]
		return true
	}
	slabs.Put(s.in)
	s.in = nil
	return errno != unix.EAGAIN
}

func (s *socket) Read(p []byte) (n int, err error) {
	if len(s.unread) == 0 {
		if s.listening == nil {
			// Handshakes come in hundreds and most are abandoned, each with its slab.
			return s.Conn.Read(p)
		}
		s.listening.drained()
		s.unread = nil
		if s.raw == nil {
			n, err = s.Conn.Read(p)
		} else if err = s.raw.Read(s.readFD); err == nil {
			err = s.readErr
		}
		if err == nil {
			s.listening.arrived()
		}
		if s.raw == nil || err != nil {
			return n, err
		}
	}
	n = copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// hold sets whether Write collects its bytes for send, or writes them at once.
func (s *socket) hold(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holding = on
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if !s.holding {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	if s.out == nil {
		s.out = slabs.Get().(*slab)
		s.held = s.out[:0]
	}
	s.held = append(s.held, p...)
	s.mu.Unlock()
	return len(p), nil
}

func (s *socket) writeOnce(fd uintptr) bool {
	if n, errno := rawio.Write(fd, s.unsent); errno == 0 {
		s.unsent = s.unsent[n:]
	}
	return true
}

// trySend writes what Write collected as far as it can without waiting. If it
// returns false, finish must be called, and reports any error.
func (s *socket) trySend() bool {
	s.mu.Lock()
	s.sending, s.unsent, s.out, s.held = s.out, s.held, nil, nil
	s.mu.Unlock()
	if len(s.unsent) > 0 && (s.raw == nil || s.raw.Write(s.writeFD) != nil || len(s.unsent) > 0) {
		return false
	}
	s.sent()
	return true
}

func (s *socket) finish() error {
	defer s.sent()
	if err := s.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if _, err := s.Conn.Write(s.unsent); err != nil {
		return err
	}
	return s.SetWriteDeadline(time.Time{})
}

func (s *socket) sent() {
	if s.sending != nil {
		slabs.Put(s.sending)
	}
	s.sending, s.unsent = nil, nil
}

// send writes all that Write collected.
func (s *socket) send() error {
	if s.trySend() {
		return nil
	}
	return s.finish()
}

// abort closes a connection and discards what it has not sent, so that the
// kernel does not deliver old requests when a cut heals.
func abort(c net.Conn) {
	if tcp, ok := c.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = c.Close()
}
