package seal

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"net"

	"causeway/internal/base/buf"
)

// Each direction starts with its sender's salt, and its key depends on that. Records follow.
// A record is its sealed length in two bytes, and then that many sealed bytes. A changed length moves the tag, so it fails too.
const (
	lengthSize = 2
	maxRecord  = 16<<10 - saltSize - lengthSize - Overhead
	// recordsPerKey is well within what RFC 8446, section 5.5, allows AES-GCM.
	recordsPerKey = 1 << 20
)

// ErrBroken means that sealed bytes are not those that the other end sent.
var ErrBroken = errors.New("sealed bytes were changed on their way")

// Keys are one end's secrets for one stream. They may secure only one connection.
type Keys struct{ send, receive []byte }

// Secure returns a connection that seals what is written to raw, and opens what is read from it.
// It never reads beyond the record that it is returning. One goroutine may read while another writes.
func (k Keys) Secure(raw net.Conn) net.Conn {
	return &conn{Conn: raw, out: direction{secret: k.send}, in: direction{secret: k.receive}}
}

type direction struct {
	secret  []byte
	salt    [saltSize]byte
	records uint64
	aead    cipher.AEAD
	nonce   [12]byte
}

// advance sets the cipher and the nonce for the next record.
func (d *direction) advance() {
	binary.BigEndian.PutUint64(d.nonce[4:], d.records)
	if d.records%recordsPerKey == 0 {
		d.aead = newGCM(derive(d.secret, "records", d.salt[:], d.nonce[:]))
	}
	d.records++
}

type conn struct {
	net.Conn
	out, in direction

	length [lengthSize]byte
	record buf.Buf // held only while some of it is unread
	unread []byte
	failed error
}

func (c *conn) Write(p []byte) (written int, err error) {
	space := buf.Get(saltSize + lengthSize + min(len(p), maxRecord) + Overhead)
	defer space.Release()
	for written < len(p) {
		plain := p[written:min(len(p), written+maxRecord)]
		record := space.B[:0]
		if c.out.records == 0 {
			draw(c.out.salt[:])
			record = append(record, c.out.salt[:]...)
		}
		c.out.advance()
		record = binary.BigEndian.AppendUint16(record, uint16(len(plain)+Overhead))
		if _, err := c.Conn.Write(c.out.aead.Seal(record, c.out.nonce[:], plain, nil)); err != nil {
			return written, err
		}
		written += len(plain)
	}
	return written, nil
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 && c.failed == nil {
		c.failed = c.readRecord()
	}
	if c.failed != nil {
		return 0, c.failed
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	if len(c.unread) == 0 {
		c.record.Release()
	}
	return n, nil
}

func (c *conn) readRecord() (err error) {
	if c.in.records == 0 {
		if _, err := io.ReadFull(c.Conn, c.in.salt[:]); err != nil {
			return err
		}
	}
	if _, err := io.ReadFull(c.Conn, c.length[:]); err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint16(c.length[:]))
	if size <= Overhead || size > maxRecord+Overhead {
		return ErrBroken
	}
	c.record = buf.Get(size)
	if _, err := io.ReadFull(c.Conn, c.record.B); err != nil {
		return err
	}
	c.in.advance()
	c.unread, err = c.in.aead.Open(c.record.B[:0], c.in.nonce[:], c.record.B, nil)
	if err != nil {
		return ErrBroken
	}
	return nil
}
