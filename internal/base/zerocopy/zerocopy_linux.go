// Package zerocopy sends buffers with MSG_ZEROCOPY, and keeps each until Linux says that it has done with it.
// See Linux's Documentation/networking/msg_zerocopy.rst, and journal/design/large-requests-and-their-floor.md.
package zerocopy

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/base/rawio"
)

// The kernel reads a lent buffer whenever it sends or resends those bytes. If the buffer served another request by then,
// a client would get another's data. So a loan holds a reference until its notice comes. No notice comes after the socket
// is closed, so a buffer that is still lent then gets new pages before it is used again.

const (
	// least is the shortest send for which a notice costs less than a copy.
	least = 128 << 10
	// mostLent bounds what all of a process's sockets keep beyond their requests' memory. Past it they copy.
	mostLent = 32 << 20
	// unpollableWait is the pause between two reads while Go will not wait for the socket.
	unpollableWait = 100 * time.Microsecond
)

var lent atomic.Int64

// Sends counts those with no copy, and Copied those of them that Linux has copied after all, as it does on loopback.
var Sends, Copied atomic.Uint64

// Socket wraps a TCP socket. One goroutine may send while another reads. It must be released.
type Socket struct {
	syscall.RawConn
	// insists keeps it lending though Linux copies. Only tests set it.
	insists bool
	// try is the present Read's, and onReadable is tryOrReap, bound once.
	try, onReadable func(fd uintptr) bool

	mu    sync.Mutex
	lends bool
	loans []loan
	next  uint32 // Linux numbers the sends that succeed
}

type loan struct {
	number uint32
	parts  []buf.Buf
	memory int64
}

// New returns a socket that copies, if Linux refuses the option.
func New(raw syscall.RawConn) *Socket {
	s := &Socket{RawConn: raw}
	s.onReadable = s.tryOrReap
	_ = raw.Control(func(fd uintptr) { // it fails only on a closed socket
		s.lends = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1) == nil
	})
	return s
}

// Writev is like rawio's. The vectors lie in the parts, which must not change while anybody holds them.
func (s *Socket) Writev(fd uintptr, vectors []unix.Iovec, parts []buf.Buf) (int, syscall.Errno) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reap(fd)
	memory, worthIt := s.weigh(parts)
	if !worthIt {
		return rawio.Writev(fd, vectors)
	}
	if lent.Add(memory) > mostLent {
		lent.Add(-memory)
		return rawio.Writev(fd, vectors)
	}
	n, errno := rawio.SendMessage(fd, vectors, unix.MSG_ZEROCOPY)
	if errno != 0 {
		lent.Add(-memory)
		if errno == unix.ENOBUFS { // too many pages are locked, or too many notices unread
			return rawio.Writev(fd, vectors)
		}
		return n, errno
	}
	for _, part := range parts {
		part.Retain()
	}
	s.loans = append(s.loans, loan{s.next, slices.Clone(parts), memory})
	s.next++
	Sends.Add(1)
	return n, 0
}

// weigh returns how much memory a loan of some parts would hold.
func (s *Socket) weigh(parts []buf.Buf) (memory int64, worthIt bool) {
	if !s.lends {
		return 0, false
	}
	size, last := 0, (*byte)(nil)
	for _, part := range parts {
		pages := part.Pages()
		if pages == nil {
			return 0, false
		}
		if size += len(part.B); &pages[0] != last {
			memory, last = memory+int64(len(pages)), &pages[0]
		}
	}
	return memory, size >= least
}

// reap ends the loans whose notices have come. It needs s.mu.
func (s *Socket) reap(fd uintptr) {
	for len(s.loans) > 0 {
		var control struct {
			unix.Cmsghdr
			unix.SockExtendedErr
			_ unix.RawSockaddrInet6
		}
		if rawio.ReceiveError(fd, unsafe.Pointer(&control), int(unsafe.Sizeof(control))) != 0 {
			return
		}
		if control.Origin != unix.SO_EE_ORIGIN_ZEROCOPY {
			continue
		}
		first, last := control.Info, control.Data
		if control.Code&unix.SO_EE_CODE_ZEROCOPY_COPIED != 0 {
			Copied.Add(uint64(last - first + 1))
			s.lends = s.lends && s.insists
		}
		s.loans = slices.DeleteFunc(s.loans, func(l loan) bool {
			noticed := l.number-first <= last-first // the numbers wrap
			if noticed {
				l.end()
			}
			return noticed
		})
	}
}

func (l loan) end() {
	for _, part := range l.parts {
		part.Release()
	}
	lent.Add(-l.memory)
}

// Read is RawConn's. A notice wakes it, and it then ends the loan.
//
// A notice raises EPOLLERR. If the socket is neither readable nor writable just then, Go takes it for
// broken, and refuses to read until its next event. Meanwhile this reads without Go's poller.
func (s *Socket) Read(try func(fd uintptr) (done bool)) error {
	for s.try = try; ; {
		err := s.RawConn.Read(s.onReadable)
		if err == nil || errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		done := false
		if err := s.Control(func(fd uintptr) { done = s.tryOrReap(fd) }); err != nil || done {
			return err
		}
		time.Sleep(unpollableWait)
	}
}

func (s *Socket) tryOrReap(fd uintptr) (done bool) {
	if s.try(fd) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reap(fd)
	return false
}

// Lends reports whether a large send may be made with no copy.
func (s *Socket) Lends() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lends
}

// Release follows the last send.
func (s *Socket) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.loans {
		for _, part := range l.parts {
			part.Disown()
		}
		l.end()
	}
	s.lends, s.loans = false, nil
}
