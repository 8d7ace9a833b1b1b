package stream

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"

	"causeway/internal/base/buf"
)

// gathered is how many bytes of records leave in one system call. More gains nothing.
const gathered = 128 << 10

// TLSServer is tls.Server, except that a Writer or a Reader on it moves many records in each system call.
// crypto/tls makes one call for each record of 16 KiB. See journal/design/tls-for-clients.md.
func TLSServer(socket net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(&recordSocket{Conn: socket, in: NewReader(socket), out: NewWriter(socket, nil)}, config)
}

// recordSocket buffers a socket beneath TLS. It holds no memory while it is idle.
type recordSocket struct {
	net.Conn
	in *Reader

	// TLS also writes from the reader's goroutine, such as to answer a key update.
	mu  sync.Mutex
	out *Writer
	// held has the records that are yet to be sent. It is nil unless they are being gathered.
	held []byte
	part [1]buf.Buf
}

func (s *recordSocket) Read(p []byte) (int, error) {
	n, err := s.in.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) { // see Reader.decryptAhead
		s.in.err = nil
	}
	return n, err
}

func (s *recordSocket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(p) > cap(s.held)-len(s.held) {
		if err := s.flush(); err != nil {
			return 0, err
		}
	}
	if len(p) > cap(s.held) {
		return s.Conn.Write(p)
	}
	s.held = append(s.held, p...)
	return len(p), nil
}

// flush needs s.mu.
func (s *recordSocket) flush() error {
	if len(s.held) == 0 {
		return nil
	}
	s.part[0].B, s.held = s.held, s.held[:0]
	defer clear(s.part[:])
	return s.out.writeAll(s.part[:])
}

// gather has TLS encrypt some parts, and sends all their records before it returns.
func (s *recordSocket) gather(secured net.Conn, parts []buf.Buf) error {
	size := 0
	for _, part := range parts {
		size += len(part.B) + recordOverhead*(1+len(part.B)/smallestRecord)
	}
	space := buf.Get(min(size, gathered))
	defer space.Release()
	s.mu.Lock()
	s.held = space.B[:0:len(space.B)]
	s.mu.Unlock()

	err := writeEach(secured, parts)

	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		err = s.flush()
	}
	s.held = nil
	return err
}

// recordsOf returns nil unless a connection is from TLSServer.
func recordsOf(conn net.Conn) *recordSocket {
	secured, isTLS := conn.(*tls.Conn)
	if !isTLS {
		return nil
	}
	records, _ := secured.NetConn().(*recordSocket)
	return records
}
