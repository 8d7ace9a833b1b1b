package link

import (
	"testing"
	"time"

	"causeway/internal/cluster"
)

func TestASweepYieldsToStrainAndRecoversFromIt(t *testing.T) {
	sweep := func(nodes int, strainAt func(now time.Duration) float64) (now time.Duration) {
		var s sweeper
		for range 400 {
			s.queue = append(s.queue, new(trunk))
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

func TestChangesInOneRackSweepOnlyThatRack(t *testing.T) {
	var s sweeper
	change := func(name, rack string) {
		s.noteChange(cluster.Address{Identity: cluster.Identity{Name: name}, Rack: rack}, 0, true)
	}
	change("s1", "r1")
	change("s4", "r1")
	if s.wanted || s.rack != "r1" {
		t.Errorf("after changes in r1, the row is swept: %t, and the rack %q", s.wanted, s.rack)
	}
	change("s2", "r2")
	if !s.wanted {
		t.Error("changes in two racks do not sweep the row")
	}
}
