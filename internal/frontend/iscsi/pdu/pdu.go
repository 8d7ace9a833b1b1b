// Package pdu is iSCSI's framing, from section 11 of RFC 7143: headers, padding, digests and text.
package pdu

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// Order is the byte order of every number but a digest.
var Order = binary.BigEndian

// Opcode says what a PDU is.
type Opcode uint8

// What an initiator sends.
const (
	NopOut         Opcode = 0x00
	Command        Opcode = 0x01
	TaskManagement Opcode = 0x02
	Login          Opcode = 0x03
	Text           Opcode = 0x04
	DataOut        Opcode = 0x05
	Logout         Opcode = 0x06
)

// What a target sends.
const (
	NopIn                  Opcode = 0x20
	Response               Opcode = 0x21
	TaskManagementResponse Opcode = 0x22
	LoginResponse          Opcode = 0x23
	TextResponse           Opcode = 0x24
	DataIn                 Opcode = 0x25
	LogoutResponse         Opcode = 0x26
	ReadyToTransfer        Opcode = 0x31
	AsyncMessage           Opcode = 0x32
	Reject                 Opcode = 0x3f
)

// Immediate is a bit of a header's first byte.
const Immediate = 0x40

// Bits of its second byte. Each PDU has some of them.
const (
	Final     = 0x80 // in a login: go to the next stage
	Continue  = 0x40 // the text goes on in the next PDU
	Reads     = 0x40
	Writes    = 0x20
	Overflow  = 0x04
	Underflow = 0x02
	HasStatus = 0x01
)

// Field is the offset of a 32-bit number in a header.
type Field int

// The fields. Each PDU has some of them.
const (
	TaskTag        Field = 16
	TransferTag    Field = 20
	ExpectedLength Field = 20
	ReferencedTag  Field = 20
	CmdSN          Field = 24
	StatSN         Field = 24
	ExpStatSN      Field = 28
	ExpCmdSN       Field = 28
	MaxCmdSN       Field = 32
	ReferencedSN   Field = 32
	DataSN         Field = 36 // also an R2T's number, and a response's count of those or of Data-Ins
	BufferOffset   Field = 40
	Residual       Field = 44
	DesiredLength  Field = 44
)

// NoTag is the reserved value of a tag.
const NoTag = 0xffffffff

// HeaderSize is the length of a basic header segment.
const HeaderSize = 48

// Header is a basic header segment.
type Header [HeaderSize]byte

// New returns a header for a task.
func New(op Opcode, flags byte, task uint32) Header {
	h := Header{byte(op), flags}
	h.Set(TaskTag, task)
	return h
}

// Opcode returns what the PDU is.
func (h *Header) Opcode() Opcode { return Opcode(h[0] & 0x3f) }

// IsImmediate reports whether a request takes no command number.
func (h *Header) IsImmediate() bool { return h[0]&Immediate != 0 }

// Has reports whether a bit of the second byte is set.
func (h *Header) Has(flag byte) bool { return h[1]&flag != 0 }

// DataLength returns the length of the data segment, without its padding.
func (h *Header) DataLength() int { return int(Order.Uint32(h[4:]) & 0xffffff) }

// LUN returns the logical unit's number, as it is encoded.
func (h *Header) LUN() uint64 { return Order.Uint64(h[8:]) }

// RandomID is the type of a session's ID that was drawn at random. It is the top two bits of a login's ninth byte.
const RandomID = 0x80

// HasRandomID reports whether a login's session has an ID of that type.
func (h *Header) HasRandomID() bool { return h[8]&0xc0 == RandomID }

// Get returns a field.
func (h *Header) Get(f Field) uint32 { return Order.Uint32(h[f:]) }

// Set changes a field.
func (h *Header) Set(f Field, value uint32) { Order.PutUint32(h[f:], value) }

