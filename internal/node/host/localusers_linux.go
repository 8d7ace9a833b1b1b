package host

import (
	"encoding/binary"
	"fmt"
	"net"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const unknownUserRemedy = "have attach listen on unix:PATH, or give web a --password-file"

// These are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg, from sock_diag(7).
type (
	diagID struct {
		Ports     [2][2]byte
		Src, Dst  [16]byte
		Interface uint32
		Cookie    [2]uint32
	}
	diagRequest struct {
		Family, Protocol uint8
		_                [6]byte
		ID               diagID
	}
	diagAnswer struct {
		_          [4]byte
		ID         diagID
		_          [3]uint32
		UID, Inode uint32
	}
)

// peerOwner returns the user who made the other end of a TCP connection within this host.
// It asks for that one socket: netlink.SocketGet compares only ports, which another user can match from another address.
func peerOwner(conn net.Conn) (userID, error) {
	theirs, ours := conn.RemoteAddr().(*net.TCPAddr).AddrPort(), conn.LocalAddr().(*net.TCPAddr).AddrPort()
	q := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP}
	if ours.Addr().Unmap().Is4() {
		q.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(q.ID.Ports[0][:], theirs.Port())
	binary.BigEndian.PutUint16(q.ID.Ports[1][:], ours.Port())
	copy(q.ID.Src[:], theirs.Addr().Unmap().AsSlice())
	copy(q.ID.Dst[:], ours.Addr().Unmap().AsSlice())
	q.ID.Interface = 1 // loopback, always. Zero would miss a socket that is bound to it.
	q.ID.Cookie = [2]uint32{nl.TCPDIAG_NOCOOKIE, nl.TCPDIAG_NOCOOKIE}
	encoded, _ := binary.Append(nil, binary.NativeEndian, q) // it has a fixed size
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(encoded)
	answers, err := request.Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, fmt.Errorf("ask the kernel's tcp_diag: %w", err)
	}
	var a diagAnswer
	if _, err := binary.Decode(slices.Concat(answers...), binary.NativeEndian, &a); err != nil {
		return 0, err
	}
	// A socket that has been closed has no inode, and passes for root's, though its requests may still wait to be read.
	// For one that is gone the kernel gives whatever listens on its port.
	if a.Inode == 0 || a.ID.Ports != q.ID.Ports {
		return 0, errPeerClosed
	}
	return a.UID, nil
}
