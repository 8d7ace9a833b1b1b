package store

import "causeway/internal/base/disk"

// A batch of records is cut into sectors that each carry a checksum, because a
// power loss leaves each sector either old or new. A batch with an old sector
// was never finished, so nobody was told of it. A batch with no old sector but
// a wrong one was finished and has rotted, even if it is the journal's last.
//
// Rot often reads as zeros, so those must not pass for an old sector. Space is
// therefore filled with sectors of no batch before a batch goes there, up to one
// block past its end, where a restart will look for the next.
const (
	sectorSize    = 512
	sectorHeader  = 20
	sectorPayload = sectorSize - sectorHeader
)

// position is where a batch starts in the journal, and its number.
type position struct {
	file int // 0 or 1
	off  int64
	seq  uint64 // from 1
}

// label is repeated in each sector of a batch. sum tells a batch from a torn
// attempt with the same number that came before a restart.
type label struct {
	seq         uint64
	length, sum uint32
}

// framedSize returns the space that n bytes of records take. Whole disk blocks,
// so that no later write touches a block that holds an acknowledged batch.
func framedSize(n int) int {
	const perBlock = disk.Alignment / sectorSize * sectorPayload
	return (n + perBlock - 1) / perBlock * disk.Alignment
}

func sectorSum(sector []byte, file int, off int64) uint32 {
	return checksum(uint32(off/sectorSize)<<1|uint32(file), sector[4:sectorSize])
}

// frame fills out, of framedSize(len(batch)) bytes, for writing at a position.
func frame(out, batch []byte, at position) {
	frameAs(label{at.seq, uint32(len(batch)), checksum(0, batch)}, out, batch, at)
}

// fillerLabel is that of no batch. Its sum keeps a sector from being all zeros.
var fillerLabel = label{sum: 1}

func frameAs(l label, out, batch []byte, at position) {
	for i := 0; i < len(out); i += sectorSize {
		sector := out[i : i+sectorSize]
		le.PutUint64(sector[4:], l.seq)
		le.PutUint32(sector[12:], l.length)
		le.PutUint32(sector[16:], l.sum)
		n := copy(sector[sectorHeader:], batch)
		clear(sector[sectorHeader+n:])
		batch = batch[n:]
		le.PutUint32(sector, sectorSum(sector, at.file, at.off+int64(i)))
	}
}

// readLabel returns the label of the sector that data starts with.
func readLabel(data []byte, file int, off int64) (l label, sound bool) {
	return label{le.Uint64(data[4:]), le.Uint32(data[12:]), le.Uint32(data[16:])},
		le.Uint32(data) == sectorSum(data, file, off)
}

// unframe appends to batch the records at a position, given a function that
// returns up to n bytes of the file from there. It returns nil if no batch
// with the position's number was finished there.
func unframe(batch []byte, at position, read func(n int) ([]byte, error)) ([]byte, error) {
	rotten := func() error {
		return damaged("batch %d at byte %d of %s has rotted", at.seq, at.off, journalName(at.file))
	}
	data, err := read(disk.Alignment)
	if err != nil || len(data) < disk.Alignment {
		return nil, err
	}
	var want label
	for i, sound := 0, false; !sound; i += sectorSize {
		if i == len(data) {
			return nil, rotten()
		}
		want, sound = readLabel(data[i:], at.file, at.off+int64(i))
	}
	if want.seq != at.seq || want.length == 0 {
		return nil, nil
	}
	size := framedSize(int(want.length))
	if data, err = read(size); err != nil {
		return nil, err
	}
	whole := len(data) == size // the file's space is durable before a batch goes there
	for i := 0; i+sectorSize <= len(data); i += sectorSize {
		l, sound := readLabel(data[i:], at.file, at.off+int64(i))
		if sound && l != want {
			return nil, nil
		}
		whole = whole && sound
		batch = append(batch, data[i+sectorHeader:i+sectorSize]...)
	}
	if !whole || checksum(0, batch[:want.length]) != want.sum {
		return nil, rotten()
	}
	return batch[:want.length], nil
}
