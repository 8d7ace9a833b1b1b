package link

import (
	"io"
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

func vectors(first []byte, parts [][]byte) []unix.Iovec {
	all := append(make([]unix.Iovec, 0, 1+len(parts)), rawio.Vector(first))
	for _, part := range parts {
		all = append(all, rawio.Vector(part))
	}
	return all
}

// receiveParts waits for at least one byte. It holds no slab meanwhile.
func (s *socket) receiveParts(parts [][]byte) (n int, err error) {
	if s.in != nil {
		slabs.Put(s.in)
		s.in, s.unread = nil, nil
	}
	into, errno := vectors(nil, parts), syscall.Errno(0)
	err = s.raw.Read(func(fd uintptr) (done bool) {
		n, errno = rawio.Readv(fd, into)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.ErrUnexpectedEOF
	}
	return n, nil
}

// sendParts never waits. After an error it has sent nothing, and the next write reports that.
func (s *socket) sendParts(first []byte, parts [][]byte) (sent int) {
	_ = s.raw.Write(func(fd uintptr) (done bool) {
		if n, errno := rawio.Writev(fd, vectors(first, parts)); errno == 0 {
			sent = n
		}
		return true
	})
	return sent
}
