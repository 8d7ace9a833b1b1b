package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPairsCopiesWaitOnceAndTogetherAfterAReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d returnDelay
		d.plan(2 * time.Second)
		d.plan(time.Millisecond) // the rest of its rack is back
		time.Sleep(time.Hour)
		first := d.left()
		if first < time.Second/2 || first > 2*time.Second {
			t.Fatalf("the first copy waits %v", first)
		}
		time.Sleep(first / 2)
		if second := d.left(); second != first-first/2 {
			t.Errorf("the second waits %v, and the first %v more", second, first-first/2)
		}
		time.Sleep(first)
		if later := d.left(); later > 0 {
			t.Errorf("a later copy waits %v", later)
		}
	})
}
