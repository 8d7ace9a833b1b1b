package place

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// EIO from a disk is evidence against a file. From a network file system it may be only a time-out, as nfs(5) says of soft mounts.

// remoteTypes are the file systems whose files may lie on another machine. FUSE has sshfs and the mounts of buckets.
var remoteTypes = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.SMB_SUPER_MAGIC,
	unix.CEPH_SUPER_MAGIC, unix.V9FS_MAGIC, unix.AFS_FS_MAGIC, unix.FUSE_SUPER_MAGIC}

// isOutage reports whether an error at a key is an EIO that may be the network's. A file system that does not say what it is may be remote.
func (f *Directory) isOutage(key string, err error) bool {
	if !errors.Is(err, unix.EIO) {
		return false
	}
	var info unix.Statfs_t
	return unix.Statfs(filepath.Dir(f.Name(key)), &info) != nil || slices.Contains(remoteTypes, uint32(info.Type))
}

// unlessOutage returns an error as it is, or else words it so that it no longer counts as EIO.
func (f *Directory) unlessOutage(key string, err error) error {
	if f.isOutage(key, err) {
		return fmt.Errorf("%v, which a network file system also gives for a time-out: check that mount", err)
	}
	return err
}
