package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Each server has a second process, which closes its port when it dies. The server must not depend on it.
var closerScenarios = []scenario{
	{"closer-killed", closerKilled},
	{"closer-outlasts-its-server", closerOutlastsItsServer},
}

// closer returns the port closer of a running server.
func (t *trial) closer(server string) (pid int) {
	t.await(server+"'s port closer", func() bool {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", t.pid(server)))
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for child := range strings.FieldsSeq(string(children)) {
				if pid, _ = strconv.Atoi(child); isACloser(pid) {
					return true
				}
			}
		}
		return false
	})
	return pid
}

func isACloser(pid int) bool {
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.HasPrefix(string(command), "causeway-port-closer\x00")
}

func closerKilled(t *trial) {
	t.up(2, 2)
	v := t.create("v", 2, mib)
	l := v.plainLoad(alice, habits{writes: true}, "g1")
	for _, verb := range []string{"kill", "stop"} {
		for _, server := range t.named("server") {
			t.must(syscall.Kill(t.closer(server), syscall.SIGKILL))
		}
		t.restart("g2") // it needs new connections to both
		v.audit("g2")
		for _, server := range t.named("server") {
			t.expectWhole("with no port closer")
			t.inflict(verb, server)
			t.expectService("after a server with no port closer had ended", l)
			t.inflict("start", server)
		}
		t.expectWhole("after the restarts")
	}
	t.finish(false, l)
	auditEachCopy(t)
}

// replaceCloser takes a port closer's socket and kills it. The result does its work.
// Pausing it would not make it late: Linux hangs up on a paused process whose group's leader dies.
func (t *trial) replaceCloser(pid int) (closePort func()) {
	const pidfdOpen, pidfdGetfd, firstSocket = 434, 438, 3
	process, _, errno := syscall.Syscall(pidfdOpen, uintptr(pid), 0, 0)
	if errno != 0 {
		t.must(errno)
	}
	socket, _, errno := syscall.Syscall(pidfdGetfd, process, firstSocket, 0)
	if _ = syscall.Close(int(process)); errno != 0 {
		t.must(errno)
	}
	t.must(syscall.Kill(pid, syscall.SIGKILL))
	return func() { _, _ = syscall.Shutdown(int(socket), syscall.SHUT_RD), syscall.Close(int(socket)) }
}

// The old port closer is late, and wakes while the next server is starting.
func closerOutlastsItsServer(t *trial) {
	t.up(2, 2)
	v := t.create("v", 2, mib)
	l := v.plainLoad(alice, habits{writes: true}, "g1")
	for round, late := range []time.Duration{0, 0, 50 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		server := t.named("server")[round%2]
		old := t.closer(server)
		if late > 0 {
			time.AfterFunc(late, t.replaceCloser(old))
		}
		t.restart(server)
		t.expect(t.within(recovery, func() bool { return !isACloser(old) }), "a port closer outlived its server for %v", recovery)
		t.expectService("after a restart", l)
		t.restart("g2")
		v.audit("g2")
		t.expectWhole("after a restart that raced the old port closer")
	}
	t.finish(false, l)
	auditEachCopy(t)
}
