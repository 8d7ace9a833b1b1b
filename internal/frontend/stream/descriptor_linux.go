package stream

import (
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/base/rawio"
)

// On Linux, a plain socket is read and written through its descriptor.

type vector = unix.Iovec

const readable, writable, peerDone = unix.POLLIN, unix.POLLOUT, unix.POLLRDHUP

func isReady(fd uintptr, events int16) bool { return rawio.Ready(fd, events) }

func (r *Reader) useDescriptor() {
	if s, ok := r.conn.(syscall.Conn); ok {
		r.socket, r.err = s.SyscallConn()
		r.try = r.trySocket
	}
}

func (r *Reader) trySocket(fd uintptr) (done bool) {
	into := r.direct
	if into == nil {
		r.mem = buf.Get(SocketBuffer)
		into = r.mem.B
	}
	n, err := rawio.Receive(fd, into)
	switch {
	case err == syscall.EAGAIN:
		r.Release()
		return false
	case err != 0:
		r.err = os.NewSyscallError("read", err)
	case n == 0:
		r.err = io.EOF
	default:
		r.unread = into[:n]
	}
	return true
}

// queued returns how many bytes the socket holds, and copies the first of them to head. It leaves them to be read.
func (r *Reader) queued(head []byte) (n int) {
	if r.socket == nil {
		return 0
	}
	_ = r.socket.Control(func(fd uintptr) { // it fails only on a closed socket
		n, _ = rawio.Unread(fd) // zero if it fails
		if n == 0 || len(head) == 0 {
			return
		}
		copied, _ := rawio.Peek(fd, head)
		if copied < min(n, len(head)) {
			n = max(copied, 0)
		}
	})
	return n
}

func (w *Writer) useDescriptor() {
	if s, ok := w.conn.(syscall.Conn); ok {
		w.socket, w.err = s.SyscallConn()
		w.try = w.trySocket
	}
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