// ErrDigest means that a PDU was damaged on its way.
var ErrDigest = errors.New("a PDU does not match its digest")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum adds bytes to a digest, which starts at zero.
func Sum(sum uint32, p []byte) uint32 { return crc32.Update(sum, castagnoli, p) }

var padding [3]byte

func paddingFor(length int) []byte { return padding[:-length&3] }

// Digests says which ones a connection uses.
type Digests struct{ Header, Data bool }

// Size returns the length of the whole PDU that has a header.
func (d Digests) Size(h *Header) int {
	size := HeaderSize + 4*int(h[4]) + h.DataLength() + len(paddingFor(h.DataLength()))
	if d.Header {
		size += crc32.Size
	}
	if d.Data && h.DataLength() > 0 {
		size += crc32.Size
	}
	return size
}

// AppendHeader adds what comes before a data segment of this length.
func (d Digests) AppendHeader(b []byte, h *Header, length int) []byte {
	Order.PutUint32(h[4:], uint32(length))
	b = append(b, h[:]...)
	if d.Header {
		b = binary.LittleEndian.AppendUint32(b, Sum(0, b[len(b)-HeaderSize:]))
	}
	return b
}

// AppendTrailer adds what comes after a data segment. Its Sum is needed only with data digests.
func (d Digests) AppendTrailer(b []byte, length int, sum uint32) []byte {
	b = append(b, paddingFor(length)...)
	if d.Data && length > 0 {
		b = binary.LittleEndian.AppendUint32(b, Sum(sum, paddingFor(length)))
	}
	return b
}

// Append adds a whole PDU.
func (d Digests) Append(b []byte, h *Header, data []byte) []byte {
	b = append(d.AppendHeader(b, h, len(data)), data...)
	return d.AppendTrailer(b, len(data), Sum(0, b[len(b)-len(data):]))
}

// Reader reads PDUs. After each Next comes one of Segment, Finish or Skip.
type Reader struct {
	From io.Reader
	Digests
	// Last is the header that Next has read.
	Last    Header
	scratch [4]byte
}

// Next reads a header. Additional header segments are dropped: they serve only commands that no disk needs.
func (r *Reader) Next() error {
	if _, err := io.ReadFull(r.From, r.Last[:]); err != nil {
		return err
	}
	var additional []byte
	if words := int(r.Last[4]); words > 0 {
		additional = make([]byte, 4*words)
		if _, err := io.ReadFull(r.From, additional); err != nil {
			return err
		}
	}
	if !r.Header {
		return nil
	}
	return r.check(Sum(Sum(0, r.Last[:]), additional))
}

func (r *Reader) check(sum uint32) error {
	if _, err := io.ReadFull(r.From, r.scratch[:]); err != nil {
		return err
	}
	if binary.LittleEndian.Uint32(r.scratch[:]) != sum {
		return ErrDigest
	}
	return nil
}

// Segment reads the data segment into new memory. The caller has checked its length.
func (r *Reader) Segment() ([]byte, error) {
	data := make([]byte, r.Last.DataLength())
	if _, err := io.ReadFull(r.From, data); err != nil {
		return nil, err
	}
	return data, r.Finish(data)
}

// Finish reads the rest of a data segment whose start the caller has read from From, and checks all of it.
func (r *Reader) Finish(start []byte) error {
	length := r.Last.DataLength()
	if length == 0 {
		return nil
	}
	var sum uint32
	if r.Data {
		sum = Sum(0, start)
	}
	if rest := length - len(start) + len(paddingFor(length)); rest > 0 {
		dropped := make([]byte, min(rest, 4096))
		for ; rest > 0; rest -= len(dropped) {
			dropped = dropped[:min(rest, len(dropped))]
			if _, err := io.ReadFull(r.From, dropped); err != nil {
				return err
			}
			sum = Sum(sum, dropped)
		}
	}
	if !r.Data {
		return nil
	}
	return r.check(sum)
}

// Skip drops the data segment.
func (r *Reader) Skip() error { return r.Finish(nil) }
