package nbd_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

func TestRequestsWithNoRouteDoNotDelayAnotherVolume(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.countReads()
		r.Backend["ro"].Intercept = func(q *frontend.Request) { time.AfterFunc(15*time.Second, func() { q.Done(frontend.IOError) }) }
		const clients = 16 // half fill the shared pool, and half the last one
		results, p := make(chan error, clients), make([]byte, nbd.MaxPayload)
		for range clients {
			c := r.client("ro", nbdclient.Options{})
			go func() { results <- c.Read(p, 0) }()
		}
		synctest.Wait()
		if took := r.timeReads(1, 4<<20); took != 0 {
			t.Errorf("a read of 4 MiB took %v", took)
		}
		took := r.timeReads(1, 8<<20)
		for range clients {
			if err := <-results; err != nbd.EIO {
				t.Errorf("a read with no route gave %v", err)
			}
		}
		known.Bug(t, known.Always, took > 0, fmt.Sprintf("a read of 8 MiB from a healthy volume waited %v", took))
	})
}
