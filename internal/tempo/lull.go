package tempo

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/rawio"
)

func Knob(n string) int { return knob(n) }

func knob(n string) int { v, _ := strconv.Atoi(os.Getenv(n)); return v }

var (
	lullMax  = time.Duration(knob("LULL")) * time.Microsecond
	quietFor = time.Duration(knob("QUIET")) * time.Microsecond
	NBD      = knob("NBDLULL") > 0
	busyAt   = float64(knob("BUSY")) / 100
	busy     atomic.Bool
	arrivals atomic.Uint64
	mu       sync.Mutex
	cond     = sync.NewCond(&mu)
	polling  bool
	poll     = newPoll()
)

func Arrived() { arrivals.Add(1) }

func newPoll() func() {
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	raw, _ := os.NewFile(uintptr(fd), "poll").SyscallConn()
	one := []byte{1, 0, 0, 0, 0, 0, 0, 0}
	rung := false
	ring := func(fd uintptr) bool {
		if rung = !rung; rung {
			rawio.Write(fd, one)
		}
		return !rung
	}
	return func() { raw.Read(ring); runtime.Gosched() }
}

func Lull() {
	if !Single() || !busy.Load() || lullMax == 0 {
		Yield()
		return
	}
	mu.Lock()
	if polling {
		cond.Wait()
		mu.Unlock()
		return
	}
	polling = true
	mu.Unlock()
	runtime.Gosched()
	began := time.Now()
	last := time.Duration(0)
	for {
		seen := arrivals.Load()
		poll()
		now := time.Since(began)
		if now > lullMax {
			break
		}
		if arrivals.Load() != seen {
			last = now
		} else if now-last >= quietFor {
			break
		}
	}
	mu.Lock()
	polling = false
	cond.Broadcast()
	mu.Unlock()
}
