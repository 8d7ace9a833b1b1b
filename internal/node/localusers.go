package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/user"
	"slices"
	"strconv"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// usersOnly is a listener on loopback that hangs up on all but some users. A port has no
// owner or mode, and whoever is served there has the use of this process's credential.
type usersOnly struct {
	net.Listener
	users  []uint32
	log    *slog.Logger
	logged map[string]bool // the refusals that have been logged
}

// OnlyUsers wraps a listener on loopback, to serve only root, this process's user, and those with the given names or numbers.
func OnlyUsers(names []string, log *slog.Logger) (wrap func(net.Listener) net.Listener, _ error) {
	users, err := lookUpUsers(names)
	return func(l net.Listener) net.Listener {
		return &usersOnly{Listener: l, users: users, log: log, logged: map[string]bool{}}
	}, err
}

// lookUpUsers returns root, this process's user, and those with the given names or numbers.
func lookUpUsers(names []string) ([]uint32, error) {
	users := []uint32{0, uint32(os.Geteuid())}
	for _, name := range names {
		number := name
		if known, err := user.Lookup(name); err == nil {
			number = known.Uid
		}
		id, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("/etc/passwd has no user %q: give --allow-user the number from `id -u`", name)
		}
		users = append(users, uint32(id))
	}
	return users, nil
}

func (l *usersOnly) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		owner, err := peerOwner(conn)
		if err == nil && slices.Contains(l.users, owner) {
			return conn, nil
		}
		_ = conn.Close()
		refusal := fmt.Sprintf("refused a client of user %d: to admit it, add --allow-user %[1]d", owner)
		if err != nil {
			refusal = fmt.Sprintf("refused a client whose user is unknown (%v): if that lasts, have attach listen on unix:PATH, or give web a --password-file", err)
		}
		if !errors.Is(err, errPeerClosed) && !l.logged[refusal] {
			l.logged[refusal] = true
			l.log.Warn(refusal)
		}
	}
}

var errPeerClosed = errors.New("the client has closed its socket")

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
func peerOwner(conn net.Conn) (uint32, error) {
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
