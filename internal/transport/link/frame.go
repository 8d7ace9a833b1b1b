package link

import (
	"encoding/binary"
	"io"
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
)

// MaxBody bounds the body of a call or reply. One that is larger, or whose
// header is over its sender's limit, is answered wire.Invalid.
const MaxBody = 1<<20 + 64<<10

func maxHeader(sender cluster.Role) uint32 {
	if sender == cluster.Manager {
		return 64 << 20
	}
	return 4 << 20
}

// frameType numbers are part of the wire format.
type frameType uint8

const (
	frameHello   frameType = 1 // id: wire.Version; tag: a purpose; header: whom to relay to, or else a nonce; body: padding
	frameWelcome frameType = 2 // id: wire.Version; tag: a wire.Code; header: a nonce; body: as much padding
	frameCall    frameType = 3 // tag: a wire.Kind
	frameReply   frameType = 4 // tag: a wire.Code
	framePing    frameType = 5 // body: padding
	framePong    frameType = 6 // body: as much padding
	frameAck     frameType = 7 // the accepting end is getting bytes, or is holding them back on purpose
	frameSeek    frameType = 8 // header: a name. Do you reach that node?
	frameOffer   frameType = 9 // header: a name. I do.

	frameWho       frameType = 10 // Which servers and gateways do you know?
	frameDirectory frameType = 11 // header: their addresses, in CBOR
)

const (
	prefixSize = 18
	maxName    = 255

	// A small probe outgrows a jumbo frame. A large one fills the largest
	// packet that segmentation offload builds, and spans enough ordinary
	// packets for a lossy path to lose a race.
	smallProbe = 9 << 10
	largeProbe = 64 << 10
)

var zeros [largeProbe]byte

func padding(n uint32) buf.Buf { return buf.Buf{B: zeros[:n]} }

// prefix starts every frame. The header and then the body follow it.
type prefix struct {
	typ          frameType
	tag          uint8
	id           uint64
	header, body uint32 // lengths
}

func (f prefix) appendTo(b []byte) []byte {
	b = append(b, byte(f.typ), f.tag)
	b = binary.LittleEndian.AppendUint64(b, f.id)
	b = binary.LittleEndian.AppendUint32(b, f.header)
	return binary.LittleEndian.AppendUint32(b, f.body)
}

func (f prefix) size() int64 { return int64(f.header) + int64(f.body) }

// frameReader parses the frames of one secured connection.
type frameReader struct {
	from    io.Reader
	scratch [prefixSize]byte
}

func (r *frameReader) prefix() (prefix, error) {
	b := r.scratch[:]
	_, err := io.ReadFull(r.from, b)
	return prefix{
		typ: frameType(b[0]), tag: b[1], id: binary.LittleEndian.Uint64(b[2:]),
		header: binary.LittleEndian.Uint32(b[10:]), body: binary.LittleEndian.Uint32(b[14:]),
	}, err
}

// payload reads the rest of a frame whose lengths the caller has checked. The header reuses space.
func (r *frameReader) payload(f prefix, space []byte) ([]byte, buf.Buf, error) {
	header := append(space[:0], make([]byte, f.header)...)
	if _, err := io.ReadFull(r.from, header); err != nil {
		return nil, buf.Buf{}, err
	}
	body := buf.Get(int(f.body))
	if _, err := io.ReadFull(r.from, body.B); err != nil {
		body.Release()
		return nil, buf.Buf{}, err
	}
	return header, body, nil
}

// control reads the rest of a frame that carries at most a name and padding.
func (r *frameReader) control(f prefix) (name string, err error) {
	if f.header > maxName || f.body > largeProbe {
		return "", errProtocol
	}
	header, body, err := r.payload(f, nil)
	body.Release()
	return string(header), err
}

func (r *frameReader) skip(f prefix) error {
	_, err := io.CopyN(io.Discard, r.from, f.size())
	return err
}

// reusable returns b emptied, unless it is too large to be worth keeping.
func reusable(b []byte) []byte {
	if cap(b) > 1<<10 {
		return nil
	}
	return b[:0]
}

// copyLimit is the largest body that is cheaper to copy than to give a TLS record of its own.
const copyLimit = 8 << 10

// batch is a run of frames that wait to be encrypted.
type batch struct {
	plain  []byte
	bodies []insert
	size   int
	frames int
}

// insert is a retained body that belongs at an offset of plain.
type insert struct {
	at   int
	body buf.Buf
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// add appends a frame and returns its size.
func (b *batch) add(typ frameType, tag uint8, id uint64, header []byte, body buf.Buf) int {
	f := prefix{typ, tag, id, uint32(len(header)), uint32(len(body.B))}
	b.plain = append(f.appendTo(b.plain), header...)
	if len(body.B) <= copyLimit {
		b.plain = append(b.plain, body.B...)
	} else {
		b.bodies = append(b.bodies, insert{len(b.plain), body.Retain()})
	}
	size := prefixSize + len(header) + len(body.B)
	b.size += size
	b.frames++
	return size
}

// each passes the batch's bytes to write, in order.
func (b *batch) each(write func([]byte) error) error {
	from := 0
	for _, in := range b.bodies {
		if err := write(b.plain[from:in.at]); err != nil {
			return err
		}
		if err := write(in.body.B); err != nil {
			return err
		}
		from = in.at
	}
	return write(b.plain[from:])
}

func (b *batch) free() {
	for _, in := range b.bodies {
		in.body.Release()
	}
	if cap(b.plain) > 1<<20 {
		return
	}
	clear(b.bodies)
	*b = batch{plain: b.plain[:0], bodies: b.bodies[:0]}
	batches.Put(b)
}
