package nbd_test

import (
	"context"
	"net"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

// The listener's keepalives would end a connection after two seconds, where Go's take 150.
func TestAClientThatSleepsIsNotHungUpOn(t *testing.T) {
	t.Parallel()
	config := net.ListenConfig{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 1}}
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), "tcp", "127.0.0.1:0")
	must(t, err)
	serve(t, &nbd.Server{Backend: nbdtest.Backend{"a": {Size: 1 << 20}}}, l)
	socket, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	c, err := nbdclient.Connect(t.Context(), socket, "a", nbdclient.Options{})
	must(t, err)
	defer c.Close()
	must(t, c.Do(&nbdclient.Request{Command: proto.CmdFlush}))
	time.Sleep(100 * time.Millisecond) // for its acknowledgement

	raw, err := socket.(*net.TCPConn).SyscallConn()
	must(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	must(t, raw.Control(func(fd uintptr) {
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
		time.Sleep(4 * time.Second)
		must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	must(t, c.Do(&nbdclient.Request{Command: proto.CmdFlush}))
}

func TestAProcessCountsAsExitedOnlyOnceItHas(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "60")
	must(t, child.Start())
	running := nbd.ProcessWithID(int32(child.Process.Pid))
	for process, exited := range map[frontend.Process]bool{running: false, "": false, running + "0": true} { // the last had its ID before
		if nbd.Exited(process) != exited {
			t.Errorf("%q has exited: want %v", process, exited)
		}
	}
	must(t, child.Process.Kill())
	_ = child.Wait()
	if !nbd.Exited(running) {
		t.Error("a process that was killed still runs")
	}
}
