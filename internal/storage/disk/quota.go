package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// quota is struct if_dqblk of linux/quota.h. Its limits are in KiB, where zero means none, and used is in bytes.
type quota struct {
	hardLimit, softLimit, used uint64
	_                          [6]uint64
}

const (
	getQuota              = 0x800007 << 8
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

// limit narrows a file system's room to the quota's. A soft limit counts, since it turns hard when its grace ends.
func (q quota) limit(free, total int64) (int64, int64) {
	for _, kib := range [...]uint64{q.hardLimit, q.softLimit} {
		if kib > 0 && kib < 1<<52 {
			size := int64(kib) << 10
			free, total = min(free, max(size-int64(q.used), 0)), min(total, size)
		}
	}
	return free, total
}
