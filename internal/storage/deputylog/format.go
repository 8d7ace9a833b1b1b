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
	mark   wire.Receipt
	change []byte
}

// appendEntry encodes an entry whose change is in two parts.
func appendEntry(b []byte, name Name, mark wire.Receipt, header, data []byte) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, 0), FormatVersion), uint32(len(header)+len(data)))
	b = mark.Append(le.AppendUint64(le.AppendUint64(b, uint64(name.Unit)), uint64(name.Named)))
	b = append(append(b, header...), data...)
	le.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b
}

// parseEntry decodes the entry at the start of b. It reports false if that is torn or damaged.
func parseEntry(b []byte) (e entry, version uint32, sound bool) {
	if len(b) < headerSize {
		return e, 0, false
	}
	size := headerSize + int64(le.Uint32(b[8:]))
	if size > int64(len(b)) || le.Uint32(b) != crc32.Checksum(b[4:size], castagnoli) {
		return e, 0, false
	}
	e.Name = Name{cluster.UnitID(le.Uint64(b[12:])), cluster.Epoch(le.Uint64(b[20:]))}
	e.mark, e.change = wire.ParseReceipt(b[:headerSize]), b[headerSize:size]
	return e, le.Uint32(b[4:]), true
}

// sizeOfDamaged returns the length of an entry that is not sound, if its header still looks like one.
func sizeOfDamaged(b []byte) (size int, known bool) {
	if len(b) < headerSize || le.Uint32(b[4:]) != FormatVersion {
		return 0, false
	}
	size = headerSize + int(le.Uint32(b[8:]))
	return size, size <= len(b)
}

// lastAgreed returns the number of the last change that the primary knew to be durable everywhere, as it ordered this one.
func (e *entry) lastAgreed() uint64 {
	var c wire.LoggedChange
	if _, code := c.Cut(e.change); code != wire.OK {
		return 0
	}
	return c.Head.Seq - min(c.Head.Seq, uint64(c.Unagreed)+1)
}

// reliefs is the content of reliefsFile.
type reliefs struct {
	Version int
	Highest cluster.Epoch
}
