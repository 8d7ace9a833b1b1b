//go:build linux

package rawio

import "syscall"

// UseReno sets the congestion control of a socket that has yet to connect, or that a listener's connections are born with.
// Where the system's default is BBR, its pacing timers cost a tenth of a large read's CPU, and stay even after a change.
// Reno is the one that every kernel lets every process choose.
func UseReno(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
	})
}
