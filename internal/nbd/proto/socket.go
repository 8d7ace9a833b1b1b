package proto

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/rawio"
)

// Delivery is what a socket knows of its peer.
type Delivery struct {
	// Sent counts the bytes written, and Acknowledged those that the peer's end has taken.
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
			return Delivery{Sent: before + uint64(queued), Acknowledged: before, Open: true}
		}
		if queued, errno = rawio.Unacknowledged(fd); errno != 0 {
			return Delivery{}
		}
	}
}

// Broken reports whether a socket is known to have been reset or closed by its
// peer, even if bytes that came before that are still unread. A peer that has
// only shut down its sending side does not count.
func Broken(conn net.Conn) bool {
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
	var polled [1]unix.PollFd
	socket, err := s.SyscallConn()
	if err == nil {
		err = socket.Control(func(fd uintptr) {
			polled[0] = unix.PollFd{Fd: int32(fd), Events: events}
			for {
				if _, err := unix.Poll(polled[:], 0); err != unix.EINTR {
					return
				}
			}
		})
	}
	return err != nil || polled[0].Revents != 0
}
