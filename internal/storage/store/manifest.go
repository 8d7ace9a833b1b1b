package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"causeway/internal/base/disk"
)

const (
	manifestName  = "manifest"
	manifestMagic = "causeway store\n\x00"
	// FormatVersion is the newest version of a store's directory. Version 2 added
	// missing blocks to the index. Version 3 added the journal's filler, the manifest's phase, the mark
	// of a lost block and the checksums of missing ones. Version 4 added layers.
	// Version 5 added runs to the index, and to the journal a SetChunk that takes no slot.
	// A store is raised with the cluster's level: see format.go.
	FormatVersion = 5

	indexPrefix = "index-"
	// An index file is frames: a length, a checksum that goes on from the last frame's, and whole items.
	frameHeader = 8
	frameTarget = 1 << 20
	// An index file takes its space in steps, so that most checkpoints need none.
	indexStep = 64 << 10
)

// manifest is the root of the store. It is replaced atomically, after all that it names is durable,
// so a file that does not match it shows damage, and never a torn write.
type manifest struct {
	version uint32
	// generation names the index file. It is zero while the store is being made.
	generation uint64
	indexSize  int64
	indexSum   uint32
	// replay is the first batch that the index and the block files may lack.
	replay position
	phase  phase
}

// phase says what a restart may assume of the places where the next batch would lie.
type phase uint64

const (
	// unfilled is a store that is being made, or of an older format. Zeros there are space that was never written.
	unfilled phase = iota
	// running means that they were filled. If they are zeros or unreadable now, a batch may be lost.
	running
	// stopped means that no batch was written since this manifest, so it does not matter what they hold.
	stopped
)

func (m manifest) indexName() string { return fmt.Sprint(indexPrefix, m.generation) }

func (m manifest) write(directory disk.FS) error {
	if err := m.install(directory); err != nil {
		return err
	}
	return directory.SyncDir()
}

// install needs no space. The directory must be synced before the next call.
func (m manifest) install(directory disk.FS) error {
	b := le.AppendUint32([]byte(manifestMagic), m.version)
	b = appendNumbers(b, m.generation, uint64(m.indexSize), uint64(m.indexSum),
		uint64(m.replay.file), uint64(m.replay.off), m.replay.seq, uint64(m.phase))
	b = le.AppendUint32(b, checksum(0, b))
	return disk.SwapIn(directory, manifestName, b)
}

func readManifest(directory disk.FS) (manifest, error) {
	b, err := disk.ReadFile(directory, manifestName)
	if err != nil {
		return manifest{}, unreadable(manifestName, err)
	}
	return parseManifest(b)
}

func parseManifest(b []byte) (manifest, error) {
	end := len(b) - 4
	if end < len(manifestMagic)+4 || !bytes.HasPrefix(b, []byte(manifestMagic)) || checksum(0, b[:end]) != le.Uint32(b[end:]) {
		return manifest{}, damaged("%s fails its checksum", manifestName)
	}
	d := decoder{rest: b[len(manifestMagic):end]}
	version := le.Uint32(d.bytes(4))
	if version < 1 || version > FormatVersion {
		return manifest{}, fmt.Errorf("the store has format %d and this program knows formats up to %d: %w", version, FormatVersion, ErrFormat)
	}
	m := manifest{
		version:    version,
		generation: d.number(), indexSize: int64(d.atMost(math.MaxInt64)), indexSum: uint32(d.number()),
		replay: position{file: int(d.atMost(1)), off: int64(d.atMost(math.MaxUint32)), seq: d.number()},
	}
	if version >= 3 {
		m.phase = phase(d.atMost(uint64(stopped)))
	}
	if d.bad {
		return manifest{}, damaged("%s makes no sense", manifestName)
	}
	return m, nil
}

// appendIndex adds a snapshot to the index file, durably, and returns the manifest that includes it.
func (m manifest) appendIndex(f disk.File, s snapshot) (manifest, error) {
	room, err := f.Size()
	if err != nil {
		return m, err
	}
	frame := make([]byte, frameHeader)
	flush := func() error {
		if len(frame) == frameHeader {
			return nil
		}
		m.indexSum = checksum(m.indexSum, frame[frameHeader:])
		le.PutUint32(frame, uint32(len(frame)-frameHeader))
		le.PutUint32(frame[4:], m.indexSum)
		if end := m.indexSize + int64(len(frame)); end > room {
			room = indexSpaceFor(end)
			if err := f.Allocate(m.indexSize, room-m.indexSize); err != nil {
				return err
			}
		}
		if _, err := f.WriteAt(frame, m.indexSize); err != nil {
			return err
		}
		size := int64(len(frame))
		m.indexSize, frame = m.indexSize+size, frame[:frameHeader]
		return f.WriteBack(m.indexSize-size, m.indexSize)
	}
	for item := range s.items() {
		if frame = append(frame, item...); len(frame) >= frameTarget {
			if err := flush(); err != nil {
				return m, err
			}
		}
	}
	if err := flush(); err != nil {
		return m, err
	}
	return m, f.Sync()
}

// readIndex loads the index as of m.replay.
func (m manifest) readIndex(f disk.File) (*index, error) {
	if size, err := f.Size(); err != nil {
		return nil, err
	} else if size < m.indexSize {
		return nil, damaged("%s has %d of its %d bytes", m.indexName(), size, m.indexSize)
	}
	x := newIndex()
	if err := m.eachFrame(io.NewSectionReader(f, 0, m.indexSize), x.load); err != nil {
		return nil, err
	}
	x.markMissingAsBad()
	x.snapshot(false) // all of this is on disk already, so it counts as unchanged
	return x, nil
}

// eachFrame checks the index file, and calls f with each frame's items.
func (m manifest) eachFrame(r io.Reader, f func(items []byte) error) error {
	var frame bytes.Buffer
	var sum uint32
	for off := int64(0); off < m.indexSize; off += int64(frame.Len()) + frameHeader {
		var header [frameHeader]byte
		frame.Reset()
		_, err := io.ReadFull(r, header[:])
		if err == nil {
			_, err = io.CopyN(&frame, r, int64(le.Uint32(header[:])))
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return damaged("the frame at byte %d of %s is cut short", off, m.indexName())
		} else if err != nil { // says nothing about what the file holds
			return unreadable(m.indexName(), err)
		}
		if sum = checksum(sum, frame.Bytes()); sum != le.Uint32(header[4:]) {
			return damaged("the frame at byte %d of %s fails its checksum", off, m.indexName())
		}
		if err := f(frame.Bytes()); err != nil {
			return err
		}
	}
	if sum != m.indexSum {
		return damaged("%s is not the one that %s names", m.indexName(), manifestName)
	}
	return nil
}
