package store

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
)

// CheckIndex reads the manifest and the index from the disk itself. Only a start needs them, and by then
// it would be too late. So if either is bad, both are written anew from what the running store knows.
func (s *Store) CheckIndex() {
	err := checkIndex(s.fs)
	if err != nil { // a checkpoint may have replaced the files meanwhile
		err = checkIndex(s.fs)
	}
	if err != nil && !disk.Passing(err) && s.failure() == nil && s.space.ample() {
		s.doubtIndex(err)
	}
}

func (s *Store) doubtIndex(cause error) {
	s.log.Warn("the index or the manifest cannot be read back, and both are written anew: check the disk", "error", cause)
	s.indexInDoubt.Store(true)
	wait.Signal(s.work)
}

func checkIndex(directory disk.FS) error {
	var b []byte
	err := readFromDisk(directory, manifestName, disk.Alignment, func(r io.Reader) (err error) {
		b, err = io.ReadAll(r)
		return err
	})
	if err != nil {
		return err
	}
	m, err := parseManifest(b)
	if err != nil {
		return err
	}
	return readFromDisk(directory, m.indexName(), pageOf(m.indexSize+disk.Alignment-1), func(r io.Reader) error {
		return m.eachFrame(r, func([]byte) error { return nil })
	})
}

// DiskReads reports whether the disk itself can read anything of a store. If so, a read that keeps failing has met a bad sector.
func DiskReads(directory disk.FS) bool {
	return slices.ContainsFunc([]string{manifestName, journalName(0), journalName(1)}, func(name string) bool {
		return readFromDisk(directory, name, disk.Alignment, func(r io.Reader) error {
			_, err := r.Read(make([]byte, 1))
			return err
		}) == nil
	})
}

// readFromDisk lets read have up to size bytes of a file, past the cache.
func readFromDisk(directory disk.FS, name string, size int64, read func(io.Reader) error) error {
	reads := directory.NewQueue(nil, nil)
	f, err := reads.Open(name)
	if err == nil {
		err = read(buffered{bufio.NewReaderSize(io.NewSectionReader(f, 0, size), frameTarget)})
	}
	return errors.Join(err, reads.Close())
}

// buffered keeps every read smaller than its buffer. bufio hands a larger one straight to the file, which takes only whole pages.
type buffered struct{ r *bufio.Reader }

func (b buffered) Read(p []byte) (int, error) { return b.r.Read(p[:min(len(p), b.r.Size()-1)]) }
