package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// OS returns a directory of the real file system. Its files are private to their owner.
func OS(dir string) FS { return &osFS{dir: dir} }

// osFS finds every name from the descriptor of the directory that it first locked. A path may come to
// name another directory, by a mount or a rename. Some of a store's files would then be written there,
// over another store's, while those that are open stay here.
type osFS struct {
	dir   string
	inBay bool // see Bay
	// bound is nil until the first Lock. It outlasts the lock, since a server writes here after its store has closed.
	bound atomic.Pointer[os.File]
	// hasQuotas spares the others a call that waits while their file system is being frozen or remounted.
	hasQuotas atomic.Bool
	bulk      bulkWriters
	// writes knows when the last write to any of its files ended.
	writes quickness
}

func (d *osFS) path(name string) string { return filepath.Join(d.dir, name) }

// at returns the arguments by which a system call such as openat finds a name.
func (d *osFS) at(name string) (dirfd int, path string) {
	if dir := d.bound.Load(); dir != nil {
		return int(dir.Fd()), name
	}
	return unix.AT_FDCWD, d.path(name)
}

// callAt makes a system call on a name.
func (d *osFS) callAt(name, op string, do func(dirfd int, path string) error) error {
	defer runtime.KeepAlive(d) // and so its descriptor
	return callOn(d.path(name), op, func() error { return do(d.at(name)) })
}

func (d *osFS) openFile(name string, flags int) (*os.File, error) {
	var fd int
	err := d.callAt(name, "open", func(dirfd int, path string) (err error) {
		fd, err = openat(dirfd, path, flags|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), d.path(name)), nil
}

// withDirectory opens "." or "..", for as long as use runs.
func (d *osFS) withDirectory(name string, use func(*os.File) error) error {
	f, err := d.openFile(name, os.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

func (d *osFS) rename(from, to string, flags uint) error {
	return d.callAt(from, "rename", func(dirfd int, path string) error {
		_, target := d.at(to)
		return renameat2(dirfd, path, target, flags)
	})
}

func (d *osFS) Rename(from, to string) error { return d.rename(from, to, 0) }

func (d *osFS) Exchange(a, b string) error {
	err := d.rename(a, b, unix.RENAME_EXCHANGE)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINVAL) {
		return d.Rename(a, b)
	}
	return err
}

func (d *osFS) Remove(name string) error {
	return d.callAt(name, "remove", unlinkat)
}

func (d *osFS) List() (names []string, err error) {
	err = d.withDirectory(".", func(f *os.File) (err error) {
		names, err = f.Readdirnames(0)
		return err
	})
	slices.Sort(names)
	return names, err
}

func syncDirectory(f *os.File) error {
	return syncFailure(call(f, "sync", func() error { return fsync(f.Fd()) }))
}

func (d *osFS) SyncDir() error { return d.withDirectory(".", syncDirectory) }

func (d *osFS) Lock() (io.Closer, error) {
	if err := d.bind(); err != nil {
		return nil, err
	}
	f, err := d.openFile(".", os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	if err := lockDirectory(f); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", d.dir, err), f.Close())
	}
	return f, nil
}

func (d *osFS) bind() error {
	if d.bound.Load() != nil {
		return nil
	}
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	// The directory's own name must survive a power loss too.
	if err := d.withDirectory("..", syncDirectory); err != nil {
		return err
	}
	dir, err := d.openFile(".", os.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	if !d.bound.CompareAndSwap(nil, dir) {
		return dir.Close()
	}
	d.hasQuotas.Store(len(quotasAt(int(dir.Fd()))) > 0)
	return nil
}

// Space needs no new descriptor, so it works through a shortage of them.
func (d *osFS) Space() (free, total int64, err error) {
	var s unix.Statfs_t
	var quotas []quota
	err = d.callAt(".", "statfs", func(dirfd int, path string) error {
		if dirfd == unix.AT_FDCWD {
			return unix.Statfs(path, &s)
		}
		if d.hasQuotas.Load() {
			quotas = quotasAt(dirfd)
		}
		return unix.Fstatfs(dirfd, &s)
	})
	free, total = int64(s.Bavail)*s.Frsize, int64(s.Blocks)*s.Frsize
	for _, q := range quotas {
		free, total = q.limit(free, total)
	}
	return free, total, err
}
