package stream

import (
	"errors"
	"math"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// Delivery is what a socket knows of its peer.
type Delivery struct {
	// Sent counts the bytes that have left this host, and Acknowledged those that the peer's end has taken.
	Sent, Acknowledged uint64
	// Open is false once the peer's close or reset has arrived. The counts then mean nothing.
	Open bool
}

// Delivered asks a socket. Where no network lies between the two ends, a close
// arrives at once, so the next byte is as good as acknowledged.
func Delivered(conn net.Conn) (d Delivery) {
	switch conn := conn.(type) {
	case interface{ Delivered() (uint64, uint64) }: // simulated
		d.Sent, d.Acknowledged = conn.Delivered()
	case *net.TCPConn:
		return askTCP(conn)
	default:
		d.Acknowledged = 1
	}
	d.Open = !Ended(conn)
	return d
}

func askTCP(conn net.Conn) Delivery {
	info, queued, ok := sendQueue(conn)
	if !ok || info.State != unix.BPF_TCP_ESTABLISHED {
		return Delivery{}
	}
	return Delivery{Sent: info.Bytes_acked + uint64(max(queued-int(info.Notsent_bytes), 0)), Acknowledged: info.Bytes_acked, Open: true}
}

// Room returns how many more bytes fit in the window of a TCP socket's peer, less what TLS may add to them.
// Any other socket has room without end, and so has one that is closed: a write to it fails.
//
// A window is a multiple of a grain. Linux rounds it up, so a peer that has stopped reading may always offer one more. ample means that the window is more than that.
func Room(conn net.Conn) (bytes int, ample bool) {
	info, queued, ok := sendQueue(conn)
	if !ok || info.State != unix.BPF_TCP_ESTABLISHED && info.State != unix.BPF_TCP_CLOSE_WAIT {
		return math.MaxInt, true
	}
	scale := *(*byte)(unsafe.Add(unsafe.Pointer(&info.Options), 1)) & 0xf // tcpi_snd_wscale is a bit field, for which Go has no name
	return usable(int(info.Snd_wnd)-queued, 1<<scale)
}

// coarseGrain is that of a peer whose buffer may grow to 128 MiB. While that buffer is small, one
// grain may be all that the peer offers though it reads everything. And if it does not read, it can take many more.
const coarseGrain = 4096

func usable(room, grain int) (bytes int, ample bool) {
	bytes = max(room-room/(smallestRecord/recordOverhead)-recordOverhead, 0)
	return bytes, bytes >= grain || bytes > 0 && grain >= coarseGrain
}

// CheckKernel refuses a TCP listener if Room could never find any on its connections.
func CheckKernel(l net.Listener) error {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return nil
	}
	socket, err := tcp.SyscallConn()
	if err == nil {
		err = socket.Control(func(fd uintptr) { ok = rawio.ReportsWindow(fd) })
	}
	if err == nil && !ok {
		return errors.New("serving NBD over TCP needs Linux 5.4 or later: this kernel does not report a client's window")
	}
	return err
}

// sendQueue returns a TCP socket's state, and how many bytes it holds that are not acknowledged, as of one moment.
func sendQueue(conn net.Conn) (info unix.TCPInfo, queued int, ok bool) {
	tcp, is := conn.(*net.TCPConn)
	if !is {
		return info, 0, false
	}
	if socket, err := tcp.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // it fails only on a closed socket
			for errno := rawio.TCPInfo(fd, &info); errno == 0 && !ok; {
				before := info.Bytes_acked
				if queued, errno = rawio.Unacknowledged(fd); errno == 0 {
					errno = rawio.TCPInfo(fd, &info)
				}
				ok = errno == 0 && info.Bytes_acked == before
			}
		})
	}
	return info, queued, ok
}

// sleepAllowed is how long a peer may answer nothing before TCP ends its connection.
const sleepAllowed = 7 * 24 * time.Hour

// Patient lets a TCP socket's peer sleep or be unplugged for days: the kernel's NBD client cannot reconnect.
// The option overrides the limits on both keepalives and retransmissions (tcp(7)), though not on window probes: see Room. A peer that has restarted still resets it.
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
	before, _, _ := sendQueue(conn)
	return func() bool {
		now, _, ok := sendQueue(conn)
		return ok && now.Segs_in != before.Segs_in
	}
}

// HeardWithin reports whether the peer's TCP has sent anything lately, be it only an answer to a keepalive.
func HeardWithin(conn net.Conn, lately time.Duration) bool {
	if simulated, ok := conn.(interface{ AnswersKeepalive() bool }); ok {
		return simulated.AnswersKeepalive()
	}
	info, _, ok := sendQueue(conn)
	return ok && time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond <= lately
}
