package crew

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The bubble also fails the test if a goroutine outlives Wait.
func TestTasksRunSideBySideAndFewGoroutinesStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks = 3 * mostIdle
		var c Crew
		var done atomic.Int32
		burst := func() {
			for range tasks {
				c.Go(func() {
					time.Sleep(time.Second)
					done.Add(1)
				})
			}
		}
		burst()
		time.Sleep(time.Second)
		synctest.Wait()
		if done.Load() != tasks || len(c.idle) != mostIdle {
			t.Errorf("%d tasks are done, and %d goroutines stay", done.Load(), len(c.idle))
		}
		began := time.Now()
		burst()
		c.Wait()
		if done.Load() != 2*tasks || time.Since(began) != time.Second {
			t.Errorf("%d tasks were done when it stopped, after %v", done.Load(), time.Since(began))
		}
	})
}
