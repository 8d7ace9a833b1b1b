package stream

import (
	"net"
	"syscall"
)

// Unread reports whether bytes have arrived on a socket and wait to be read.
func Unread(conn net.Conn) bool { return poll(conn, readable) }

// Full reports whether a socket can take nothing more until its peer reads or acknowledges. One that cannot be asked counts as full.
func Full(conn net.Conn) bool {
	_, ample := Room(conn)
	return !ample || !poll(conn, writable)
}

// Broken reports whether a socket is known to have been reset or closed by its
// peer, even if bytes that came before that are still unread. A peer that has
// only shut down its sending side does not count.
func Broken(conn net.Conn) bool {
	if simulated, ok := conn.(interface{ Broken() bool }); ok {
		return simulated.Broken()
	}
	return poll(conn, 0) // asking for no events still reports errors and hang-ups
}

// Ended reports whether the peer has finished sending on a socket,
// even if bytes that came before that are still unread.
func Ended(conn net.Conn) bool {
	if simulated, ok := conn.(interface{ Ended() bool }); ok {
		return simulated.Ended()
	}
	return poll(conn, peerDone)
}

func poll(conn net.Conn, events int16) bool {
	s, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	var ready bool
	socket, err := s.SyscallConn()
	if err == nil {
		err = socket.Control(func(fd uintptr) { ready = isReady(fd, events) })
	}
	return err != nil || ready
}
