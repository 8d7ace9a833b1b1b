package place

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/storage/disk"
)

// Partial ends the name of a file that a Put has not finished. That name begins with the object's.
const Partial = ".partial"

// Folder is a Place with a file for each object. The first Put makes the folder, but not its parent:
// that may be the mount point of a disk which is missing.
type Folder struct {
	Path string
	// NoReadBack trusts a file once it is synced. That took a fifth off a backup's time, and may take half off that of a disk which reads
	// no faster than it writes (journal/design/backup.md). It is off because a disk that loses writes would be found only by a restore.
	// Turn it on if the backup must fit in a night, and a verification follows.
	NoReadBack bool
}

// Name implements Place.
func (f Folder) Name(key string) string { return filepath.Join(f.Path, key) }

// Put implements Place.
func (f Folder) Put(ctx context.Context, key string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := f.makeFolders(key); err != nil {
		return err
	}
	path := f.Name(key)
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+Partial)
	if err != nil {
		return err
	}
	err = errors.Join(f.write(file, data), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	return syncFolder(filepath.Dir(path))
}

// makeFolders syncs even those that exist, since whoever made them may not have yet.
func (f Folder) makeFolders(key string) error {
	dir := filepath.Clean(f.Path)
	err := os.Mkdir(dir, 0o700)
	if err == nil {
		err = syncFolder(filepath.Dir(dir))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	names := strings.Split(key, "/")
	for _, name := range names[:len(names)-1] {
		dir = filepath.Join(dir, name)
		if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := syncFolder(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	return nil
}

// write reads the data back from the disk, and leaves none of it in the page cache.
func (f Folder) write(file *os.File, data []byte) error {
	bypassCache(file, data)
	uncache := func() error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), uncache()); err != nil || f.NoReadBack {
		return err
	}
	memory := buf.Get(1 << 20)
	defer memory.Release()
	for want := range slices.Chunk(data, len(memory.B)) {
		got := memory.B[:len(want)]
		if _, err := io.ReadFull(file, got); err != nil {
			return err
		}
		if !bytes.Equal(got, want) {
			return fmt.Errorf("%s reads back other than it was written: check that disk", file.Name())
		}
	}
	return uncache()
}

// bypassCache saves the copies to and from the page cache, if the data is whole pages. It is only for speed, so a file system may refuse.
func bypassCache(file *os.File, data []byte) {
	if (uintptr(unsafe.Pointer(unsafe.SliceData(data)))|uintptr(len(data)))%disk.Alignment == 0 {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Get implements Place.
func (f Folder) Get(ctx context.Context, key string, into []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(f.Name(key))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > MaxObject {
		return nil, errTooLarge
	}
	data := sized(into, info.Size())
	bypassCache(file, data)
	_, err = io.ReadFull(file, data)
	return data, err
}

// List implements Place.
func (f Folder) List(ctx context.Context, dir string) (map[string]int64, error) {
	entries, err := os.ReadDir(f.Name(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		info, err := os.Stat(filepath.Join(f.Name(dir), entry.Name()))
		switch {
		case errors.Is(err, fs.ErrNotExist): // it has just been renamed or deleted
		case err != nil:
			return nil, err
		case info.IsDir():
			sizes[entry.Name()+"/"] = 0
		default:
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, ctx.Err()
}

// Delete implements Place.
func (f Folder) Delete(ctx context.Context, key string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := os.Remove(f.Name(key))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = syncFolder(filepath.Dir(f.Name(key)))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
