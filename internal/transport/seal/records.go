package seal

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"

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

// KeysAfter returns one end's keys for the rest of a connection that has made this handshake. Nobody
// but its two ends has them, and no other connection (RFC 8446, section 7.5).
func KeysAfter(handshake *tls.ConnectionState, accepted bool) (Keys, error) {
	const each = 32
	secrets, err := handshake.ExportKeyingMaterial("EXPERIMENTAL causeway records", nil, 2*each)
	if err != nil {
		return Keys{}, err
	}
	if accepted {
		return Keys{send: secrets[each:], receive: secrets[:each]}, nil
	}
	return Keys{send: secrets[:each], receive: secrets[each:]}, nil
}

// Buffers is a connection that lends its own memory, so that sealing and opening are the only passes over it.
type Buffers interface {
	// Next returns as many bytes as space has, there or elsewhere. They are valid until the next call.
	Next(space []byte) ([]byte, error)
	// Room returns memory for the next n bytes to be sent. The caller fills it before anything else is written or sent.
	Room(n int) []byte
}

// Secure returns a connection that seals what is written to raw, and opens what is read from it.
// It never reads beyond the record that it is returning. One goroutine may read while another writes.
func (k Keys) Secure(raw Buffers) io.ReadWriter {
	return &conn{raw: raw, out: direction{secret: k.send}, in: direction{secret: k.receive}}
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
	raw     Buffers
	out, in direction

	length [lengthSize]byte
	// record is held only while some of it is unread. It is not opened in raw's memory, which may serve
	// another connection by then: the other end chooses where a record ends, and so what is left of it.
	record buf.Buf
	unread []byte
	failed error
}

func (c *conn) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		plain := p[written:min(len(p), written+maxRecord)]
		if c.out.records == 0 {
			draw(c.out.salt[:])
			copy(c.raw.Room(saltSize), c.out.salt[:])
		}
		c.out.advance()
		record := c.raw.Room(lengthSize + len(plain) + Overhead)
		binary.BigEndian.PutUint16(record, uint16(len(plain)+Overhead))
		c.out.aead.Seal(record[:lengthSize], c.out.nonce[:], plain, nil)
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
	c.consume(n)
	return n, nil
}

// Lender is what Secure returns, for a reader that can do without a copy.
type Lender interface {
	// Lend reads n bytes, if they lie in the record that is open. The caller releases them.
	// They are not aligned, and hold the whole record's memory.
	Lend(n int) (_ buf.Buf, ok bool)
}

func (c *conn) Lend(n int) (_ buf.Buf, ok bool) {
	if n == 0 || n > len(c.unread) {
		return buf.Buf{}, false
	}
	lent := c.record.Retain()
	lent.B = c.unread[:n:n]
	c.consume(n)
	return lent, true
}

func (c *conn) consume(n int) {
	c.unread = c.unread[n:]
	if len(c.unread) == 0 {
		c.record.Release()
		c.record, c.unread = buf.Buf{}, nil // so that an idle connection keeps no buffer from the collector
	}
}

func (c *conn) readRecord() error {
	if c.in.records == 0 {
		salt, err := c.raw.Next(c.in.salt[:])
		if err != nil {
			return err
		}
		copy(c.in.salt[:], salt)
	}
	length, err := c.raw.Next(c.length[:])
	if err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint16(length))
	if size <= Overhead || size > maxRecord+Overhead {
		return ErrBroken
	}
	c.record = buf.Get(size)
	sealed, err := c.raw.Next(c.record.B)
	if err != nil {
		return err
	}
	c.in.advance()
	c.unread, err = c.in.aead.Open(c.record.B[:0], c.in.nonce[:], sealed, nil)
	if err != nil {
		return ErrBroken
	}
	return nil
}
