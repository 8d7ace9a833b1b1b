package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowCallsSeldomKeepTheProcessor(t *testing.T) {
	for each, want := range map[time.Duration][2]float64{
		100 * time.Microsecond: {0.99, 1},
		10 * time.Millisecond:  {0, 0.05},
		time.Second:            {0, 0.2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var q quickness
			var kept time.Duration
			start := time.Now()
			for i := range 1000 {
				began, took := time.Now(), time.Microsecond+each*time.Duration(i%2)
				if q.shown(began) {
					kept += took
				}
				time.Sleep(took)
				q.noteCall(began)
			}
			if share := float64(kept) / float64(time.Since(start)); share < want[0] || share > want[1] {
				t.Errorf("calls of %v kept the processor for %.3f of their time", each, share)
			}
		})
	}
}
