//go:build !linux

package rawio

import "syscall"

// UseReno leaves other systems to their own congestion control.
func UseReno(syscall.RawConn) {}

// UseHugePages does nothing on other systems.
func UseHugePages([]byte) {}
