package nbd_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

// waitBehind returns how long a read of 8 MiB from a healthy volume waits, while 16 clients of other volumes have the largest reads and no route.
// With lostFirst it was gone before they came.
func (r *rig) waitBehind(volumes int, lostFirst bool) time.Duration {
	const clients = 16 // half fill the shared pool, and the rest could fill the last one
	r.countReads()
	for i := range volumes {
		disk := &nbdtest.Disk{Size: diskSize, Intercept: func(q *frontend.Request) {
			time.AfterFunc(15*time.Second, func() { q.Done(frontend.IOError) })
		}}
		if lostFirst {
			disk.Unreachable = 15 * time.Second
		}
		r.Backend[fmt.Sprint("lost", i)] = disk
	}
	results, p := make(chan error, clients), make([]byte, nbd.MaxPayload)
	for i := range clients {
		c := r.client(fmt.Sprint("lost", i%volumes), nbdclient.Options{})
		go func() { results <- c.Read(p, 0) }()
		synctest.Wait()
	}
	if took := r.timeReads(1, 4<<20); took != 0 {
		r.t.Errorf("a read of 4 MiB took %v", took)
	}
	took := r.timeReads(1, 8<<20)
	if later := r.timeReads(4, nbd.MaxPayload); later != 0 {
		r.t.Errorf("later reads of 32 MiB took %v", later)
	}
	for range clients {
		if err := <-results; err != nbd.EIO {
			r.t.Errorf("a read with no route gave %v", err)
		}
	}
	return took
}

func TestRequestsWithNoRouteDoNotDelayAnotherVolume(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		if took := r.waitBehind(1, false); took != 0 {
			t.Errorf("a read of 8 MiB from a healthy volume waited %v", took)
		}
	})
}

func TestSeveralVolumesWithNoRouteDoNotDelayAnother(t *testing.T) {
	for _, volumes := range []int{2, 16} {
		withRig(t, func(t *testing.T, r *rig) {
			if took := r.waitBehind(volumes, true); took != 0 {
				t.Errorf("behind %d volumes, a read of 8 MiB from a healthy one waited %v", volumes, took)
			}
		})
	}
}

func TestVolumesThatLoseTheirRouteMidRequestDoNotDelayAnother(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		if took := r.waitBehind(2, false); took > time.Second { // which it takes to see that the last pool stands still
			t.Errorf("a read of 8 MiB from a healthy volume waited %v", took)
		}
	})
}
