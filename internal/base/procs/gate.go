//go:build linux

package procs

import (
	"encoding/binary"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// Go polls its sockets only when nothing else can run, or after 10 ms, and Gosched does not change that.
// So a small request would wait behind every MiB that is ready to be encrypted or copied, whichever socket
// it is on. The gate lets each processor do one slice of large work for each poll.
//
// It stands where large work enters or leaves a node: at clients' sockets and at the disk. A link between nodes never
// waits at it, so pings do not either. A backlog then gathers at the gate, and not in sockets that small frames share.
const (
	// mixedLooks is for how many of the governor's looks a small request keeps the gate in use.
	mixedLooks = 25
)

type gate struct {
	// bell is an eventfd that is never read. Its reader wakes at the first poll after each ring.
	bell *os.File
	raw  syscall.RawConn
	// mixed counts down the looks since the last small request.
	mixed atomic.Int32
	// sinceLook counts the bytes that have passed since the last look.
	sinceLook atomic.Int64

	// mu is held by the one caller that waits for a poll. The others queue for it.
	mu        sync.Mutex
	sincePoll int
}

func newGate() (*gate, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	g := &gate{bell: os.NewFile(uintptr(fd), "gate")}
	g.raw, err = g.bell.SyscallConn()
	return g, err
}

func (g *gate) close() { _ = g.bell.Close() }

var ring = binary.NativeEndian.AppendUint64(nil, 1)

// awaitPoll returns once the sockets have been polled, or at once if the gate is closed.
func (g *gate) awaitPoll() {
	rung := false
	_ = g.raw.Read(func(fd uintptr) (done bool) {
		if rung {
			return true
		}
		rung = true
		_, errno := rawio.Write(fd, ring)
		return errno != 0
	})
}

// look returns how many bytes have passed since the last look.
func (g *gate) look() int64 {
	if left := g.mixed.Load(); left > 0 {
		g.mixed.CompareAndSwap(left, left-1)
	}
	return g.sinceLook.Swap(0)
}

// NoteSmall says that a small request has come, so that large work gives way for a while.
func (g *Governor) NoteSmall() {
	if g == nil {
		return
	}
	if gate := g.gate.Load(); gate != nil && gate.mixed.Load() != mixedLooks {
		gate.mixed.Store(mixedLooks)
	}
}

// Mixed reports whether GiveWay waits, as it does while there have lately been small requests.
func (g *Governor) Mixed() bool {
	if g == nil {
		return false
	}
	gate := g.gate.Load()
	return gate != nil && gate.mixed.Load() > 0
}

// GiveWay lets the sockets that are ready be read before the caller does so many bytes of large work.
// The caller must hold nothing that a small request needs.
func (g *Governor) GiveWay(bytes int) {
	if !g.Mixed() {
		return
	}
	gate := g.gate.Load()
	gate.mu.Lock()
	defer gate.mu.Unlock()
	if gate.sincePoll >= Slice*int(g.processors.Load()) {
		gate.awaitPoll()
		g.Yield() // what the same poll found goes first,
		g.Yield() // and so do its replies, which have yielded once
		gate.sincePoll = 0
	}
	gate.sincePoll += bytes
	gate.sinceLook.Add(int64(bytes))
}
