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

const processFormat, unknownTime = "pid %d, started at tick %s", "unknown"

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
	return processWithID(peer.Pid)
}

func processWithID(pid int32) frontend.Process {
	return frontend.Process(fmt.Sprintf(processFormat, pid, startTime(pid)))
}

// Exited reports whether a process that once connected is known to have ended.
func Exited(p frontend.Process) bool {
	var pid int32
	var started string
	if _, err := fmt.Sscanf(string(p), processFormat, &pid, &started); err != nil {
		return false
	}
	now := startTime(pid)
	return errors.Is(unix.Kill(int(pid), 0), unix.ESRCH) || now != started && now != unknownTime && started != unknownTime
}

// startTime tells apart processes that have had the same ID. It is field 22 in proc_pid_stat(5).
func startTime(pid int32) string {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if afterName := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(afterName) > 19 {
		return string(afterName[19])
	}
	return unknownTime
}
