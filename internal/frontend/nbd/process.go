package nbd

import (
	"bytes"
	"fmt"
	"net"
	"os"

	"causeway/internal/frontend"

	"golang.org/x/sys/unix"
)

// processOf returns the process that made a connection to a Unix socket.
func processOf(socket net.Conn) frontend.Process {
	if simulated, ok := socket.(interface{ PeerProcess() string }); ok {
		return frontend.Process(simulated.PeerProcess())
	}
	local, ok := socket.(*net.UnixConn)
	if !ok {
		return ""
	}
	var peer *unix.Ucred
	if raw, err := local.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { peer, _ = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	}
	if peer == nil || peer.Pid == 0 { // it is in another PID namespace
		return ""
	}
	return frontend.Process(fmt.Sprintf("pid %d, started at tick %s", peer.Pid, startTime(peer.Pid)))
}

// startTime tells apart processes that have had the same ID. It is field 22 in proc_pid_stat(5).
func startTime(pid int32) []byte {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if afterName := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(afterName) > 19 {
		return afterName[19]
	}
	return []byte("unknown")
}
