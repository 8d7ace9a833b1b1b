package disk

import (
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
)

// A write that gives its processor away gets it back only when the goroutine that took it is preempted.
// That wait once counted against the disk, so every later write gave its processor away too, and took 20 ms.
func TestWritesIntoTheCacheKeepTheProcessorOfABusyProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	directory, files := OS(t.TempDir()), make([]File, 9)
	for i := range files {
		var err error
		if files[i], err = directory.Create(strconv.Itoa(i)); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = files[i].Close() }()
	}
	var ended atomic.Bool
	var turns atomic.Int64
	defer ended.Store(true)
	go func() {
		for !ended.Load() {
			turns.Add(1)
		}
	}()
	const writes, enough = 1000, 20
	block, kept := make([]byte, Alignment), 0
	for i := 0; i < writes && kept < enough; i++ {
		before := turns.Load()
		if _, err := files[i%len(files)].WriteAt(block, 0); err != nil {
			t.Fatal(err)
		}
		if kept++; turns.Load() != before {
			kept = 0
		}
	}
	if kept < enough {
		t.Errorf("among %d writes, no %d in a row kept their processor", writes, enough)
	}
}
