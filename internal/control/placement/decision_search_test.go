package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheSearchForADecisionToForgetLooksAtEachAboutOnce(t *testing.T) {
	const kept, added = 200, 5000
	for _, oneIn := range []int{1, 3, 50, added} {
		random := rand.New(rand.NewPCG(1, uint64(oneIn)))
		var all []*Decision
		var search decisionSearch
		looks, isOwn := 0, func(d *Decision) bool { return d.Action == ActionOwn }
		for range added {
			d := &Decision{Action: ActionCreate}
			if random.IntN(oneIn) == 0 {
				d.Action = ActionOwn
			}
			if all = append(all, d); len(all) <= kept {
				continue
			}
			oldest := all[:random.IntN(kept)]
			at := search.first(oldest, func(d *Decision) bool { looks++; return isOwn(d) })
			if want := slices.IndexFunc(oldest, isOwn); at != want {
				t.Fatalf("the search found %d, and the first is %d", at, want)
			}
			if at < 0 || random.IntN(4) == 0 { // one of another kind goes
				at = random.IntN(kept)
			}
			all = slices.Delete(all, at, at+1)
			search.forget(at)
		}
		if looks > 2*added {
			t.Errorf("%d decisions took %d looks", added, looks)
		}
	}
}
