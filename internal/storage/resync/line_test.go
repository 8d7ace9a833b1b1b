package resync

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestJobsToOneServerRunAFewAtATimeAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line Line
		var workers sync.WaitGroup
		for range 2 { // a line that has run empty starts again
			began := time.Now()
			ended := make([]time.Duration, 3*maxJobs+1)
			for i := range ended {
				line.Add(func() {
					time.Sleep(time.Second)
					ended[i] = time.Since(began)
				}, workers.Go)
			}
			workers.Wait()
			for i, got := range ended {
				if want := time.Duration(i/maxJobs+1) * time.Second; got != want {
					t.Fatalf("job %d ended after %v, want %v", i, got, want)
				}
			}
		}
	})
}
