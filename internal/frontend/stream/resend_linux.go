package stream

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// Each lost retransmission doubles TCP's wait for the next, up to two minutes. That can be capped, but not for good: if
// the peer takes its window back, Linux ends the connection after a silence of twice the cap, whatever Patient asks for.
// So the cap holds only while TCP is resending into an open window. See journal/bugs/overload/nbd-back-off.md.

const (
	resendEvery = time.Second
	// resendLook finds a window that has closed long before those two seconds are over.
	resendLook = resendEvery / 4
	// resendFor is the silence after which the peer is taken to be asleep.
	resendFor = time.Minute
)

// KeepResending has a TCP socket send lost bytes again every second, until it is closed. It needs Linux 6.15.
func KeepResending(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	var usual, present int // caps, in milliseconds
	var look func()
	look = func() {
		_ = socket.Control(func(fd uintptr) { // it fails only on a closed socket, which ends the looks
			wanted := usual
			if resends(fd) {
				wanted = int(resendEvery.Milliseconds())
			}
			if wanted != present && unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, rawio.TCPRTOMax, wanted) == nil {
				present = wanted
			}
			time.AfterFunc(resendLook, look)
		})
	}
	_ = socket.Control(func(fd uintptr) { // likewise
		usual, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, rawio.TCPRTOMax)
		present = usual
		if err == nil {
			time.AfterFunc(resendLook, look)
		}
	})
}

func resends(fd uintptr) bool {
	var info unix.TCPInfo
	errno := rawio.TCPInfo(fd, &info)
	awake := time.Duration(info.Last_ack_recv)*time.Millisecond < resendFor
	return errno == 0 && info.Retransmits > 0 && info.Snd_wnd > 0 && awake
}
