//go:build linux

package rawio

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A thread starts a small read, and then syncs another file, as any of Go's threads may.
func BenchmarkReadWhoseThreadThenSyncs(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	name := filepath.Join(b.TempDir(), "a")
	must(os.WriteFile(name, make([]byte, 4096), 0o600))
	f, err := os.OpenFile(name, os.O_RDWR|unix.O_DIRECT, 0)
	must(err)
	must(f.Sync())
	a, err := NewAsync(1)
	must(err)
	p := make([]byte, 1<<20)[:4096]
	for kind, start := range map[string]func(done func(int)){
		"io_uring": func(done func(int)) { Ring().Start(OpRead, f.Fd(), p, 0, done) },
		"workers":  func(done func(int)) { Workers().Start(OpRead, f.Fd(), p, 0, done) },
		"io_submit": func(done func(int)) {
			go func() { done(len(a.Await())) }()
			_, _ = a.Submit([]*Request{new(a.Request(0, OpRead, f.Fd(), p, 0))}, true)
		},
	} {
		b.Run(kind, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var reads, syncs time.Duration
			for b.Loop() {
				other, err := os.Create(name + "-other")
				must(err)
				_, err = other.Write(make([]byte, 64<<20))
				must(err)
				began, took := time.Now(), make(chan time.Duration, 1)
				start(func(int) { took <- time.Since(began) })
				must(other.Sync())
				syncs, reads = syncs+time.Since(began), reads+<-took
				must(other.Close())
			}
			b.ReportMetric(reads.Seconds()*1000/float64(b.N), "ms/read")
			b.ReportMetric(syncs.Seconds()*1000/float64(b.N), "ms/sync")
		})
	}
}
