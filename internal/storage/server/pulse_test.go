package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThePulseCountsPausesAndNotIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pulse
		born, paused := time.Now().Add(-time.Second), time.Duration(0)
		clock := func() time.Duration { return time.Since(born) + paused }
		write := func(when string, wantWakes uint32, wantStart bool) {
			wakes, start := p.noteWrite(clock())
			if wakes != wantWakes || start != wantStart {
				t.Fatalf("%s: %d wakes and start %t, want %d and %t", when, wakes, start, wantWakes, wantStart)
			}
			if start {
				go p.run(t.Context(), clock)
			}
		}
		write("at first", 0, true)
		time.Sleep(time.Second)
		write("after an idle second", 0, false)

		synctest.Wait()
		paused += 30 * time.Millisecond
		write("ahead of the late beat", 1, false)
		time.Sleep(pulseEvery + time.Millisecond)
		write("after the late beat", 1, false)

		time.Sleep(2 * pulseLasts)
		write("once the beats have ended", 1, true)
	})
}
