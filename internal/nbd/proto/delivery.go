package proto

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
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

// askTCP makes its calls raw, for package rawio's reason.
func askTCP(fd uintptr) Delivery {
	var info unix.TCPInfo
	for queued := int32(-1); ; {
		before, size := info.Bytes_acked, uint32(unix.SizeofTCPInfo)
		_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 || info.State != unix.BPF_TCP_ESTABLISHED {
			return Delivery{}
		}
		if queued >= 0 && info.Bytes_acked == before { // so the two counts are of one moment
			return Delivery{Sent: before + uint64(queued), Acknowledged: before, Open: true}
		}
		if _, _, errno = syscall.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&queued))); errno != 0 {
			return Delivery{}
		}
	}
}
