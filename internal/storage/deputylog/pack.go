package deputylog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
)

// A packed file has the live entries of the one that it replaces, byte for byte and in the same order, under the same name.
// It is durable before it takes that name, so after a crash the logs are the same whichever of the two is found.

// packDelay lets the logs of one absence end together. Most of their files then go without being packed.
const packDelay = time.Second

func (f *Files) packSoon(s *segment) {
	f.sparse = append(f.sparse, s)
	wait.Signal(f.wakePacker)
}

func (f *Files) hurry() { wait.Signal(f.hurryPacker) }

// runPacker works beside the writer, so that no client's write waits for it.
func (f *Files) runPacker(ctx context.Context) {
	for wait.Happens(ctx, f.wakePacker) {
		select {
		case <-ctx.Done():
		case <-f.hurryPacker:
		case <-time.After(packDelay):
		}
		f.mu.Lock()
		sparse := f.sparse
		f.sparse = nil
		f.mu.Unlock()
		for _, s := range sparse {
			if ctx.Err() == nil {
				f.pack(ctx, s)
			}
		}
	}
}

func (f *Files) pack(ctx context.Context, s *segment) {
	f.mu.Lock()
	var kept []place
	for _, l := range s.logs {
		kept = append(kept, l.placesIn(s)...)
	}
	if len(kept) == 0 { // it is being removed
		f.mu.Unlock()
		return
	}
	s.users++ // or the rename could bring back a file that was removed
	f.mu.Unlock()

	slices.SortFunc(kept, func(a, b place) int { return cmp.Compare(a.offset, b.offset) })
	moved, size, err := f.writePacked(s, kept)
	if err == nil {
		err = f.replace(ctx, s, moved, size)
	}
	if err != nil {
		f.cfg.Log.Warn("cannot free the space of deputies' logs that have ended", "file", segmentName(s.number), "error", err)
		_ = f.cfg.FS.Remove(packedFile) // it may not exist
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	s.keptWhole = err != nil
	f.release(s)
}

// placesIn returns a part of l.places.
func (l *Log) placesIn(s *segment) []place {
	firstFrom := func(number uint64) int {
		i, _ := slices.BinarySearchFunc(l.places, number, func(p place, n uint64) int { return cmp.Compare(p.segment.number, n) })
		return i
	}
	return l.places[firstFrom(s.number):firstFrom(s.number+1)]
}

// writePacked copies some entries into packedFile. It returns the new offset for each old one, and the file's size.
func (f *Files) writePacked(s *segment, kept []place) (moved map[uint32]uint32, size int64, err error) {
	data, err := disk.ReadFile(f.cfg.FS, segmentName(s.number))
	if err != nil {
		return nil, 0, err
	}
	if int64(len(data)) != s.size {
		return nil, 0, ErrDamaged
	}
	moved, packed := make(map[uint32]uint32, len(kept)), data[:0]
	for _, p := range kept {
		moved[p.offset] = uint32(len(packed))
		packed = append(packed, data[p.offset:][:p.size]...)
	}
	return moved, int64(len(packed)), disk.WriteFile(f.cfg.FS, packedFile, packed)
}

// replace gives packedFile a file's name, while nothing is read.
func (f *Files) replace(ctx context.Context, s *segment, moved map[uint32]uint32, size int64) error {
	if err := f.readers.Acquire(ctx, allReaders); err != nil {
		return err
	}
	defer f.readers.Release(allReaders)
	f.openFiles.forget() // or the old file would be read at the new offsets
	if err := f.cfg.FS.Rename(packedFile, segmentName(s.number)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	s.logs = slices.DeleteFunc(s.logs, func(l *Log) bool { return len(l.places) == 0 })
	for _, l := range s.logs {
		places := l.placesIn(s)
		for i := range places {
			places[i].offset = moved[places[i].offset]
		}
	}
	f.shrink(s, size)
	return nil
}
