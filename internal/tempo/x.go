package tempo

import (
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"
)

func knob(n string) int {
	v, _ := strconv.Atoi(os.Getenv(n + os.Args[min(1, len(os.Args)-1)][:1]))
	return v
}

var Calls, Reqs atomic.Int32
var c, n = knob("C"), knob("N")
var restAt = float64(max(knob("A"), 1)) / 100

func After(frames int) {
	a := rests.Load()
	if a == nil {
		return
	}
	k := int(max(Calls.Load(), Reqs.Load()))
	switch {
	case n > 0 && k >= 6:
		runtime.Gosched()
		t := unix.Timespec{Nsec: int64(min(k*n, 200)) * 1000}
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0)
	case c > 0 && k >= 8:
		_ = a.sleep(min(time.Duration(k*c)*time.Microsecond, longestRest))
	default:
		Rest(frames)
	}
}
