package nbd

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"

	"causeway/internal/frontend"

	"golang.org/x/sys/unix"
)

// A process is named by its ID and the time of its start. Those mean something only in one PID namespace, and the ID is
// zero for a process outside it. So the name also has the inode of its pidfd, which since Linux 6.9 is unique until the
// host restarts. Names that earlier releases stored end before that.
const (
	processFormat = "pid %d, started at tick %s (inode %d, seen from namespace %d)"
	unknownTime   = "unknown"
)

// process is a frontend.Process, taken apart. Numbers that are not known are zero.
type process struct {
	pid              int32
	started          string
	inode, namespace uint64
}

func parseProcess(name frontend.Process) (p process) {
	_, _ = fmt.Sscanf(string(name), processFormat, &p.pid, &p.started, &p.inode, &p.namespace) // it fills in what the name has
	return p
}

func nameProcess(pid int32, inode uint64) frontend.Process {
	if pid == 0 && inode == 0 {
		return ""
	}
	return frontend.Process(fmt.Sprintf(processFormat, pid, startTime(pid), inode, ownNamespace()))
}

// processOf returns the process that made a connection, and whether that is to a Unix socket.
func processOf(socket net.Conn) (name frontend.Process, local bool) {
	if simulated, ok := socket.(interface{ PeerProcess() string }); ok {
		name = frontend.Process(simulated.PeerProcess())
		return name, name != ""
	}
	conn, local := socket.(*net.UnixConn)
	if !local {
		return "", false
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only on a closed socket
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				name = nameProcess(peer.Pid, peerInode(int(fd)))
			}
		})
	}
	return name, true
}

// peerInode returns zero on older kernels, which have no pidfd for a peer, or one inode for all.
func peerInode(socket int) uint64 {
	pidfd, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERPIDFD)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(pidfd) }()
	var fs unix.Statfs_t
	var file unix.Stat_t
	if unix.Fstatfs(pidfd, &fs) != nil || fs.Type != unix.PID_FS_MAGIC || unix.Fstat(pidfd, &file) != nil {
		return 0
	}
	return file.Ino
}

func ownNamespace() uint64 {
	var file unix.Stat_t
	_ = unix.Stat("/proc/self/ns/pid", &file) // a kernel without it has only one
	return file.Ino
}

// SameProcess reports whether two names are of one process, though they were given in different namespaces or by different releases.
func SameProcess(a, b frontend.Process) bool {
	p, q := parseProcess(a), parseProcess(b)
	if p.inode != 0 && q.inode != 0 {
		return p.inode == q.inode
	}
	return a == b || p.pid != 0 && p.pid == q.pid && p.started == q.started
}

// ProcessKey returns a name that is the same in every namespace, if Linux has one. Otherwise it holds in this namespace.
func ProcessKey(name frontend.Process) string {
	if p := parseProcess(name); p.inode != 0 {
		return fmt.Sprint("inode ", p.inode)
	}
	return string(name)
}

// Exited reports whether a process that once connected is known to have ended. Of one outside this namespace, nothing is known.
func Exited(name frontend.Process) bool {
	p := parseProcess(name)
	if p.pid == 0 || p.namespace != 0 && p.namespace != ownNamespace() {
		return false
	}
	now := startTime(p.pid)
	replaced := now != p.started && now != unknownTime && p.started != unknownTime
	return errors.Is(unix.Kill(int(p.pid), 0), unix.ESRCH) || replaced || isZombie(p.pid)
}

// isZombie reports whether a process has ended, and only waits for its parent. One whose first thread has ended has more threads.
func isZombie(pid int32) bool {
	const state, threads = 0, 17
	fields := statAfterName(pid)
	return len(fields) > threads && string(fields[state]) == "Z" && string(fields[threads]) == "1"
}

// statAfterName returns the fields of proc_pid_stat(5), from the third on.
func statAfterName(pid int32) [][]byte {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// startTime tells apart processes that have had the same ID. It is field 22 in proc_pid_stat(5).
func startTime(pid int32) string {
	if afterName := statAfterName(pid); len(afterName) > 19 {
		return string(afterName[19])
	}
	return unknownTime
}
