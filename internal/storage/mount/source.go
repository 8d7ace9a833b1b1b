package mount

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// source returns the path that an existing directory has within its own file system. Bind mounts do not change it.
func source(path string) (string, error) {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &info); err != nil {
		return "", fmt.Errorf("find the mount of %s: %w", path, err)
	}
	mounts, err := procfs.GetMounts()
	if err != nil {
		return "", err
	}
	i := slices.IndexFunc(mounts, func(m *procfs.MountInfo) bool { return uint64(m.MountID) == info.Mnt_id })
	if i < 0 {
		return "", fmt.Errorf("the kernel does not list the mount of %s", path)
	}
	return filepath.Join(unescape(mounts[i].Root), strings.TrimPrefix(path, unescape(mounts[i].MountPoint))), nil
}

// unescape reads a path from a table of mounts, where a space is written \040.
func unescape(field string) string {
	if path, err := strconv.Unquote(`"` + field + `"`); err == nil {
		return path
	}
	return field
}

// uncovered reports whether a directory's source may have gone from a disk to a mount point that lay below it. It is then another
// directory, of another file system. If that has the disk's number now, the old path may still show at the end of the new one.
func uncovered(was, now note) bool {
	if was.Source == "" || now.Source == "" || now.Source == was.Source {
		return false
	}
	return now.Device != was.Device || strings.HasSuffix(now.Source, strings.TrimSuffix(was.Source, "/"))
}
