package link

import (
	"errors"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

type tcpInfo = unix.TCPInfo

func (s *socket) useDescriptor(tcp *net.TCPConn) {
	s.raw, _ = tcp.SyscallConn() // fails only for a nil connection
	s.readFD, s.writeFD = s.readOnce, s.writeOnce
}

func (s *socket) readOnce(fd uintptr) bool {
	if s.in == nil {
		s.in = slabs.Get().(*slab)
	}
	into := s.in[:]
	if s.sips {
		into = into[:sip]
	}
	n, errno := rawio.Receive(fd, into)
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		s.readErr = errno
	case n == 0:
		s.readErr = io.EOF
	default:
		s.unread, s.sips = s.in[:n], false
		return true
	}
	slabs.Put(s.in)
	s.in = nil
	return errno != unix.EAGAIN
}

func (s *socket) writeOnce(fd uintptr) bool {
	if s.sendsSmall() {
		s.writeSmall(fd)
	} else if n, errno := rawio.Send(fd, s.unsent); errno == 0 {
		s.unsent = s.unsent[n:]
	}
	return true
}

// writeSmall returns false if it must wait for room. It leaves the rest unsent at any other error.
// MSG_EOR keeps TCP from joining later bytes to a packet, also when it sends that again.
func (s *socket) writeSmall(fd uintptr) bool {
	for len(s.unsent) > 0 {
		n, err := unix.SendmsgN(int(fd), s.unsent[:min(len(s.unsent), smallPacket)], nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL)
		if err != nil {
			return !errors.Is(err, unix.EAGAIN)
		}
		s.unsent = s.unsent[n:]
	}
	return true
}

func (s *socket) hasUnread() (yes bool) {
	s.inspect(func(fd int) {
		n, errno := rawio.Unread(uintptr(fd))
		yes = errno == 0 && n > 0
	})
	return yes
}

// outstanding is SIOCOUTQ: the bytes that are unsent or unacknowledged.
func (s *socket) outstanding() (bytes uint64, known bool) {
	s.inspect(func(fd int) {
		n, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
		bytes, known = uint64(n), err == nil
	})
	return bytes, known
}

// abandoned reports whether the other end has reset the connection. What it sent before can still be read.
func (s *socket) abandoned() bool { return s.tcpInfo().State == unix.BPF_TCP_CLOSE }

func (s *socket) tcpInfo() (info tcpInfo) {
	s.inspect(func(fd int) { _ = rawio.TCPInfo(uintptr(fd), &info) }) // it fails only on a closed socket
	return info
}

// deferPort leaves the choice of a port to connect, which can reuse one and finds it faster. For bind it must be unique to the address.
func deferPort(c syscall.RawConn) error {
	var set error
	err := c.Control(func(fd uintptr) {
		set = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, set)
}

func getTCPOption(fd, option int) (int, error) {
	return unix.GetsockoptInt(fd, unix.IPPROTO_TCP, option)
}

func setTCPOption(fd, option, value int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value)
}
