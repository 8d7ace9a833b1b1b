package stream

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"causeway/internal/base/buf"
)

const (
	// SocketBuffer is borrowed only while it holds bytes, so it can be large.
	SocketBuffer = 128 << 10
	// streamBuffer is held while waiting, on connections that are not plain sockets.
	streamBuffer = 8 << 10
	// directRead is the length from which a read bypasses the buffer.
	directRead = 32 << 10
	// So many short reads after such a one bypass it too. They are most likely its last bytes and the next header,
	// and to buffer what follows those would cost a copy.
	directAfter = 2
	// decryptWait stands for no wait at all: a read whose deadline has passed is not even tried.
	decryptWait = 10 * time.Millisecond
)

// Reader buffers a connection. Unlike a bufio.Reader it holds no memory while
// it waits on a socket, which is what most of a gateway's clients make it do.
type Reader struct {
	conn   net.Conn
	socket syscall.RawConn // nil unless conn is a plain socket
	try    func(fd uintptr) bool
	mem    buf.Buf
	unread []byte // part of mem
	direct []byte // where a read that bypasses mem goes, while it lasts
	err    error
	// bypass counts the reads of the socket that are yet to bypass mem.
	bypass int
	// fills counts the reads from conn.
	fills uint64
}

// NewReader returns a Reader, which must be released.
func NewReader(conn net.Conn) *Reader {
	r := &Reader{conn: conn}
	r.useDescriptor()
	return r
}

func (r *Reader) Read(p []byte) (int, error) {
	if len(p) >= directRead {
		r.bypass = 1 + directAfter
	}
	for len(r.unread) == 0 {
		r.Release()
		r.fills++
		switch {
		case r.err != nil:
			return 0, r.err
		case r.socket != nil:
			if n := r.readSocket(p); n > 0 {
				return n, nil
			}
		case len(p) >= directRead:
			return r.conn.Read(p)
		default:
			var n int
			r.mem = buf.Get(streamBuffer)
			n, r.err = r.conn.Read(r.mem.B)
			r.unread = r.mem.B[:n]
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// Fills returns a count that changes whenever anything is read from the connection.
func (r *Reader) Fills() uint64 { return r.fills }

// ReadAhead returns the rest of a stream whose end has arrived, and leaves it to be read. That is no more than the socket held.
func (r *Reader) ReadAhead() []byte {
	rest, err := io.ReadAll(r)
	r.Release()
	r.unread, r.err = rest, cmp.Or(err, io.EOF)
	return rest
}

// Peek returns a copy of what has arrived, which the caller releases, and leaves it to be read.
// Through TLS it sees only as much as it has room to decrypt.
func (r *Reader) Peek(room int) buf.Buf {
	if r.Encrypted() {
		r.decryptAhead(room)
	}
	if simulated, ok := r.conn.(interface{ Peek() []byte }); ok {
		return buf.Buf{B: slices.Concat(r.unread, simulated.Peek())}
	}
	ahead := buf.Get(r.Arrived(nil))
	return ahead.Slice(0, min(r.Arrived(ahead.B), len(ahead.B)))
}

// Encrypted reports whether it reads through TLS.
func (r *Reader) Encrypted() bool {
	_, yes := r.conn.(*tls.Conn)
	return yes
}

// Plain reports whether it reads a socket itself, and so can see what that holds.
func (r *Reader) Plain() bool { return r.socket != nil }

// Arrived returns how many bytes can be read with no wait, and copies the first of them to head. It leaves them all to be read.
// Unless it is Plain, it sees only what is buffered.
func (r *Reader) Arrived(head []byte) int {
	buffered := copy(head, r.unread)
	return len(r.unread) + r.queued(head[buffered:])
}

// decryptAhead buffers up to so many bytes. A read that times out leaves TLS as it was, even within a record.
func (r *Reader) decryptAhead(room int) {
	if r.err != nil || len(r.unread) >= room || r.conn.SetReadDeadline(time.Now().Add(decryptWait)) != nil {
		return
	}
	mem := buf.Get(room)
	filled := copy(mem.B, r.unread)
	for filled < room && r.err == nil {
		var n int
		n, r.err = r.conn.Read(mem.B[filled:])
		filled += n
	}
	r.Release()
	r.mem, r.unread = mem, mem.B[:filled]
	r.fills++
	if r.err == nil || errors.Is(r.err, os.ErrDeadlineExceeded) {
		r.err = r.conn.SetReadDeadline(time.Time{})
	}
}

// readSocket reads straight into p, and returns how much. Or else it fills the buffer.
func (r *Reader) readSocket(p []byte) (n int) {
	if r.bypass > 0 && len(p) > 0 {
		r.direct = p
		r.bypass--
	}
	if err := r.socket.Read(r.try); err != nil {
		r.err = err
	}
	if r.direct != nil {
		n, r.unread, r.direct = len(r.unread), nil, nil
	}
	return n
}

// Release gives the buffer back, with any unread bytes.
func (r *Reader) Release() {
	r.mem.Release()
	r.mem, r.unread = buf.Buf{}, nil
}
