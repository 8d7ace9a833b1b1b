package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quota is struct fs_disk_quota of linux/dqblk_xfs.h. It counts in sectors, and a limit of zero is none.
type quota struct {
	_                    uint64
	hardLimit, softLimit uint64
	_                    [2]uint64
	used                 uint64
	_                    [8]uint64
}

const (
	// getQuota is Q_XGETQUOTA, which ext4 answers too. Q_GETQUOTA counts as a write, and so waits while the file system is frozen.
	getQuota              = ('X'<<8 + 3) << 8
	userQuota, groupQuota = 0, 1
)

// quotasAt returns the quotas of this process's user and group. statfs shows only a project's.
// Linux gives none where they are off, and before version 5.14.
func quotasAt(dirfd int) (quotas []quota) {
	for kind, id := range [...]int{userQuota: os.Geteuid(), groupQuota: os.Getegid()} {
		var q quota
		_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(dirfd), uintptr(getQuota|kind), uintptr(id), uintptr(unsafe.Pointer(&q)), 0, 0)
		if errno == 0 {
			quotas = append(quotas, q)
		}
	}
	return quotas
}

// limit narrows a file system's space to the quota's. A soft limit counts, since it turns hard when its grace ends.
func (q quota) limit(free, total int64) (int64, int64) {
	for _, sectors := range [...]uint64{q.hardLimit, q.softLimit} {
		if sectors > 0 && sectors < 1<<53 {
			free, total = min(free, max(int64(sectors-q.used), 0)*sectorSize), min(total, int64(sectors)*sectorSize)
		}
	}
	return free, total
}
