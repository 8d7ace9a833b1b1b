package stream

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// maxSegment holds one block with its headers, so that a small request takes one packet where frames are large enough.
// A queue that is nearly full refuses a much larger segment each time that it is sent again, while small ones
// pass, and TCP then backs off for a minute. See journal/design/client-segments.md.
const maxSegment = 4096 + 128

// CapSegments bounds the segments of a TCP listener's later connections. The handshake tells the client, so it holds both ways.
func CapSegments(l net.Listener) error {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return nil
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var set error
	err = socket.Control(func(fd uintptr) { set = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegment) })
	return errors.Join(err, os.NewSyscallError("setsockopt TCP_MAXSEG", set))
}

// Backoff returns how many times in a row a TCP socket's retransmission timer has run out. Each doubles its wait.
func Backoff(conn net.Conn) int {
	info, _, _ := sendQueue(conn)
	return int(info.Retransmits)
}
