package link

import (
	"testing"
	"time"
)

func TestASweepYieldsToStrainAndRecoversFromIt(t *testing.T) {
	sweep := func(nodes int, strainAt func(now time.Duration) float64) (now time.Duration) {
		var s sweeper
		for range 400 {
			s.queue = append(s.queue, new(Peer))
		}
		for {
			_, wait := s.nextBatch(now, nodes, strainAt(now))
			if wait == never {
				return now
			}
			now += wait
		}
	}
	calm, crowded := func(time.Duration) float64 { return 1 }, func(time.Duration) float64 { return 2 }
	passing := func(now time.Duration) float64 {
		if now < time.Second {
			return crowded(now)
		}
		return calm(now)
	}
	if took := sweep(523, calm); took > 250*time.Millisecond {
		t.Errorf("a calm sweep took %v", took)
	}
	if took := sweep(523, crowded); took < 3*time.Second || took > 10*time.Second {
		t.Errorf("a crowded sweep took %v", took)
	}
	if took := sweep(523, passing); took > 1250*time.Millisecond {
		t.Errorf("a sweep that was crowded for a second took %v", took)
	}
}
