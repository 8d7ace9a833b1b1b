package link

import (
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/rawio"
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

// waiting reports whether the kernel has bytes that the reader has yet to fetch.
func (s *socket) waiting() (yes bool) {
	s.inspect(func(fd int) {
		n, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
		yes = err == nil && n > 0
	})
	return yes
}

// abandoned reports whether the other end has reset the connection. What it sent before can still be read.
func (s *socket) abandoned() bool { return s.tcpInfo().State == unix.BPF_TCP_CLOSE }

// retransmitting reports whether TCP has timed out on bytes that are still
// unacknowledged. A peer that is only slow does not cause that: its kernel answers for it.
func (s *socket) retransmitting() bool { return s.tcpInfo().Retransmits > 0 }

// delivered reports whether the other kernel has acknowledged all that we wrote.
func (s *socket) delivered() bool {
	info := s.tcpInfo()
	return info.State != 0 && info.Unacked == 0 && info.Notsent_bytes == 0
}

// segments returns how many data segments TCP has sent, and how many of them it
// had to send again, less those that turned out to have arrived twice.
func (s *socket) segments() (sent uint32, lost int32) {
	info := s.tcpInfo()
	return info.Data_segs_out, int32(info.Total_retrans - info.Dsack_dups)
}

// repairs is a reading of TCP's counts for both directions.
type repairs struct {
	segments   uint32
	lost       int32  // as in segments
	disordered uint32 // arrived ahead of a gap
}

func (s *socket) repairs() repairs {
	info := s.tcpInfo()
	return repairs{info.Data_segs_out + info.Data_segs_in, int32(info.Total_retrans - info.Dsack_dups), info.Rcv_ooopack}
}

// overdue reports whether acknowledgements are later than least, and than the path's round trips
// explain. A lone segment proves nothing, since its acknowledgement may be delayed on purpose.
func (s *socket) overdue(least time.Duration) bool {
	info := s.tcpInfo()
	waited := time.Duration(info.Last_ack_recv) * time.Millisecond
	return info.Unacked >= 2 && waited >= max(least, time.Duration(info.Rtt+4*info.Rttvar)*time.Microsecond)
}

// roundTrip returns the upper range of the round trips that TCP has lately
// measured, or zero unless an acknowledgement has come within the time given.
func (s *socket) roundTrip(within time.Duration) time.Duration {
	if simulated, ok := s.Conn.(interface{ RoundTrip() time.Duration }); ok {
		return simulated.RoundTrip()
	}
	info := s.tcpInfo()
	if time.Duration(info.Last_ack_recv)*time.Millisecond > within {
		return 0
	}
	return time.Duration(info.Rtt+info.Rttvar) * time.Microsecond
}

func (s *socket) tcpInfo() (info unix.TCPInfo) {
	s.inspect(func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

func (s *socket) inspect(f func(fd int)) {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) { f(int(fd)) }) // a closed socket has nothing to tell
	}
}

// abort closes a connection and discards what it has not sent, so that the
// kernel does not deliver old requests when a cut heals.
func abort(c net.Conn) {
	if tcp, ok := c.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
	_ = c.Close()
}
