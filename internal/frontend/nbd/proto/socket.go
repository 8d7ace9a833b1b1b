package proto

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// Delivery is what a socket knows of its peer.
type Delivery struct {
	// Sent counts the bytes that have left this host, and Acknowledged those that the peer's end has taken.
	Sent, Acknowledged uint64
	// Open is false once the peer's close or reset has arrived. The counts then mean nothing.
	Open bool
	// Full means that the peer has no room for more, and answered TCP's last question about that.
	Full bool
}

// Delivered asks a socket. Where no network lies between the two ends, a close
// arrives at once, so the next byte is as good as acknowledged.
func Delivered(conn net.Conn) (d Delivery) {
	switch conn := conn.(type) {
	case interface{ Delivered() (uint64, uint64) }: // simulated
		d.Sent, d.Acknowledged = conn.Delivered()
	case *net.TCPConn:
		if socket, err := conn.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) { d = askTCP(fd) })
		}
		return d
	default:
		d.Acknowledged = 1
	}
	d.Open = !Ended(conn)
	return d
}

func askTCP(fd uintptr) Delivery {
	var info unix.TCPInfo
	for queued := -1; ; {
		before := info.Bytes_acked
		errno := rawio.TCPInfo(fd, &info)
		if errno != 0 || info.State != unix.BPF_TCP_ESTABLISHED {
			return Delivery{}
		}
		if queued >= 0 && info.Bytes_acked == before { // so the two counts are of one moment
			full := info.Notsent_bytes > 0 && info.Unacked == 0 && info.Probes == 0
			return Delivery{Sent: before + uint64(max(queued-int(info.Notsent_bytes), 0)), Acknowledged: before, Open: true, Full: full}
		}
		if queued, errno = rawio.Unacknowledged(fd); errno != 0 {
			return Delivery{}
		}
	}
}

// sleepAllowed is how long a peer may answer nothing before TCP ends its connection.
const sleepAllowed = 7 * 24 * time.Hour

// Patient lets a TCP socket's peer sleep or be unplugged for days: the kernel's NBD client cannot reconnect.
// The option overrides the limits on both keepalives and retransmissions (tcp(7)). A peer that has restarted still resets it.
func Patient(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if socket, err := tcp.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // it fails only on a closed socket
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(sleepAllowed.Milliseconds()))
		})
	}
}

// Widen lets a Unix socket hold a few large replies. Unlike TCP's, its buffer does not grow by itself, and at the
// usual 208 KiB its two ends mostly wait for each other. Linux doubles the figure, after capping it at net.core.wmem_max.
func Widen(conn net.Conn) {
	if local, ok := conn.(*net.UnixConn); ok {
		_ = local.SetWriteBuffer(2 << 20) // it fails only on a closed socket
	}
}

// HastenKeepalives has a TCP socket send a keepalive after each second of silence, which is the
// most that Linux allows, or go back to Go's defaults. One that has been idle for longer sends it at once.
func HastenKeepalives(conn net.Conn, on bool) {
	config := net.KeepAliveConfig{Enable: true}
	if on {
		config.Idle, config.Interval, config.Count = time.Second, time.Second, 127
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(config) // it fails only on a closed socket
	}
}

// Listen returns a way to tell whether the peer's TCP has sent anything since, be it only an answer to a keepalive.
// It counts segments, since the kernel's clock is too coarse for an answer that comes at once.
func Listen(conn net.Conn) (heard func() bool) {
	if simulated, ok := conn.(interface{ AnswersKeepalive() bool }); ok {
		return simulated.AnswersKeepalive
	}
	before, _ := tcpInfo(conn)
	return func() bool {
		now, ok := tcpInfo(conn)
		return ok && now.Segs_in != before.Segs_in
	}
}

// HeardWithin reports whether the peer's TCP has sent anything lately, be it only an answer to a keepalive.
func HeardWithin(conn net.Conn, lately time.Duration) bool {
	if simulated, ok := conn.(interface{ AnswersKeepalive() bool }); ok {
		return simulated.AnswersKeepalive()
	}
	info, ok := tcpInfo(conn)
	return ok && time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond <= lately
}

func tcpInfo(conn net.Conn) (info unix.TCPInfo, ok bool) {
	if tcp, is := conn.(*net.TCPConn); is {
		if socket, err := tcp.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) { ok = rawio.TCPInfo(fd, &info) == 0 })
		}
	}
	return info, ok
}

// Unread reports whether bytes have arrived on a socket and wait to be read.
func Unread(conn net.Conn) bool { return poll(conn, unix.POLLIN) }

// Broken reports whether a socket is known to have been reset or closed by its
// peer, even if bytes that came before that are still unread. A peer that has
// only shut down its sending side does not count.
func Broken(conn net.Conn) bool {
	if simulated, ok := conn.(interface{ Broken() bool }); ok {
		return simulated.Broken()
	}
	return poll(conn, 0) // asking for no events still reports errors and hang-ups
}

// Ended reports whether the peer has finished sending on a socket,
// even if bytes that came before that are still unread.
func Ended(conn net.Conn) bool {
	if simulated, ok := conn.(interface{ Ended() bool }); ok {
		return simulated.Ended()
	}
	return poll(conn, unix.POLLRDHUP)
}

func poll(conn net.Conn, events int16) bool {
	s, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	var ready bool
	socket, err := s.SyscallConn()
	if err == nil {
		err = socket.Control(func(fd uintptr) { ready = rawio.Ready(fd, events) })
	}
	return err != nil || ready
}
