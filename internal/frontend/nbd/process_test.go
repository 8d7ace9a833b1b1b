package nbd_test

import (
	"os"
	"testing"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
)

func TestAProcessIsKnownAgainByAnyOfItsNames(t *testing.T) {
	pid := int32(os.Getpid())
	seen, hidden, released := nbd.NameProcess(pid, 7), nbd.NameProcess(0, 7), nbd.ProcessWithID(pid)
	for pair, same := range map[[2]frontend.Process]bool{
		{seen, hidden}: true, {seen, released}: true, {nbd.NameProcess(pid, 0), released}: true, {"", ""}: true,
		{hidden, nbd.NameProcess(0, 8)}: false, {seen, nbd.NameProcess(pid, 8)}: false, {hidden, ""}: false, {seen, nbd.ProcessWithID(1)}: false,
	} {
		if nbd.SameProcess(pair[0], pair[1]) != same {
			t.Errorf("%q are one process: want %v", pair, same)
		}
	}
	if name := nbd.NameProcess(0, 0); name != "" {
		t.Errorf("a process of which nothing is known is called %q", name)
	}
	for _, name := range []frontend.Process{seen, hidden, "pid 2147483647, started at tick 1 (inode 7, seen from namespace 1)"} {
		if nbd.Exited(name) {
			t.Errorf("%q counts as exited", name)
		}
	}
}
