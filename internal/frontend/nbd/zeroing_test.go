package nbd_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
)

// The export spends a KiB on each stretch of each trim, so a connection's 64 MiB are 65,536 stretches.
func TestALongTrimIsChargedForEachStretch(t *testing.T) {
	const stretch, total = 4096, 1 << 30
	for _, length := range []uint32{1 << 20, total} {
		withRig(t, func(t *testing.T, r *rig) {
			var stretches atomic.Int64
			r.Backend["a"].Size, r.Backend["a"].Stretch = total, stretch
			r.Backend["a"].Intercept = func(q *frontend.Request) {
				stretches.Add(q.Length / stretch)
				time.AfterFunc(time.Second, func() { q.Done(frontend.OK) })
			}
			c := r.client("a", nbdclient.Options{})
			results := make(chan error, total/length)
			for range cap(results) {
				must(t, c.Start(&nbdclient.Request{Command: proto.CmdTrim, Length: int64(length), Done: func(err error) { results <- err }}))
			}
			synctest.Wait()
			if stretches.Load() != 64<<10 {
				t.Errorf("trims of %d bytes: %d stretches are under way at once", length, stretches.Load())
			}
			for range cap(results) {
				must(t, <-results)
			}
			if stretches.Load() != total/stretch {
				t.Errorf("trims of %d bytes: %d stretches were trimmed in the end", length, stretches.Load())
			}
		})
	}
}
