package writers

import (
	"math/rand/v2"
	"testing"

	"causeway/internal/cluster"
)

func sharedWrite(g cluster.Generation, seq uint64) Stamp {
	return Stamp{Generation: g, Seq: seq, LowWater: 1, Mark: 7, Shared: true}
}

func TestTheFateOfAFencedWrite(t *testing.T) {
	var table Table
	table.Record(sharedWrite(1, 1))
	table = table.Behind(&cluster.Fence{Horizon: 1})
	table.Record(sharedWrite(2, 2))
	table.Record(Stamp{Generation: 4, Seq: 3, LowWater: 3, Shared: true})
	table = table.BehindKeeping(&cluster.Fence{Horizon: 6, Spared: []cluster.Generation{5}})
	table = table.BehindKeeping(&cluster.Fence{Horizon: 7, Spared: []cluster.Generation{5}})
	otherMark := sharedWrite(2, 2)
	otherMark.Mark++
	for name, c := range map[string]struct {
		Stamp
		numbers uint64
		want    Fate
	}{
		"one that landed":            {sharedWrite(2, 2), 1, Landed},
		"one that was overtaken":     {sharedWrite(2, 1), 1, NeverLanded},
		"a first write to the unit":  {sharedWrite(3, 1), 1, NeverLanded},
		"a trim that never began":    {sharedWrite(2, 4), 2, NeverLanded},
		"a trim that landed in part": {sharedWrite(2, 3), 2, Unknown},
		"another with the number":    {otherMark, 1, Unknown},
		"one below low water":        {sharedWrite(4, 1), 1, Unknown},
		"one fenced at level 6":      {sharedWrite(1, 1), 1, Unknown},
		"one that may still land":    {sharedWrite(5, 1), 1, Unknown},
	} {
		if got := table.Fate(c.Stamp, c.numbers); got != c.want {
			t.Errorf("%s has fate %d, and not %d", name, got, c.want)
		}
	}
}

// Writers come and go beside one that stays. Now and then a fence keeps nothing, or the volume is unshared.
func TestATableThatForgetsNeverGivesAWrongFate(t *testing.T) {
	rng, landed := rand.New(rand.NewPCG(1, 2)), map[Stamp]bool{}
	var table Table
	for g := cluster.Generation(2); g < 6*fencedKept; g++ {
		s := sharedWrite(g, 1)
		s.Shared = g%1100 != 0
		landed[s] = !s.Shared || rng.IntN(4) > 0
		if landed[s] {
			table.Record(s)
		}
		switch fence := (&cluster.Fence{Horizon: g, Spared: []cluster.Generation{1}}); {
		case g%550 == 0 && s.Shared:
			table = table.Behind(fence)
		case g%3 == 0:
			table = table.BehindKeeping(fence)
			if table.Fate(s, 1) == Unknown || len(table.Fenced.Writers) > fencedKept || !table.Valid() {
				t.Fatalf("after fence %d, %d writers are kept, and the last write has fate %d", g, len(table.Fenced.Writers), table.Fate(s, 1))
			}
		}
		for s, did := range landed {
			if fate := table.Fate(s, 1); fate != Unknown && did != (fate == Landed) {
				t.Fatalf("%+v has fate %d after generation %d", s, fate, g)
			}
		}
	}
}

// A restore or a release fences them all at once.
func TestAFenceKeepsTheNumbersOfAFullVolume(t *testing.T) {
	var table Table
	for g := range cluster.Generation(MaxShared) {
		table.Record(sharedWrite(g+1, 1))
	}
	table = table.BehindKeeping(&cluster.Fence{Horizon: MaxShared})
	if fate := table.Fate(sharedWrite(1, 2), 1); fate != NeverLanded {
		t.Errorf("the first writer's next write has fate %d", fate)
	}
}
