package host

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

const unknownUserRemedy = "connect to a gateway's portal instead"

// peerOwner returns the user who made the other end of a TCP connection within this host, over IPv4.
func peerOwner(conn net.Conn) (userID, error) {
	list, err := unix.SysctlRaw("net.inet.tcp.pcblist64")
	if err != nil {
		return 0, os.NewSyscallError("sysctl net.inet.tcp.pcblist64", err)
	}
	theirs, ours := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	return ownerInPCBList(list, theirs, ours)
}
