//go:build linux

package procs

import (
	"testing"
	"time"
)

func TestAlarmRingsEachTimeUntilClosed(t *testing.T) {
	a, err := newAlarm()
	if err != nil {
		t.Fatal(err)
	}
	for range 50 {
		const d = 200 * time.Microsecond
		began := time.Now()
		if err := a.sleep(d); err != nil || time.Since(began) < d {
			t.Fatalf("a sleep of %v ended after %v with %v", d, time.Since(began), err)
		}
	}
	time.AfterFunc(time.Millisecond, a.close)
	if a.sleep(time.Hour) == nil {
		t.Fatal("a closed alarm rang")
	}
}
