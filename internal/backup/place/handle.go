package place

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// handle is an open directory. Paths under it stay on its disk, whatever is unmounted or renamed meanwhile.
// An os.Root would refuse a volume's directory that is a link to another disk, and cannot rename without replacing.
// The zero handle is a directory that does not exist.
type handle struct{ dir *os.File }

// at makes a system call that takes the directory's descriptor. A network file system may let a signal interrupt it.
func (h handle) at(op, key string, call func(dir int) error) error {
	if h.dir == nil {
		return fs.ErrNotExist
	}
	defer runtime.KeepAlive(h.dir)
	for {
		err := call(int(h.dir.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: op, Path: filepath.Join(h.dir.Name(), key), Err: err}
		}
	}
}

func (h handle) open(key string, flags int) (file *os.File, _ error) {
	err := h.at("open", key, func(dir int) error {
		fd, err := unix.Openat(dir, filepath.Clean(key), flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			file = os.NewFile(uintptr(fd), filepath.Join(h.dir.Name(), key))
		}
		return err
	})
	return file, err
}

func (h handle) stat(key string) (info unix.Stat_t, _ error) {
	err := h.at("stat", key, func(dir int) error { return unix.Fstatat(dir, key, &info, 0) })
	return info, err
}

// checkLinks fails if a path is missing because a link in it leads nowhere. What lies beyond that is away, not absent.
func (h handle) checkLinks(key string) error {
	for ; key != "" && key != "."; key = filepath.Dir(key) {
		var own unix.Stat_t
		err := h.at("lstat", key, func(dir int) error { return unix.Fstatat(dir, key, &own, unix.AT_SYMLINK_NOFOLLOW) })
		if err != nil || own.Mode&unix.S_IFMT != unix.S_IFLNK {
			continue
		}
		if _, err := h.stat(key); err != nil {
			return fmt.Errorf("the link %s leads nowhere: mount its disk, or remove it", filepath.Join(h.dir.Name(), key))
		}
	}
	return nil
}

func (h handle) mkdir(key string) error {
	return h.at("mkdir", key, func(dir int) error { return unix.Mkdirat(dir, key, 0o700) })
}

// handOver gives what root has made to the owner of its directory. Otherwise one command by root would shut a timer's user out.
// That owner could replace the entry anyway, and no link is followed, so nobody gains another's file. A file system may refuse.
func (h handle) handOver(key string) {
	if os.Geteuid() != 0 {
		return
	}
	parent, err := h.open(filepath.Dir(key), unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return
	}
	defer func() { _ = parent.Close() }()
	var info unix.Stat_t
	if unix.Fstat(int(parent.Fd()), &info) == nil && info.Uid != 0 {
		_ = unix.Fchownat(int(parent.Fd()), filepath.Base(key), int(info.Uid), int(info.Gid), unix.AT_SYMLINK_NOFOLLOW)
	}
}

func (h handle) remove(key string) error {
	return h.at("remove", key, func(dir int) error { return unix.Unlinkat(dir, key, 0) })
}

func (h handle) rename(from, to string) error {
	return h.at("rename", from, func(dir int) error { return unix.Renameat(dir, from, dir, to) })
}

// renameIfFree fails with fs.ErrExist if the new name is taken, on a file system that can tell in the same step.
func (h handle) renameIfFree(from, to string) error {
	unsupported := func(err error) bool {
		return errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EPERM) || errors.Is(err, errors.ErrUnsupported)
	}
	err := h.at("rename", from, func(dir int) error { return unix.Renameat2(dir, from, dir, to, unix.RENAME_NOREPLACE) })
	if !unsupported(err) {
		return err
	}
	// NFS lacks that flag, but has links.
	err = h.at("link", from, func(dir int) error { return unix.Linkat(dir, from, dir, to, 0) })
	if err == nil {
		return h.remove(from)
	}
	if !unsupported(err) {
		return err
	}
	return h.rename(from, to) // some FUSE file systems have neither
}

func (h handle) sync(directory string) error {
	dir, err := h.open(directory, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
