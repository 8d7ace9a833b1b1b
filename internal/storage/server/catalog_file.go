package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"causeway/internal/base/disk"
)

// The catalog's file is a header and a run of records. The first record is a whole catalog, and each other an edit.
//
// A record is synced before the header counts it, and the header lies in one sector, which a disk writes whole. So a power
// cut leaves the last catalog or the next. And a bad checksum is always rot, never an unfinished write, so the whole file is
// then given up. To stop at the last good record would bring back an older catalog, which may list data that has been deleted.
//
// Another program may fill the disk. So a new catalog overwrites a spare, which is then swapped in, and both files keep
// room beyond their records. An edit that finds no more room is followed by a new catalog, which needs none until it has doubled.

const (
	catalogMagic = "causeway catalog"
	// The file is written anew once its edits outweigh its first record and leastEdits. So all that is
	// written is in proportion to the edits. It is also written anew after rewriteAfter, which repairs any rot.
	leastEdits   = 64 << 10
	rewriteAfter = time.Hour
	catalogSpare = catalogFile + ".tmp"
	leastRoom    = 16 << 10
)

// catalogHeader follows catalogMagic, and describes the records that count. Each begins with its own length, in 4 bytes.
type catalogHeader struct {
	Length uint64
	Sum    uint32
}

func (h catalogHeader) encode() []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64([]byte(catalogMagic), h.Length), h.Sum)
}

// with returns the header that counts one more record, and that record as it is stored.
func (h catalogHeader) with(record []byte) (_ catalogHeader, framed []byte) {
	framed = append(binary.LittleEndian.AppendUint32(nil, uint32(len(record))), record...)
	return catalogHeader{h.Length + uint64(len(framed)), crc32.Update(h.Sum, crc32.IEEETable, framed)}, framed
}

// catalogRecords returns nil for a file that is damaged, or of another kind.
func catalogRecords(file []byte) (records [][]byte) {
	var h catalogHeader
	rest, marked := bytes.CutPrefix(file, []byte(catalogMagic))
	n, err := binary.Decode(rest, binary.LittleEndian, &h)
	rest = rest[n:]
	if !marked || err != nil || h.Length > uint64(len(rest)) || crc32.ChecksumIEEE(rest[:h.Length]) != h.Sum {
		return nil
	}
	for rest = rest[:h.Length]; len(rest) > 0; {
		var size uint32
		n, err := binary.Decode(rest, binary.LittleEndian, &size)
		if err != nil || int(size) > len(rest)-n {
			return nil
		}
		records, rest = append(records, rest[n:][:size]), rest[n:][size:]
	}
	return records
}

// catalogWriter writes the file.
type catalogWriter struct {
	header catalogHeader
	// first is the length of the first record, and begun when it was written.
	first uint64
	begun time.Time
}

func (w *catalogWriter) rewriteDue() bool {
	return w.header.Length-w.first > max(w.first, leastEdits) || time.Since(w.begun) > rewriteAfter
}

// replace makes a new file of one record.
func (w *catalogWriter) replace(fsys disk.FS, record []byte) error {
	header, framed := catalogHeader{}.with(record)
	*w = catalogWriter{header, header.Length, time.Now()}
	data := append(header.encode(), framed...)
	data = append(data, make([]byte, -len(data)&(disk.Alignment-1))...) // whole pages are written without reading a bad sector
	room := max(2*int64(len(data)), leastRoom)
	if err := fsys.SyncDir(); err != nil { // or a power cut could undo the last swap, and make the spare the catalog
		return err
	}
	err := withCatalogSpare(fsys, func(f disk.File) error {
		_ = f.Allocate(0, room) // the write may fit without it
		return writeSynced(f, data, 0)
	})
	if err != nil {
		return err
	}
	if err := fsys.Exchange(catalogSpare, catalogFile); err != nil {
		return err
	}
	if err := fsys.SyncDir(); err != nil {
		return err
	}
	_ = withCatalogSpare(fsys, func(f disk.File) error { return f.Allocate(0, room) }) // the next catalog tries again
	return nil
}

// withCatalogSpare removes a spare that has failed for any reason but space, since its blocks may be bad.
func withCatalogSpare(fsys disk.FS, use func(disk.File) error) error {
	f, err := disk.OpenOrCreate(fsys, catalogSpare)
	if err != nil {
		return err
	}
	if err = errors.Join(use(f), f.Close()); err != nil && !errors.Is(err, disk.ErrFull) {
		return errors.Join(err, fsys.Remove(catalogSpare))
	}
	return err
}

var errOtherCatalog = errors.New("the catalog is not the one that this process last saved")

// add appends a record. After an error, only replace may follow.
func (w *catalogWriter) add(fsys disk.FS, record []byte) (err error) {
	f, err := fsys.Open(catalogFile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	last := w.header.encode()
	found := make([]byte, len(last))
	if _, err := f.ReadAt(found, 0); err != nil {
		return err
	}
	if !bytes.Equal(found, last) { // the disk or the memory has been reverted
		return errOtherCatalog
	}
	end := int64(len(last)) + int64(w.header.Length)
	header, framed := w.header.with(record)
	w.header = header
	if err := writeSynced(f, framed, end); err != nil {
		return err
	}
	return writeSynced(f, header.encode(), 0)
}

func writeSynced(f disk.File, data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}
