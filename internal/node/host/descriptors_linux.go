package host

import "golang.org/x/sys/unix"

// reservedDescriptors is more than a node of the largest fleet has open. Their table takes 128 KiB of the kernel's memory.
const reservedDescriptors = 1 << 14

// ReserveDescriptors grows the process's table of descriptors ahead of need. It takes tens of ms, so run it beside the start.
//
// Linux starts with 64 and doubles the table, and each time waits for an RCU grace period. Go makes socket(2) a call that
// cannot block, so the dials that wait for that hold up every goroutine. A fault makes such dials, just as clients wait.
// See journal/bugs/links/a-table-of-descriptors-grew.md.
func ReserveDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, reservedDescriptors)) - 1
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil { // or else it grows as needed
		_ = unix.Close(fd) // the table never shrinks
	}
}
