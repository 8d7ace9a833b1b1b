package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// userID is a SID, as text.
type userID = string

const (
	localSystem = "S-1-5-18"
	// systemProcess has the sockets of the kernel's drivers, and so of Microsoft's iSCSI initiator.
	systemProcess = 4
	// ownerModuleConnections is TCP_TABLE_OWNER_MODULE_CONNECTIONS.
	ownerModuleConnections = 7

	unknownUserRemedy = "run attach as a service, which may look at other users' processes"
)

var getExtendedTCPTable = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("GetExtendedTcpTable")

// tcpRow is MIB_TCPROW_OWNER_MODULE.
type tcpRow struct {
	State         uint32
	Local, Remote tcpEnd
	Process       uint32
	Bound         windows.Filetime
	_             [16]uint64
}

type tcpEnd struct{ Addr, Port [4]byte }

func (e tcpEnd) is(end net.Addr) bool {
	tcp := end.(*net.TCPAddr)
	return tcp.IP.Equal(e.Addr[:]) && tcp.Port == int(binary.BigEndian.Uint16(e.Port[:]))
}

// lookUpUsers returns the system, this process's user, and those with the given names or SIDs.
func lookUpUsers(names []string) ([]userID, error) {
	self, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	users := []userID{localSystem, self.User.Sid.String()}
	for _, name := range names {
		sid, _, _, err := windows.LookupSID("", name)
		if strings.HasPrefix(name, "S-1-") {
			sid, err = windows.StringToSid(name)
		}
		if err != nil {
			return nil, fmt.Errorf("there is no user %q: give --allow-user the SID from `whoami /user`", name)
		}
		users = append(users, sid.String())
	}
	return users, nil
}

// peerOwner returns the user who made the other end of a TCP connection within this host, over IPv4.
func peerOwner(conn net.Conn) (userID, error) {
	rows, err := tcpTable()
	if err != nil {
		return "", err
	}
	at := slices.IndexFunc(rows, func(r tcpRow) bool { return r.Local.is(conn.RemoteAddr()) && r.Remote.is(conn.LocalAddr()) })
	switch {
	case at < 0 || rows[at].Process == 0:
		return "", errors.New("no process has its socket")
	case rows[at].Process == systemProcess:
		return localSystem, nil
	}
	return rows[at].user()
}

func tcpTable() ([]tcpRow, error) {
	const header = 8 // the count of rows, and padding
	for size := uint32(64 << 10); ; {
		table := make([]byte, size)
		result, _, _ := getExtendedTCPTable.Call(uintptr(unsafe.Pointer(&table[0])), uintptr(unsafe.Pointer(&size)),
			0, windows.AF_INET, ownerModuleConnections, 0)
		switch errno := syscall.Errno(result); errno {
		case windows.ERROR_INSUFFICIENT_BUFFER: // it has set size
		case 0:
			rows := make([]tcpRow, binary.NativeEndian.Uint32(table))
			_, err := binary.Decode(table[header:], binary.NativeEndian, rows)
			return rows, err
		default:
			return nil, os.NewSyscallError("GetExtendedTcpTable", errno)
		}
	}
}

// user returns that of the process which bound the socket. A socket can outlive
// it, and its number then passes to another process, which is younger than the socket.
func (r *tcpRow) user() (userID, error) {
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, r.Process)
	if err != nil {
		return "", os.NewSyscallError("OpenProcess", err)
	}
	defer func() { _ = windows.CloseHandle(process) }()
	var started, unused windows.Filetime
	if err := windows.GetProcessTimes(process, &started, &unused, &unused, &unused); err != nil {
		return "", os.NewSyscallError("GetProcessTimes", err)
	}
	dated := r.Bound != windows.Filetime{} // Wine gives no time
	if dated && started.Nanoseconds() > r.Bound.Nanoseconds() {
		return "", errors.New("the process that made its socket has ended")
	}
	var token windows.Token
	if err := windows.OpenProcessToken(process, windows.TOKEN_QUERY, &token); err != nil {
		return "", os.NewSyscallError("OpenProcessToken", err)
	}
	defer func() { _ = token.Close() }()
	owner, err := token.GetTokenUser()
	if err != nil {
		return "", os.NewSyscallError("GetTokenInformation", err)
	}
	return owner.User.Sid.String(), nil
}
