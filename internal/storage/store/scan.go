package store

import (
	"bytes"

	"causeway/internal/base/disk"
)

// scan calls f with each finished batch from a position on, and leaves next after the last.
func (j *journal) scan(from position, p phase, f func(batch []byte) error) error {
	var batch []byte
	j.next = from
	look := func(file int) window { return window{file: &j.files[file], zerosAreFiller: p == unfilled} }
	for at, w := from, look(from.file); ; {
		found, err := w.batch(batch[:0], at)
		switch {
		case err != nil && p != stopped:
			return err
		case found != nil:
			batch = found
			at.off += int64(framedSize(len(batch)))
			at.seq++
			j.next = at
			if err := f(batch); err != nil {
				return err
			}
		case at.file == from.file:
			at.file, at.off = 1-at.file, 0
			w = look(at.file)
		default:
			return nil
		}
	}
}

// checkEnd makes sure that scan stopped at the journal's end and not at a gap. Batches are
// written one at a time, so none can be numbered beyond the first unfinished one.
//
// It also finds how far each file is filled. A sector that is unreadable or wrong ends
// that, so it is written again before a batch relies on it.
func (j *journal) checkEnd() error {
	for file := range j.files {
		f := &j.files[file]
		w, used := window{file: f}, int64(0)
		if file == j.next.file {
			used = j.next.off
		}
		f.filled = f.size
		for off := int64(0); off < f.size; off += sectorSize {
			sector, inRoom := w.read(off, sectorSize), used <= off && off < f.filled
			if !inRoom && le.Uint64(sector[4:]) <= j.next.seq {
				continue
			}
			switch l, sound := readLabel(sector, file, off); {
			case sound && l.seq > j.next.seq:
				return damaged("the journal has batch %d but not batch %d", l.seq, j.next.seq)
			case !sound && inRoom:
				f.filled = pageOf(off)
			}
		}
	}
	return nil
}

// window reads a journal file forwards in large pieces.
type window struct {
	file           *journalFile
	zerosAreFiller bool
	off            int64
	data           []byte
	// failed has the error of each sector in data that could not be read, by its offset.
	failed map[int64]error
}

// batch is unframe for this file. A batch that lacks only what could not be read is not called damaged, since the error may pass.
func (w *window) batch(into []byte, at position) ([]byte, error) {
	end := at.off
	found, err := unframe(into, at, func(n int) ([]byte, error) {
		end = at.off + int64(n)
		return w.read(at.off, n), nil
	})
	for off := at.off; err != nil && off < end; off += sectorSize {
		if failure := w.failed[off]; failure != nil {
			return nil, unreadable(journalName(at.file), failure)
		}
	}
	return found, err
}

var blankSector [sectorSize]byte

// read returns n bytes at off, or fewer at the file's end. A sector that cannot be read is given as zeros, which are never sound.
func (w *window) read(off int64, n int) []byte {
	rest := max(0, w.file.size-off)
	want := min(int64(n), rest)
	if off < w.off || off+want > w.off+int64(len(w.data)) {
		size := min(max(want, 256<<10), rest)
		if int64(cap(w.data)) < size {
			w.data = make([]byte, size)
		}
		w.off, w.data, w.failed = off, w.data[:size], map[int64]error{}
		w.load(w.data, off)
	}
	return w.data[off-w.off:][:want]
}

// load reads a range. If that fails it reads each block, and each sector of a block that fails.
func (w *window) load(p []byte, off int64) {
	if n, _ := w.file.ReadAt(p, off); n == len(p) {
		w.fillZeros(p, off)
		return
	}
	for at := 0; at < len(p); at += disk.Alignment {
		w.loadBlock(p[at:][:disk.Alignment], off+int64(at))
	}
}

func (w *window) loadBlock(p []byte, off int64) {
	n, err := w.file.ReadAt(p, off)
	for at := 0; at < len(p); at += sectorSize {
		sector, pos := p[at:][:sectorSize], off+int64(at)
		if n == len(p) || diskOnly.readAt(w.file, w.file.uncached, sector, pos) { // the cache reads no less than a block
			w.fillZeros(sector, pos)
		} else {
			clear(sector)
			w.failed[pos] = err
		}
	}
}

func (w *window) fillZeros(p []byte, off int64) {
	for at := 0; w.zerosAreFiller && at < len(p); at += sectorSize {
		if sector := p[at:][:sectorSize]; bytes.Equal(sector, blankSector[:]) {
			frameAs(fillerLabel, sector, nil, position{file: w.file.number, off: off + int64(at)})
		}
	}
}
