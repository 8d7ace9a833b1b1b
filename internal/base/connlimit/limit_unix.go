//go:build unix

package connlimit

import "syscall"

// share is the part of the process's descriptors that one Set may take: 1/16.
// A node has seven sets with the usual settings.
const share = 16

// limit is read each time, since prlimit can change it.
func (s *Set) limit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return s.most
	}
	return int(min(uint64(s.most), max(files.Cur/share, 1)))
}
