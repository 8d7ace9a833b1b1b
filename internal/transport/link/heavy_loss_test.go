package link_test

import (
	"testing"
	"time"
)

// Every route to s1 is so lossy that detours fail only slowly, and the loss passes for a queue.
// The simulated network has no short time-out, so this checks only that the link turns to it.
func TestALinkUnderHeavyLossGivesUpOnDetours(t *testing.T) {
	simulate(t, 2, 6, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.Lose("s1", 0.7)
		p := f.peer("g1", "s1")
		tr := drive(t, p, time.Second, 256<<10)
		limit := time.Now().Add(2 * time.Minute)
		for !p.GaveUpOnDetours() && time.Now().Before(limit) {
			time.Sleep(100 * ms)
		}
		if !p.GaveUpOnDetours() {
			t.Error("the calls still go from one lossy detour to the next")
		}
		t.Log("with", time.Until(limit), "left")
		f.Lose("s1", 0)
		tr.finish(3 * time.Minute)
	})
}
