package server

import (
	"testing"
	"time"
)

func TestKeepersThatAreAllLateAreSeldomChanged(t *testing.T) {
	var p holderPatience
	began := time.Now()
	now, changes := began, 0
	for ; now.Sub(began) < time.Minute; changes++ {
		now = now.Add(p.wait(now))
		p.failed(now)
	}
	if changes > 15 {
		t.Errorf("%d changes in a minute", changes)
	}
	if wait := p.wait(now.Add(time.Minute)); wait != holderWait {
		t.Errorf("a minute later a keeper gets %v", wait)
	}
}
