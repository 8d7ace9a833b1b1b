//go:build !linux

package rawio

import "syscall"

// UseReno leaves other systems to their own congestion control.
func UseReno(syscall.RawConn) {}

// AdviseHuge does nothing on other systems.
func AdviseHuge([]byte) {}
