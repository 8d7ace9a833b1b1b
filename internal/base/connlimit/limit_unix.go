//go:build unix

package connlimit

import "syscall"

// within returns most, or a share of the process's descriptors if that is fewer. It asks each time, since prlimit can change them.
func within(most int, share uint64) int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return most
	}
	return int(min(uint64(most), max(files.Cur/share, 1)))
}
