package stream

import (
	"net"
	"syscall"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
)

// maxVectors is Linux's limit for one writev.
const maxVectors = 1024

// TLS adds at most recordOverhead to each write, and to each smallestRecord bytes of it.
const recordOverhead, smallestRecord = 32, 1024

// Writer sends Batches on a connection.
type Writer struct {
	// AwaitRoom, if set, returns how many bytes may be written before it is asked again, once that is any.
	AwaitRoom func() (int, error)
	room      int

	conn   net.Conn
	procs  *procs.Governor
	socket syscall.RawConn // nil unless conn is a plain socket
	try    func(fd uintptr) bool
	// records is nil unless conn is from TLSServer.
	records *recordSocket

	fitting []buf.Buf
	unsent  []buf.Buf
	sent    int // of unsent[0]
	vectors []vector
	err     error
}

// NewWriter returns a Writer for one goroutine. The governor may be nil.
func NewWriter(conn net.Conn, governor *procs.Governor) *Writer {
	w := &Writer{conn: conn, procs: governor, records: recordsOf(conn)}
	w.useDescriptor()
	return w
}

// write sends parts as there is room for them. It leaves them as they were.
func (w *Writer) write(parts []buf.Buf) (err error) {
	if w.AwaitRoom == nil {
		return w.writeAll(parts)
	}
	for sent := 0; len(parts) > 0 && err == nil; { // sent is of parts[0]
		if w.room <= 0 {
			w.room, err = w.AwaitRoom()
			continue
		}
		w.fitting = w.fitting[:0]
		for len(parts) > 0 && w.room > 0 {
			n := min(len(parts[0].B)-sent, w.room)
			w.fitting = append(w.fitting, buf.Buf{B: parts[0].B[sent : sent+n]})
			if sent, w.room = sent+n, w.room-n-recordOverhead; sent == len(parts[0].B) {
				parts, sent = parts[1:], 0
			}
		}
		err = w.writeAll(w.fitting)
		clear(w.fitting)
	}
	return err
}

func (w *Writer) writeAll(parts []buf.Buf) error {
	if w.socket != nil {
		w.unsent, w.sent = parts, 0
		if err := w.socket.Write(w.try); err != nil {
			return err
		}
		return w.err
	}
	switch {
	case w.err != nil:
	case w.records != nil:
		w.err = w.records.gather(w.conn, parts)
	default:
		w.err = writeEach(w.conn, parts)
	}
	return w.err
}

func writeEach(conn net.Conn, parts []buf.Buf) error {
	for _, part := range parts {
		if _, err := conn.Write(part.B); err != nil {
			return err
		}
	}
	return nil
}
