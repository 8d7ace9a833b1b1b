package proto

import (
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/base/rawio"
)

// maxVectors is Linux's limit for one writev.
const maxVectors = 1024

// Writer sends Batches on a connection.
type Writer struct {
	conn   net.Conn
	procs  *procs.Governor
	socket syscall.RawConn // nil unless conn is a plain socket
	try    func(fd uintptr) bool

	unsent  []buf.Buf
	sent    int // of unsent[0]
	vectors []unix.Iovec
	err     error
}

// NewWriter returns a Writer for one goroutine. The governor may be nil.
func NewWriter(conn net.Conn, governor *procs.Governor) *Writer {
	w := &Writer{conn: conn, procs: governor}
	if s, ok := conn.(syscall.Conn); ok {
		w.socket, w.err = s.SyscallConn()
		w.try = w.trySocket
	}
	return w
}

func (w *Writer) write(parts []buf.Buf) error {
	if w.socket != nil {
		w.unsent, w.sent = parts, 0
		if err := w.socket.Write(w.try); err != nil {
			return err
		}
		return w.err
	}
	for i := 0; i < len(parts) && w.err == nil; i++ {
		_, w.err = w.conn.Write(parts[i].B)
	}
	return w.err
}

func (w *Writer) trySocket(fd uintptr) (done bool) {
	for len(w.unsent) > 0 {
		w.vectors = append(w.vectors[:0], rawio.Vector(w.unsent[0].B[w.sent:]))
		for _, part := range w.unsent[1:] {
			w.vectors = append(w.vectors, rawio.Vector(part.B))
		}
		n, errno := rawio.Writev(fd, w.vectors)
		clear(w.vectors)
		if errno == syscall.EAGAIN {
			return false
		} else if errno != 0 {
			w.err = os.NewSyscallError("writev", errno)
			return true
		}
		for w.sent += n; len(w.unsent) > 0 && w.sent >= len(w.unsent[0].B); w.unsent = w.unsent[1:] {
			w.sent -= len(w.unsent[0].B)
		}
	}
	return true
}
