package place

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
)

// Partial ends the name of a file that a Put has not finished. That name begins with the object's.
const Partial = ".partial"

// Directory is a Place with a file for each object. The first Put makes the directory, but not its parent:
// that may be the mount point of a disk which is missing.
type Directory struct {
	Path string
	// NoReadBack trusts a file once it is synced. That took a fifth off a backup's time, and may take half off that of a disk which reads
	// no faster than it writes (journal/design/backup.md). It is off because a disk that loses writes would be found only by a restore.
	// Turn it on if the backup must fit in a night, and a verification follows.
	NoReadBack bool

	mu     sync.Mutex
	looked bool
	opened handle
}

// Name implements Place.
func (f *Directory) Name(key string) string { return filepath.Join(f.Path, key) }

// Make makes the directory if it is missing. Whoever will write calls it first, so that what it reads is of the same directory.
func (f *Directory) Make() error {
	_, err := f.open(true)
	return err
}

// CheckPath fails if the path no longer leads to the directory that Make found, and so to what was stored there.
func (f *Directory) CheckPath() error {
	h, err := f.open(false)
	if err != nil {
		return err
	}
	used, err := h.dir.Stat()
	if err != nil {
		return err
	}
	now, err := os.Stat(filepath.Clean(f.Path))
	if err != nil || !os.SameFile(used, now) {
		return fmt.Errorf("%s no longer leads to the directory that was written to: mount the right disk, and run the command again", f.Path)
	}
	return nil
}

// CheckParent tells a directory that has not been made yet from one whose disk is missing, as far as a path can.
func (f *Directory) CheckParent() error {
	parent := filepath.Dir(filepath.Clean(f.Path))
	_, err := os.Stat(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s does not exist: check the path, and that its disk is mounted", parent)
	}
	return err
}

// open looks up the path once. So no command sees a disk at one moment, and its bare mount point at another.
func (f *Directory) open(create bool) (handle, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.opened.dir != nil || f.looked && !create {
		return f.opened, nil
	}
	made := false
	if create {
		err := os.Mkdir(filepath.Clean(f.Path), 0o700)
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return handle{}, err
		}
		made = err == nil
	}
	dir, err := os.OpenFile(filepath.Clean(f.Path), os.O_RDONLY|unix.O_DIRECTORY, 0)
	readsAsEmpty := errors.Is(err, fs.ErrNotExist) && !create
	if err != nil && !readsAsEmpty {
		return handle{}, err
	}
	f.looked, f.opened = true, handle{dir}
	if made {
		return f.opened, f.opened.sync("..")
	}
	return f.opened, nil
}

// Put implements Place.
func (f *Directory) Put(ctx context.Context, key string, data []byte) error {
	if len(data) == 0 {
		return f.put(ctx, key, func(h handle) error { return f.create(h, key, unix.O_TRUNC, nil) })
	}
	return f.put(ctx, key, func(h handle) error { return f.stage(h, key, data, h.rename) })
}

// PutNew implements Place.
func (f *Directory) PutNew(ctx context.Context, key string, data []byte) error {
	return f.put(ctx, key, func(h handle) error { return f.stage(h, key, data, h.renameIfFree) })
}

func (f *Directory) put(ctx context.Context, key string, store func(handle) error) error {
	h, err := f.open(true)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	if err := makeDirectories(h, key); err != nil {
		return err
	}
	err = store(h)
	if errors.Is(err, fs.ErrNotExist) { // a sweep took the partial file for a killed run's
		err = store(h)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return cmp.Or(h.sync(filepath.Dir(key)), err) // whoever was first may not have synced yet
}

// stage writes a file under another name first, so that nobody sees a part of it.
func (f *Directory) stage(h handle, key string, data []byte, rename func(from, to string) error) error {
	partial := fmt.Sprint(key, ".", rand.Uint64(), Partial)
	err := f.create(h, partial, unix.O_EXCL, data)
	if err == nil {
		err = rename(partial, key)
	}
	if err != nil {
		_ = h.remove(partial)
	}
	return err
}

func (f *Directory) create(h handle, name string, flags int, data []byte) error {
	file, err := h.open(name, unix.O_RDWR|unix.O_CREAT|flags)
	if err != nil {
		return err
	}
	h.handOver(name)
	return errors.Join(f.write(file, data), file.Close())
}

// makeDirectories syncs even those that exist, since whoever made them may not have yet.
func makeDirectories(h handle, key string) error {
	dir, names := "", strings.Split(key, "/")
	for _, name := range names[:len(names)-1] {
		dir = filepath.Join(dir, name)
		if err := h.mkdir(dir); err == nil {
			h.handOver(dir)
		} else if !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := h.sync(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	return nil
}

// write reads the data back from the disk, and leaves none of it in the page cache.
func (f *Directory) write(file *os.File, data []byte) error {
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

// Get implements Place.
func (f *Directory) Get(ctx context.Context, key string, into []byte) ([]byte, error) {
	data, err := f.read(ctx, key, into)
	return data, f.unlessOutage(key, err)
}

func (f *Directory) read(ctx context.Context, key string, into []byte) ([]byte, error) {
	h, err := f.open(false)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	file, err := h.open(key, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > MaxObject {
		return nil, ErrTooLarge
	}
	data := sized(into, info.Size())
	bypassCache(file, data)
	_, err = io.ReadFull(file, data)
	return data, err
}

// List implements Place.
func (f *Directory) List(ctx context.Context, dir string) (map[string]int64, error) {
	h, err := f.open(false)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	directory, err := h.open(dir, unix.O_RDONLY|unix.O_DIRECTORY)
	if errors.Is(err, fs.ErrNotExist) {
		return sizes, h.checkLinks(dir)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = directory.Close() }()
	names, err := directory.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		info, err := h.stat(filepath.Join(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			err = cmp.Or(h.checkLinks(filepath.Join(dir, name)), err)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist): // it has just been renamed or deleted
		case err != nil && dir == "": // it may be a volume's directory, whose backups would go unmentioned
			return nil, err
		case f.isOutage(filepath.Join(dir, name), err): // a size of zero would call the file damaged
			sizes[name] = UnknownSize
		case err != nil: // one bad inode must not hide the rest, and whoever needs this file will find it unusable
			sizes[name] = 0
		case info.Mode&unix.S_IFMT == unix.S_IFDIR:
			sizes[name+"/"] = 0
		default:
			sizes[name] = info.Size
		}
	}
	return sizes, ctx.Err()
}

// Delete implements Place.
func (f *Directory) Delete(ctx context.Context, key string) error {
	h, err := f.open(false)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	err = h.remove(key)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = h.sync(filepath.Dir(key))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
