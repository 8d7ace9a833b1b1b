// Package disk is the narrow view of a file system that Causeway's durable
// state needs: one flat directory, on a real disk or in memory with faults.
//
// Nothing is durable until it is synced: a file's content and size by
// File.Sync, and its name (Create, Rename, Exchange, Remove) by FS.SyncDir.
package disk

import (
	"errors"
	"io"
	"log/slog"
	"syscall"

	"causeway/internal/base/procs"
)

var (
	// ErrFull matches, with errors.Is, the error of a file system without space.
	ErrFull error = syscall.ENOSPC
	// ErrLocked means that another process or store has locked the directory.
	ErrLocked = errors.New("the directory is in use by another process: stop that process or choose another directory")
)

// FS is one directory. It is safe for concurrent use. A missing file gives an
// error that matches fs.ErrNotExist.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenToRead is Open for a file that is only read. It works on a file system that has become read-only.
	OpenToRead(name string) (File, error)
	// OpenDirect opens an existing file for writes that pass the cache by.
	OpenDirect(name string) (Direct, error)
	// OpenLog is OpenDirect for a file that takes many small writes, one at a
	// time. It waits until the file's last such user has finished writing and is gone.
	OpenLog(name string) (Direct, error)
	// OpenBulk is OpenLog for large writes, of which several may be under way.
	OpenBulk(name string) (Direct, error)
	// NewQueue returns a queue for reads of the directory's files. The governor may be nil.
	NewQueue(*procs.Governor, *slog.Logger) Queue
	// WriteEach makes many writes to the directory's files, in order, as WriteAt would.
	WriteEach(writes []Write) error
	// Create makes an empty file, or empties an existing one.
	Create(name string) (File, error)
	// Rename atomically replaces to.
	Rename(from, to string) error
	// Exchange atomically swaps two names. Where b is missing, or the file system cannot swap, it is Rename.
	Exchange(a, b string) error
	Remove(name string) error
	// List returns the names in the directory, sorted.
	List() ([]string, error)
	SyncDir() error
	// Lock claims the directory, creating it if need be, until the result is
	// closed or the process ends. It adds no name to the directory. From the first Lock on,
	// the FS means that directory for good, wherever it is moved and whatever takes its place.
	Lock() (io.Closer, error)
	// Space returns the bytes that the file system has free and in all, within the quotas of a locked directory's user.
	Space() (free, total int64, err error)
}

// File is a sparse file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// TryReadAt fills p only if that needs no wait for the disk.
	TryReadAt(p []byte, off int64) bool
	// Sync makes durable every change that finished before the call.
	Sync() error
	// WriteBack sends the changes from an offset to the disk, up to each of some ends in turn, and
	// waits for each step. That shortens a later Sync, but makes nothing durable.
	WriteBack(from int64, ends ...int64) error
	// Evict drops a range's clean pages from the cache. A length of zero means to the file's end.
	Evict(off, length int64) error
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate reserves space for a range, and grows the file to cover it.
	Allocate(off, length int64) error
	// Punch gives a range's space back. The range then reads as zeros.
	Punch(off, length int64) error
	// Shares looks at some hundreds of extents from an offset on, and reports whether another file has one of them too.
	// The next look begins at next, which is from if there was no extent.
	Shares(from int64) (shared bool, next int64, err error)
}

// Write is the arguments of one WriteAt. Data is not empty.
type Write struct {
	File File
	Data []byte
	Off  int64
}

func (w Write) do() error {
	_, err := w.File.WriteAt(w.Data, w.Off)
	return err
}

// Alignment divides the offset and length of every direct write.
const Alignment = 4096

// Direct writes to a file durably, without waiting for its other changes. No
// File may use a range while a direct write to it is under way.
type Direct interface {
	// WriteSync returns once p is durable at off.
	WriteSync(p []byte, off int64) error
	io.Closer
}

// Queue makes many reads at once, past the cache, with no thread for each.
type Queue interface {
	// Open opens an existing file, until the queue is closed. Only one goroutine may call it.
	Open(name string) (Uncached, error)
	// Close must not run while a read is unfinished.
	io.Closer
}

// Uncached is a file of a Queue's.
type Uncached interface {
	// Cached reports whether the cache has all of a range, or changes to it. It starts no read.
	Cached(off int64, length int) bool
	// StartRead never blocks. The memory, offset and length must be aligned. On another goroutine, done gets
	// the bytes that were read. A read may fall short for any reason, and File.ReadAt then tells whether one can succeed.
	StartRead(p []byte, off int64, done func(n int))
	// ReadAt waits for the disk itself, to which Linux first sends the range's changes. The offset and
	// length must be whole sectors of the disk, which multiples of Alignment always are.
	io.ReaderAt
}

// ReadFile returns a file's whole content.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}

// writeAndClose makes a write of a file's whole content durable. The first sync may report the error of
// a killed process, which Linux keeps for it. A second proves something only because all is written again first.
func writeAndClose(f File, writeAll func() error) (err error) {
	for range 2 {
		if err = writeAll(); err != nil {
			break
		}
		if err = f.Sync(); err == nil {
			break
		}
	}
	return errors.Join(err, f.Close())
}

// WriteFile durably replaces a file. After a crash the file holds either its
// old content or data, and name+".tmp" may be left over.
func WriteFile(fs FS, name string, data []byte) error {
	tmp := name + ".tmp"
	f, err := fs.Create(tmp)
	if err != nil {
		return err
	}
	err = writeAndClose(f, func() error {
		_, err := f.WriteAt(data, 0)
		return err
	})
	if err != nil {
		return errors.Join(err, fs.Remove(tmp))
	}
	if err := fs.Rename(tmp, name); err != nil {
		return err
	}
	return fs.SyncDir()
}
