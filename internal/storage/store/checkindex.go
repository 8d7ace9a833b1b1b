package store

import (
	"bufio"
	"errors"
	"io"

	"causeway/internal/base/wait"
	"causeway/internal/storage/disk"
)

// CheckIndex reads the manifest and the index from the disk itself. Only a start needs them, and by then
// it would be too late. So if either is bad, both are written anew from what the running store knows.
func (s *Store) CheckIndex() {
	err := checkIndex(s.fs)
	if err != nil { // a checkpoint may have replaced the files meanwhile
		err = checkIndex(s.fs)
	}
	if err != nil && !disk.Passing(err) && s.failure() == nil && s.space.roomy() {
		s.doubtIndex(err)
	}
}

func (s *Store) doubtIndex(cause error) {
	s.log.Warn("the index or the manifest cannot be read back, and both are written anew: check the disk", "error", cause)
	s.indexInDoubt.Store(true)
	wait.Signal(s.work)
}

func checkIndex(folder disk.FS) error {
	b, err := manifestOnDisk(folder)
	if err != nil {
		return err
	}
	m, err := parseManifest(b)
	if err != nil {
		return err
	}
	return readFromDisk(folder, m.indexName(), pageOf(m.indexSize+disk.Alignment-1), func(r io.Reader) error {
		return m.eachFrame(r, func([]byte) error { return nil })
	})
}

func manifestOnDisk(folder disk.FS) (b []byte, err error) {
	err = readFromDisk(folder, manifestName, disk.Alignment, func(r io.Reader) (err error) {
		b, err = io.ReadAll(r)
		return err
	})
	return b, err
}

// readFromDisk lets read have up to size bytes of a file, past the cache.
func readFromDisk(folder disk.FS, name string, size int64, read func(io.Reader) error) error {
	reads := folder.NewQueue(nil, nil)
	f, err := reads.Open(name)
	if err == nil {
		err = read(bufio.NewReaderSize(io.NewSectionReader(f, 0, size), frameTarget))
	}
	return errors.Join(err, reads.Close())
}
