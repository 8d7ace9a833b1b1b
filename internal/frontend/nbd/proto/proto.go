// Package proto holds what the NBD server and client share: the numbers of the
// protocol's specification (doc/proto.md in NetworkBlockDevice/nbd).
package proto

import "encoding/binary"

// Order is the byte order of every number on the wire.
var Order = binary.BigEndian

// Magic numbers.
const (
	MagicInit        = 0x4e42444d41474943
	MagicOption      = 0x49484156454f5054
	MagicOptionReply = 0x3e889045565a9
	MagicRequest     = 0x25609513
	MagicSimple      = 0x67446698
	MagicChunk       = 0x668e33ef
)

// Handshake flags, which have the same positions in both directions.
const (
	FixedNewstyle = 1 << 0
	NoZeroes      = 1 << 1
)

// Option is a request in the handshake.
type Option uint32

// The options.
const (
	OptExportName      Option = 1
	OptAbort           Option = 2
	OptList            Option = 3
	OptStartTLS        Option = 5
	OptInfo            Option = 6
	OptGo              Option = 7
	OptStructuredReply Option = 8
	OptListMetaContext Option = 9
	OptSetMetaContext  Option = 10
)

// Reply is the type of an answer to an option.
type Reply uint32

// The replies. Errors have the RepError bit.
const (
	RepAck            Reply = 1
	RepServer         Reply = 2
	RepInfo           Reply = 3
	RepMetaContext    Reply = 4
	RepError          Reply = 1 << 31
	RepErrUnsupported       = RepError | 1
	RepErrPolicy            = RepError | 2
	RepErrInvalid           = RepError | 3
	RepErrTLSRequired       = RepError | 5
	RepErrUnknown           = RepError | 6
	RepErrTooBig            = RepError | 9
)

// Kinds of RepInfo.
const (
	InfoExport    = 0
	InfoBlockSize = 3
)

// Transmission flags.
const (
	HasFlags        = 1 << 0
	ReadOnly        = 1 << 1
	SendFlush       = 1 << 2
	SendFUA         = 1 << 3
	SendTrim        = 1 << 5
	SendWriteZeroes = 1 << 6
	SendDF          = 1 << 7
	CanMultiConn    = 1 << 8
	SendFastZero    = 1 << 11
)

// Command is the type of a request in the transmission phase.
type Command uint16

// The commands.
const (
	CmdRead        Command = 0
	CmdWrite       Command = 1
	CmdDisconnect  Command = 2
	CmdFlush       Command = 3
	CmdTrim        Command = 4
	CmdWriteZeroes Command = 6
	CmdBlockStatus Command = 7
)

// Flags modify a command.
type Flags uint16

// The command flags.
const (
	FlagFUA      Flags = 1 << 0
	FlagNoHole   Flags = 1 << 1
	FlagDF       Flags = 1 << 2
	FlagReqOne   Flags = 1 << 3
	FlagFastZero Flags = 1 << 4
)

// Chunks of a structured reply: the flag that marks the last, and the types.
const (
	ChunkDone = 1 << 0

	ChunkNone        = 0
	ChunkData        = 1
	ChunkBlockStatus = 5
	ChunkError       = 1<<15 | 1
)

// The metadata contexts, and the states that they give an extent.
const (
	AllocationContext = "base:allocation"

	StateHole = 1 << 0
	StateZero = 1 << 1

	// DirtyContext is QEMU's. It is followed by a name.
	DirtyContext = "qemu:dirty-bitmap:"

	StateDirty = 1 << 0
)

// HeaderSize is the length of an encoded Header.
const HeaderSize = 28

// Header is a request without its payload.
type Header struct {
	Flags   Flags
	Command Command
	Cookie  uint64
	Offset  uint64
	Length  uint32
}

// Append encodes h after b.
func (h Header) Append(b []byte) []byte {
	b = Order.AppendUint32(b, MagicRequest)
	b = Order.AppendUint16(b, uint16(h.Flags))
	b = Order.AppendUint16(b, uint16(h.Command))
	b = Order.AppendUint64(b, h.Cookie)
	b = Order.AppendUint64(b, h.Offset)
	return Order.AppendUint32(b, h.Length)
}

// ParseHeader decodes a request, and reports whether its magic number is right.
func ParseHeader(b *[HeaderSize]byte) (Header, bool) {
	return Header{
		Flags:   Flags(Order.Uint16(b[4:])),
		Command: Command(Order.Uint16(b[6:])),
		Cookie:  Order.Uint64(b[8:]),
		Offset:  Order.Uint64(b[16:]),
		Length:  Order.Uint32(b[24:]),
	}, Order.Uint32(b[:]) == MagicRequest
}

// AppendOption encodes an option after b.
func AppendOption(b []byte, option Option, data []byte) []byte {
	b = Order.AppendUint64(b, MagicOption)
	b = Order.AppendUint32(b, uint32(option))
	return AppendString(b, string(data))
}

// AppendString encodes s after b, preceded by its length.
func AppendString(b []byte, s string) []byte {
	return append(Order.AppendUint32(b, uint32(len(s))), s...)
}
