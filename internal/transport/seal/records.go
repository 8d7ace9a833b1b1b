package seal

import (
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
)

// Each direction starts with its sender's salt, and its key depends on that. Records follow.
// A record is its sealed length in two bytes, its nonce, and then that many sealed bytes. A changed length moves the tag, so it fails too.
// Its number is not sent, but the tag covers it. Where one end is of level 6, that number is the nonce, and none is sent.
const (
	lengthSize = 2
	maxRecord  = 16<<10 - saltSize - lengthSize - Overhead
	// recordsPerKey is well within what RFC 8446, section 5.5, allows AES-GCM.
	recordsPerKey = 1 << 20
)

// ErrBroken means that sealed bytes are not those that the other end sent.
var ErrBroken = errors.New("sealed bytes were changed on their way")

// Keys are one end's secrets for one stream. They may secure only one connection.
type Keys struct {
	send, receive []byte
	numbered      bool // as in Contact
}

// SetLevel takes the newest level that both processes understand, before any Keys are made for them.
func (c *Contact) SetLevel(common cluster.Level) { c.numbered.Store(common < 7) }

func (c *Contact) keys(send, receive []byte) Keys { return Keys{send, receive, c.numbered.Load()} }

// KeysAfter returns one end's keys for the rest of a connection that has made this handshake. Nobody
// but its two ends has them, and no other connection (RFC 8446, section 7.5).
func (c *Contact) KeysAfter(handshake *tls.ConnectionState, accepted bool) (Keys, error) {
	const each = 32
	secrets, err := handshake.ExportKeyingMaterial("EXPERIMENTAL causeway records", nil, 2*each)
	if err != nil {
		return Keys{}, err
	}
	if accepted {
		return c.keys(secrets[each:], secrets[:each]), nil
	}
	return c.keys(secrets[:each], secrets[each:]), nil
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
	return &conn{raw: raw, out: direction{secret: k.send, numbered: k.numbered}, in: direction{secret: k.receive, numbered: k.numbered}}
}

type direction struct {
	secret  []byte
	salt    [saltSize]byte
	records uint64
	aead    cipher.AEAD
	number  [nonceSize]byte

	numbered bool
	nonces   *digester // nil until this end has sealed a record under aead
}

// advance sets the cipher and the number for the next record.
func (d *direction) advance() {
	binary.BigEndian.PutUint64(d.number[4:], d.records)
	if d.records%recordsPerKey == 0 {
		d.aead, d.nonces = newGCM(derive(d.secret, "records", d.salt[:], d.number[:])), nil
	}
	d.records++
}

// sentNonce is how many bytes of a record its nonce takes.
func (d *direction) sentNonce() int {
	if d.numbered {
		return 0
	}
	return nonceSize
}

// seal fills all of the next record but its length.
func (d *direction) seal(record, plain []byte) {
	d.advance()
	if d.numbered {
		d.aead.Seal(record[:0], d.number[:], plain, nil)
		return
	}
	if d.nonces == nil {
		d.nonces = newDigester(derive(d.secret, "nonces", d.salt[:], d.number[:]))
	}
	nonce := record[:nonceSize]
	copy(nonce, d.nonces.digest(d.number[:], plain))
	d.aead.Seal(nonce, nonce, plain, d.number[:])
}

// open appends the text of the next record to dst.
func (d *direction) open(dst, nonce, sealed []byte) ([]byte, error) {
	d.advance()
	if d.numbered {
		return d.aead.Open(dst, d.number[:], sealed, nil)
	}
	return d.aead.Open(dst, nonce, sealed, d.number[:])
}

type conn struct {
	raw     Buffers
	out, in direction

	head [lengthSize + nonceSize]byte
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
		record := c.raw.Room(lengthSize + c.out.sentNonce() + len(plain) + Overhead)
		binary.BigEndian.PutUint16(record, uint16(len(plain)+Overhead))
		c.out.seal(record[lengthSize:], plain)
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
	head, err := c.raw.Next(c.head[:lengthSize+c.in.sentNonce()])
	if err != nil {
		return err
	}
	copy(c.head[:], head)
	size := int(binary.BigEndian.Uint16(head))
	if size <= Overhead || size > maxRecord+Overhead {
		return ErrBroken
	}
	c.record = buf.Get(size)
	sealed, err := c.raw.Next(c.record.B)
	if err != nil {
		return err
	}
	c.unread, err = c.in.open(c.record.B[:0], c.head[lengthSize:], sealed)
	if err != nil {
		return ErrBroken
	}
	return nil
}
