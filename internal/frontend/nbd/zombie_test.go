package nbd_test

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"causeway/internal/frontend/nbd"
)

func TestAProcessHasExitedBeforeItsParentWaitsForIt(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "1000")
	must(t, child.Start())
	defer func() { _ = child.Wait() }() // it was killed
	name := nbd.NameProcess(int32(child.Process.Pid), 7)
	if nbd.Exited(name) {
		t.Error("it counts as exited while it runs")
	}
	must(t, child.Process.Kill())
	must(t, unix.Waitid(unix.P_PID, child.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil))
	if !nbd.Exited(name) {
		t.Error("it does not count as exited")
	}
}
