//go:build linux

package rawio

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A read of an empty pipe waits inside io_submit, as a write to a frozen file system does.
func TestSubmitThatWaitsAfterAllStopsNoOtherGoroutine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) }()
	a, err := NewAsync(1)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = a.Close() }()
	// The wait for a frozen file system is not ended by the signal with which Go takes a processor back.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var preempt, before unix.Sigset_t
	preempt.Val[0] = 1 << (unix.SIGURG - 1)
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &preempt, &before); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) }()

	p := make([]byte, 1<<20) // on the heap
	r := a.Request(0, OpRead, uintptr(pipe[0]), p, 0)
	r.rwFlags = 0
	time.AfterFunc(50*time.Millisecond, func() { _, _ = unix.Write(pipe[1], []byte{1}) })
	if _, errno := a.Submit([]*Request{&r}, true); errno != 0 { // it never returns if it keeps the only processor
		t.Fatal(errno)
	}
	if n := a.Await()[0].Result; n != 1 {
		t.Errorf("the read gave %d", n)
	}
	runtime.KeepAlive(p)
}
