package deputylog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// FormatVersion is in every entry, and in the file of reliefs.
const FormatVersion = 1

const (
	filePrefix = "deputy-"
	// reliefsFile has the highest epoch in which this server has given a relief.
	reliefsFile = filePrefix + "reliefs"
	// packedFile has the live entries of a file, until it takes that file's name.
	packedFile = filePrefix + "packed"
	// headerSize is the length of an entry before its change: a checksum of all the rest, the
	// version, the change's length, the log's unit and epoch, and the mark.
	headerSize = 4 + 4 + 4 + 8 + 8 + wire.ReceiptSize
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Owns reports whether a file of this name may be overwritten or removed.
func Owns(name string) bool {
	_, isSegment := segmentNumber(name)
	name = strings.TrimSuffix(name, ".tmp")
	return isSegment || name == reliefsFile || name == packedFile
}

func segmentName(number uint64) string { return fmt.Sprintf("%s%012d", filePrefix, number) }

func segmentNumber(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, filePrefix), 10, 64)
	return number, err == nil && name == segmentName(number)
}

// Name tells a log from all others: it is the unit's, from the epoch that named its deputy.
type Name struct {
	Unit  cluster.UnitID
	Named cluster.Epoch
}

// entry is a change, or with none, the beginning of a log.
type entry struct {
	Name
	mark    wire.Receipt
	version uint32
	size    int
	change  []byte
}

// condition is what parseEntry has found.
type condition uint8

const (
	sound condition = iota
	// unfinished means that the file ends before the entry does. Rot does not shorten a file, so the entry never was durable.
	unfinished
	// A damaged entry is torn, or has rotted since it was durable. Nothing tells which.
	// damagedChange still has a known size, and damagedHeader has not.
	damagedChange
	damagedHeader
)

// appendEntry encodes an entry whose change is in two parts.
func appendEntry(b []byte, name Name, mark wire.Receipt, header, data []byte) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, 0), FormatVersion), uint32(len(header)+len(data)))
	b = mark.Append(le.AppendUint64(le.AppendUint64(b, uint64(name.Unit)), uint64(name.Named)))
	b = append(append(b, header...), data...)
	le.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b
}

// parseEntry decodes the entry at the start of b.
//
// One checksum covers header and change, so it cannot say which has rotted. But a change repeats its own length and
// its unit. Where the checksum fails, or the file ends, a field is believed only if both say the same.
func parseEntry(b []byte) (e entry, _ condition) {
	if len(b) < headerSize {
		return e, unfinished
	}
	e.version, e.size = le.Uint32(b[4:]), headerSize+int(le.Uint32(b[8:]))
	e.Name = Name{cluster.UnitID(le.Uint64(b[12:])), cluster.Epoch(le.Uint64(b[20:]))}
	fits := e.size <= len(b)
	if fits {
		e.mark, e.change = wire.ParseReceipt(b[:headerSize]), b[headerSize:e.size]
		if le.Uint32(b) == crc32.Checksum(b[4:e.size], castagnoli) {
			return e, sound
		}
	}
	switch ownSize, known := wire.LoggedSize(b[headerSize:]); {
	case !known && !fits: // too few bytes are left for any change
		return e, unfinished
	case !known || headerSize+ownSize != int64(e.size):
		return e, damagedHeader
	case !fits:
		return e, unfinished
	}
	return e, damagedChange
}

// looksLikeChange is a cheap test that every sound entry with a change passes.
func looksLikeChange(b []byte) bool {
	if len(b) < headerSize || le.Uint32(b[4:]) != FormatVersion {
		return false
	}
	ownSize, known := wire.LoggedSize(b[headerSize:])
	return known && ownSize == int64(le.Uint32(b[8:]))
}

// logged decodes the entry's change. It is zero if the entry begins a log.
func (e *entry) logged() (change wire.LoggedChange) {
	_, _ = change.Cut(e.change)
	return change
}

// reliefs is the content of reliefsFile.
type reliefs struct {
	Version int
	Highest cluster.Epoch
}
