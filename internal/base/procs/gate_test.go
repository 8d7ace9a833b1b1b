//go:build linux

package procs

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// Without the gate, the reader would run only once every worker had finished or 10 ms had passed.
func TestAReadySocketPassesQueuedLargeWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	g := new(Governor)
	if err := g.Start(ctx); err != nil {
		t.Fatal(err)
	}
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = in.Close(), out.Close() }()

	const workers, written = 200, 20
	var slices atomic.Int32
	var all sync.WaitGroup
	all.Go(func() {
		_, err := in.Read(make([]byte, 1))
		if passed := slices.Load() - written; err != nil || passed > 5 {
			t.Errorf("%d slices passed a ready socket (%v)", passed, err)
		}
	})
	for range workers {
		all.Go(func() {
			g.NoteSmall()
			g.GiveWay(Slice)
			if slices.Add(1) == written {
				_, _ = out.WriteString("x") // the reader would hang
			}
		})
	}
	all.Wait()

	stop()
	for range 3 {
		g.GiveWay(Slice) // a governor that has stopped holds nothing up
	}
}
