package cluster

import (
	"math/rand/v2"
	"testing"
)

func TestDestroyedHasWhatWasAddedInTheFewestSpans(t *testing.T) {
	const last = 60
	random := rand.New(rand.NewPCG(1, 2))
	var d Destroyed
	added := map[VolumeID]bool{}
	for len(added) < last {
		id := VolumeID(1 + random.IntN(last))
		d.Add(id)
		added[id] = true
		runs := 0
		for id := VolumeID(1); id <= last+1; id++ {
			if d.Has(id) != added[id] {
				t.Fatalf("%v is wrong about %d", d.Spans, id)
			}
			if added[id] && !added[id-1] {
				runs++
			}
		}
		if len(d.Spans) != runs {
			t.Fatalf("%v should be %d spans", d.Spans, runs)
		}
	}
}
