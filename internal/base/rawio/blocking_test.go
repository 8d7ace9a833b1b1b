//go:build linux

package rawio

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// checkedGo is the release whose runtime blocking.go was last read against.
const checkedGo = "go1.26"

func TestRuntimeIsTheOneThatWasChecked(t *testing.T) {
	if v := runtime.Version(); v != checkedGo && !strings.HasPrefix(v, checkedGo+".") {
		t.Fatalf("blocking.go calls into the runtime of %s, and this is %s. Read entersyscall, entersyscallblock, exitsyscall and nanotime in its runtime, "+
			"check that they may still be linked to and that nothing between them may grow the stack, then update checkedGo.", checkedGo, v)
	}
}

// If the call kept its processor, or held up the collector, the write would never be made.
func TestBlockedCallGivesItsProcessorAway(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var pipe [2]int
	if err := unix.Pipe(pipe[:]); err != nil {
		t.Fatal(err)
	}
	in, out := os.NewFile(uintptr(pipe[0]), "in"), os.NewFile(uintptr(pipe[1]), "out")
	defer func() { _, _ = in.Close(), out.Close() }()
	go func() {
		runtime.GC()
		_, _ = out.WriteString("x") // the read reports a failure
	}()
	var got [1]byte
	if n, errno := Block(unix.SYS_READ, in.Fd(), uintptr(unsafe.Pointer(&got)), 1, 0, 0); n != 1 || got[0] != 'x' {
		t.Fatalf("read %d bytes, %q: %v", n, got, errno)
	}
}
