package overload

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Each read that the primary's own disk answers first is still under way on the secondary's.
// A server looks for a hung disk each second, and at whatever moment of the burst it does so, it must add no read of its own.
func TestABusyDiskSendsFewReadsToItsPartnerAtOnce(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 333 * time.Millisecond, 666 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) { burstOnABusyDisk(t, after) })
	}
}

func burstOnABusyDisk(t *testing.T, after time.Duration) {
	const reads, bound = 128, 16
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		time.Sleep(after)
		s.Disk(s.A).InterceptReads(func(string, int64, int64) error {
			time.Sleep(300 * time.Millisecond)
			return nil
		})
		var inside, beyond, hedges atomic.Int32
		s.Disk(s.B).InterceptReads(func(string, int64, int64) error {
			hedges.Add(1)
			defer inside.Add(-1)
			if inside.Add(1) > bound {
				beyond.Add(1)
			}
			time.Sleep(400 * time.Millisecond)
			return nil
		})
		var readers sync.WaitGroup
		for i := range int64(reads) {
			readers.Go(func() {
				got := make([]byte, cluster.BlockSize)
				if err := c.Read(got, i*cluster.BlockSize); err != nil || !bytes.Equal(got, sim.ChunkOf(0)[:len(got)]) {
					s.Errorf("block %d has the wrong bytes, or %v", i, err)
				}
			})
		}
		readers.Wait()
		if hedges.Load() < bound || beyond.Load() > 0 {
			s.Errorf("of the secondary's %d reads, %d began beside %d others", hedges.Load(), beyond.Load(), bound)
		}
	})
}
