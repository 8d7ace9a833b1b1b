package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Kind is what a store has to know of a file system. The zero Kind is a sound ext4.
type Kind struct {
	// Unfit, unless empty, names the file system and the promise that it cannot keep.
	Unfit string
	// CopyOnWrite means that an overwrite takes new space.
	CopyOnWrite bool
	// MayShare means that it does so only for blocks that a copy of the file shares.
	MayShare bool
	// AllocateFirst means that a write through the cache may find no space when it is written back, on a disk that has plenty.
	AllocateFirst bool
}

const zfsMagic = 0x2fc12fc1

// KindAt examines the file system that holds a path, or would if that existed. It leaves nothing there.
func KindAt(path string) (Kind, error) {
	dir, err := nearest(path)
	if err != nil {
		return Kind{}, err
	}
	defer func() { _ = dir.Close() }()
	var info unix.Statfs_t
	if err := call(dir, "statfs", func() error { return unix.Fstatfs(int(dir.Fd()), &info) }); err != nil {
		return Kind{}, err
	}
	switch info.Type {
	case unix.EXT4_SUPER_MAGIC:
		return examineExt4(dir), nil
	case unix.XFS_SUPER_MAGIC:
		return examineXFS(dir, info.Bsize), nil
	case unix.BTRFS_SUPER_MAGIC:
		return Kind{Unfit: "btrfs, which needs new space for every overwrite, and has lost synced writes at a power cut", CopyOnWrite: true}, nil
	case zfsMagic, unix.BCACHEFS_SUPER_MAGIC:
		return Kind{Unfit: "a copy-on-write file system, which needs new space for every overwrite", CopyOnWrite: true}, nil
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC:
		return Kind{Unfit: "a file system in memory, which keeps nothing through a power cut"}, nil
	}
	return Kind{Unfit: "a file system other than ext4 and XFS, which is not known to keep synced writes through a power cut"}, nil
}

// SameFileSystem reports whether two paths lie on one file system, or would if they existed.
func SameFileSystem(a, b string) bool {
	var devices [2]uint64
	for i, path := range []string{a, b} {
		dir, err := nearest(path)
		if err != nil {
			return false
		}
		devices[i] = device(dir)
		_ = dir.Close()
	}
	return devices[0] == devices[1]
}

// nearest opens a directory, or the nearest above it that exists.
func nearest(path string) (*os.File, error) {
	for {
		dir, err := os.Open(path)
		if !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return dir, err
		}
		path = filepath.Dir(path)
	}
}

func device(f *os.File) uint64 {
	var info unix.Stat_t
	_ = unix.Fstat(int(f.Fd()), &info) // an open file has one
	return info.Dev
}

// examineExt4 asks /sys and /proc, since the superblock is for root alone. Where a sandbox hides them, it finds nothing wrong.
func examineExt4(dir *os.File) Kind {
	dev := device(dir)
	link, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(dev), unix.Minor(dev)))
	journal, _ := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(link), "journal_task"))
	if bytes.HasPrefix(journal, []byte("<none>")) {
		return Kind{Unfit: "ext4 without a journal, which a power cut can corrupt", AllocateFirst: true}
	}
	options, _ := os.ReadFile(filepath.Join("/proc/fs/ext4", filepath.Base(link), "options"))
	if slices.Contains(strings.Fields(string(options)), "nobarrier") {
		return Kind{Unfit: "ext4 mounted with nobarrier, where a sync does not empty the disk's cache"}
	}
	room, err := syncTrialFile(dir)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return Kind{Unfit: "ext3, or ext4 without extents, which cannot reserve space for a file"}
	}
	if room > Alignment {
		return Kind{Unfit: "ext4 with bigalloc or large blocks, which takes far more space than is written"}
	}
	stats, _ := os.ReadFile(filepath.Join("/proc/fs/ext4", filepath.Base(link), "fc_info"))
	var commits int
	if _, err := fmt.Sscanf(string(stats), "fc stats:\n%d commits", &commits); err == nil && commits > 0 {
		return Kind{Unfit: "ext4 with fast_commit, which has lost synced writes at a power cut"}
	}
	return Kind{}
}

// syncTrialFile syncs a block to a file with no name, and returns the space that it took. That also provokes a fast
// commit: Linux does not say that the feature is on, but it counts its uses. A sync falls back to
// a full commit after some kinds of change, such as making the file, so there are a few.
// The error is that of reserving the block, as the store does.
func syncTrialFile(dir *os.File) (room int64, reserving error) {
	fd, err := unix.Openat(int(dir.Fd()), ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err != nil { // the disk may be full, and earlier uses still count
		return 0, nil
	}
	f := os.NewFile(uintptr(fd), dir.Name())
	var empty, written unix.Stat_t // an empty file may have a block of attributes
	_ = unix.Fstat(fd, &empty)
	for i := 0; i < 3 && err == nil; i++ {
		_, err = f.WriteAt(make([]byte, Alignment-2+i), 0) // too much to stay in the inode, and longer each time
		err = cmp.Or(err, f.Sync())
	}
	_ = unix.Fstat(fd, &written)
	reserving = unix.Fallocate(fd, 0, 0, Alignment)
	_ = f.Close()
	return (written.Blocks - empty.Blocks) * 512, reserving
}

// fsxattr and getXattr are from linux/fs.h.
type fsxattr struct {
	flags, extentSize uint32
	_                 [20]byte
}

const getXattr = 0x801c581f

func examineXFS(dir *os.File, blockSize int64) Kind {
	if blockSize > Alignment {
		return Kind{Unfit: "XFS with large blocks, which takes far more space than is written", MayShare: true}
	}
	var attr fsxattr
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, dir.Fd(), getXattr, uintptr(unsafe.Pointer(&attr)))
	if errno == 0 && attr.extentSize > Alignment {
		return Kind{Unfit: "XFS with an extent size hint, which takes far more space than is written", MayShare: true}
	}
	return Kind{MayShare: true}
}
