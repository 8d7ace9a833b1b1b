//go:build linux

package procs

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/rawio"
	"causeway/internal/base/wait"
)

const (
	// A process is idle if it uses less than idleCores between two looks.
	// The looks are releaseLook to twice that apart, so that a host's nodes differ.
	idleCores   = 0.05
	releaseLook = 3 * time.Second
	// Memory is given back once it has grown by releaseAbove, and at most every releaseEvery.
	releaseAbove = 6 << 20
	releaseEvery = 10 * time.Second
	// releaseAtOnce bounds what is given back in one go. That holds a processor for 80 ms a GiB.
	releaseAtOnce = 64 << 20
)

// release gives a burst's memory back when the process falls idle. Go would
// keep it for minutes: with nothing allocated there is no collection, and pooled
// buffers last for two.
func release(ctx context.Context) {
	for kept := retained(); ; {
		at, used := time.Now(), rawio.CPUTime()
		if !wait.Sleep(ctx, releaseLook+rand.N(releaseLook)) {
			return
		}
		if float64(rawio.CPUTime()-used) > idleCores*float64(time.Since(at)) {
			continue
		}
		if now := retained(); now < kept+releaseAbove {
			kept = min(kept, now)
			continue
		}
		for range 2 { // which empties the pools
			buf.Trim()
			runtime.GC()
		}
		if retained()-read("/gc/heap/live:bytes") <= releaseAtOnce {
			debug.FreeOSMemory()
		} else {
			runtime.GC() // lowers the goal of Go's own scavenger, which is slower and leaves more
		}
		kept = retained()
		wait.Sleep(ctx, releaseEvery)
	}
}

// retained returns the bytes that Go has from the system.
func retained() uint64 {
	released := read("/memory/classes/heap/released:bytes")
	return read("/memory/classes/total:bytes") - released
}

func read(metric string) uint64 {
	s := []metrics.Sample{{Name: metric}}
	metrics.Read(s)
	return s[0].Value.Uint64()
}
