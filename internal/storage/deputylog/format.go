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
	// headerSize is the length of an entry before its change: a checksum of the rest of the header,
	// the version, the change's length and checksum, the log's unit and epoch, and the mark.
	headerSize = 4 + 4 + 4 + 4 + 8 + 8 + wire.ReceiptSize
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Owns reports whether a file of this name may be overwritten or removed.
func Owns(name string) bool {
	_, isSegment := segmentNumber(name)
	return isSegment || strings.TrimSuffix(name, ".tmp") == reliefsFile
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
	// A damaged change or header is torn, or has rotted since it was durable. Nothing tells which.
	damagedChange
	damagedHeader
)

// appendEntry encodes an entry whose change is in two parts.
func appendEntry(b []byte, name Name, mark wire.Receipt, header, data []byte) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, 0), FormatVersion), uint32(len(header)+len(data)))
	b = le.AppendUint32(b, crc32.Update(crc32.Checksum(header, castagnoli), castagnoli, data))
	b = mark.Append(le.AppendUint64(le.AppendUint64(b, uint64(name.Unit)), uint64(name.Named)))
	le.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return append(append(b, header...), data...)
}

// parseEntry decodes the entry at the start of b. Of one whose change is damaged, all else can be believed.
func parseEntry(b []byte) (e entry, _ condition) {
	if len(b) < headerSize {
		return e, unfinished
	}
	if le.Uint32(b) != crc32.Checksum(b[4:headerSize], castagnoli) {
		return e, damagedHeader
	}
	e.version, e.size = le.Uint32(b[4:]), headerSize+int(le.Uint32(b[8:]))
	if e.size > len(b) {
		return e, unfinished
	}
	e.Name = Name{cluster.UnitID(le.Uint64(b[16:])), cluster.Epoch(le.Uint64(b[24:]))}
	e.mark, e.change = wire.ParseReceipt(b[:headerSize]), b[headerSize:e.size]
	if le.Uint32(b[12:]) != crc32.Checksum(e.change, castagnoli) {
		return e, damagedChange
	}
	return e, sound
}

// reliefs is the content of reliefsFile.
type reliefs struct {
	Version int
	Highest cluster.Epoch
}
