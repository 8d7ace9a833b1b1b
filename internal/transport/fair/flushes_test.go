package fair_test

import (
	"fmt"
	"testing"
	"time"
)

// A client that waits for each small write always presses, and slow flushes would delay it on a disk that had nothing else to do.
func TestASmallWriterDoesNotStarveALargeOneOfSlowFlushes(t *testing.T) {
	const diskRate, seconds = 100 * mib, 5
	for _, flush := range []time.Duration{5 * ms, 10 * ms, 20 * ms} {
		for _, start := range []string{"small first", "large first", "on quick disks"} {
			t.Run(fmt.Sprint(flush, " ", start), func(t *testing.T) {
				w := newWorld(1, 2, 2)
				for _, s := range w.servers {
					s.disk.rate = diskRate
				}
				if start != "on quick disks" {
					w.flush = flush
				}
				small := &client{gateway: w.gateways[0], size: 4 * kib, depth: 1, unit: 4 * mib, random: true}
				large := &client{gateway: w.gateways[1], size: 32 * mib, depth: 1, unit: 256 * mib}
				small.Writes, large.Writes = true, true
				w.place(large, 1)
				if start == "large first" {
					w.start(large)
					w.run(seconds * time.Second)
				}
				w.place(small, 3)
				w.flush = flush
				w.start(small)
				w.run(seconds * time.Second)
				small.got, large.got = 0, 0
				w.start(large)
				w.run(seconds * time.Second)
				rate, each := large.got/seconds, seconds*time.Second/time.Duration(small.got/small.size)
				t.Logf("the large writer got %.1f MiB/s, and a small write took %v", float64(rate)/mib, each.Round(ms))
				if rate < diskRate/5 || each > 3*flush {
					t.Error("one of them has starved")
				}
			})
		}
	}
}
