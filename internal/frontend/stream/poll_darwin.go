package stream

import (
	"errors"

	"golang.org/x/sys/unix"
)

const readable, writable, peerDone = unix.POLLIN, unix.POLLOUT, unix.POLLHUP

func isReady(fd uintptr, events int16) bool {
	polled := []unix.PollFd{{Fd: int32(fd), Events: events}}
	for {
		_, err := unix.Poll(polled, 0)
		if !errors.Is(err, unix.EINTR) {
			return polled[0].Revents != 0
		}
	}
}
