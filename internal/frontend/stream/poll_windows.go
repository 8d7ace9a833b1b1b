package stream

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// These are POLLRDNORM and POLLWRNORM, from winsock2.h. WSAPoll reports a peer's close unasked, as POLLHUP.
const readable, writable, peerDone = 0x100, 0x10, 0

var wsaPoll = windows.NewLazySystemDLL("ws2_32.dll").NewProc("WSAPoll")

func isReady(fd uintptr, events int16) bool {
	polled := struct { // WSAPOLLFD
		socket          uintptr
		events, revents int16
	}{socket: fd, events: events}
	count, _, _ := wsaPoll.Call(uintptr(unsafe.Pointer(&polled)), 1, 0)
	return int32(count) > 0
}
