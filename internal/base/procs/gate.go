package procs

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

// Go polls its sockets only when nothing else can run, or after 10 ms, and Gosched does not change that.
// So a small request would wait behind every MiB that is ready to be encrypted or copied, whichever socket
// it is on. The gate lets each processor do one slice of large work for each poll.
const (
	// Small is the largest request that others give way to.
	Small = 64 << 10
	// Slice is about how much large work to do between two calls of GiveWay.
	Slice = 256 << 10
	// mixedLooks is for how many of the governor's looks a small request keeps the gate in use.
	mixedLooks = 25
	// A turn that takes longer than longestTurn shows a process that is short of CPU, and the gate then stands open for
	// starvedLooks. Otherwise it would hold up the links' pongs with their large frames, and the peers would keep taking detours.
	longestTurn  = 20 * time.Millisecond
	starvedLooks = 50
)

type gate struct {
	// bell is an eventfd that is never read. Its reader wakes at the first poll after each ring.
	bell  *os.File
	turns chan struct{}
	// These count down the looks since the last small request, and since the last long turn.
	mixed, starved atomic.Int32
	// passed counts the slices since the last look.
	passed atomic.Int64
}

func newGate() (*gate, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return &gate{bell: os.NewFile(uintptr(fd), "gate"), turns: make(chan struct{})}, nil
}

// run lets work through until stop is closed, and then stands open.
func (g *gate) run(stop <-chan struct{}, processors *atomic.Int32) {
	defer close(g.turns)
	defer func() { _ = g.bell.Close() }()
	one := binary.NativeEndian.AppendUint64(nil, 1)
	raw, _ := g.bell.SyscallConn() // fails only for a nil file
	_ = raw.Read(func(fd uintptr) (done bool) {
		runtime.Gosched() // what the same poll found goes first,
		runtime.Gosched() // and so do its replies, which have yielded once
		select {
		case g.turns <- struct{}{}:
		case <-stop:
			return true
		}
		for range processors.Load() - 1 {
			select {
			case g.turns <- struct{}{}:
			default:
			}
		}
		_, errno := rawio.Write(fd, one)
		return errno != 0
	})
}

// look returns how many slices have passed since the last look.
func (g *gate) look() int64 {
	for _, looks := range []*atomic.Int32{&g.mixed, &g.starved} {
		if left := looks.Load(); left > 0 {
			looks.CompareAndSwap(left, left-1)
		}
	}
	return g.passed.Swap(0)
}

func (g *gate) noteWait(turn time.Duration) {
	if turn > longestTurn {
		g.starved.Store(starvedLooks)
	}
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

// Mixed reports whether GiveWay waits: there have lately been small requests, and the process is not short of CPU.
func (g *Governor) Mixed() bool {
	if g == nil {
		return false
	}
	gate := g.gate.Load()
	return gate != nil && gate.mixed.Load() > 0 && gate.starved.Load() == 0
}

// GiveWay lets the sockets that are ready be read before the caller does a Slice of large work.
// The caller must hold nothing that a small request needs.
func (g *Governor) GiveWay() {
	if !g.Mixed() {
		return
	}
	gate := g.gate.Load()
	began := time.Now()
	<-gate.turns
	gate.passed.Add(1)
	gate.noteWait(time.Since(began))
}
