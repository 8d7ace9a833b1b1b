package link

import (
	"io"
	"slices"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/transport/seal"
)

// batch is a run of frames that wait to be encrypted.
type batch struct {
	plain  []byte // all that goes inside the connection's cipher
	bodies []outside
	size   int
	frames int
	// matters is set unless it has only bare pings, acks and their like.
	matters bool
}

// outside is a retained body that follows an offset of plain. If it is to be sealed, plain has its key just before.
type outside struct {
	at      int
	placing placing
	suite   seal.Suite
	body    buf.Buf
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// add appends a frame and returns its size.
func (b *batch) add(typ frameType, tag uint8, id uint64, header []byte, body buf.Buf) int {
	typ, suite := typ.split()
	u := unopenedNote(body)
	if u != nil {
		suite = u.suite
	}
	f := prefix{typ, suite, tag, id, uint32(len(header)), uint32(len(body.B))}
	b.plain = append(f.appendTo(b.plain), header...)
	switch f.placing() {
	case inside:
		b.plain = append(b.plain, body.B...)
	case sealed:
		var key seal.BodyKey // takeKey fills it in, with no lock held
		if u != nil {
			key = u.key
		}
		b.plain = append(b.plain, key[:]...)
		fallthrough
	case bare:
		b.bodies = append(b.bodies, outside{len(b.plain), f.placing(), suite, body.Retain()})
	}
	size := prefixSize + len(header) + len(body.B)
	b.size += size
	b.frames++
	b.matters = b.matters || size > prefixSize || typ == frameCall || typ == frameReply
	return size
}

// growAtFront makes room for n more bytes before all the frames.
func (b *batch) growAtFront(n int) {
	b.plain = slices.Insert(b.plain, 0, zeros[:n]...)
	for i := range b.bodies {
		b.bodies[i].at += n
	}
}

// encode puts the batch into a socket, which sends each burst that fills. Each batch may be encoded only once.
func (b *batch) encode(secured io.Writer, sock *socket) error {
	from := 0
	for _, out := range b.bodies {
		cipher := out.takeKey(b.plain)
		if err := encrypt(b.plain[from:out.at], secured, sock); err != nil {
			return err
		}
		if err := out.encode(cipher, sock); err != nil {
			return err
		}
		from = out.at
	}
	return encrypt(b.plain[from:], secured, sock)
}

// takeKey puts a new key in plain, and returns its cipher. It returns nil if the body goes as it is.
func (out outside) takeKey(plain []byte) *seal.Body {
	if out.placing == bare || unopenedNote(out.body) != nil {
		return nil
	}
	key := seal.NewBodyKey(out.suite, out.body.B)
	copy(plain[out.at-len(key):], key[:])
	return key.Cipher(out.suite)
}

func (out outside) encode(cipher *seal.Body, sock *socket) (err error) {
	counts := sock.loans.pool != nil && mayBeLent(out.placing, len(out.body.B))
	if counts {
		sock.loans.begun++
	}
	if u := unopenedNote(out.body); u != nil {
		if counts && u.lendable != nil && !sock.sendsSmall() && sock.loans.hasRoom() {
			return sock.lendUnopened(out.body, u.lendable)
		}
		return sock.gather(u.onWire(out.body.B))
	}
	at := 0
	if counts {
		if at, err = sock.lendSealed(cipher, out.body.B); err != nil {
			return err
		}
	}
	for ; at < len(out.body.B); at += segmentSize {
		segment := out.body.B[at:min(at+segmentSize, len(out.body.B))]
		if err := sock.makeRoom(len(segment)); err != nil {
			return err
		}
		sock.collect(func(held []byte) []byte {
			if cipher == nil {
				return append(held, segment...)
			}
			return cipher.Seal(held, at/segmentSize, segment)
		})
	}
	return nil
}

func encrypt(plain []byte, secured io.Writer, sock *socket) error {
	for part := range slices.Chunk(plain, 4*segmentSize) {
		if err := sock.makeRoom(len(part)); err != nil {
			return err
		}
		if _, err := secured.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) free() {
	for _, out := range b.bodies {
		out.body.Release()
	}
	if cap(b.plain) > 1<<20 {
		return
	}
	clear(b.bodies)
	*b = batch{plain: b.plain[:0], bodies: b.bodies[:0]}
	batches.Put(b)
}
