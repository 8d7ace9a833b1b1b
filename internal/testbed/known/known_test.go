package known

import "testing"

type witness struct {
	testing.TB
	failed bool
}

func (w *witness) Errorf(string, ...any) { w.failed = true }

func TestOnlyABugThatShouldHaveShownFailsItsTest(t *testing.T) {
	for _, c := range []struct {
		chance       Chance
		shown, fails bool
	}{{Always, true, false}, {Always, false, true}, {Sometimes, true, false}, {Sometimes, false, false}} {
		w := &witness{TB: t}
		if Bug(w, c.chance, c.shown, "an example"); w.failed != c.fails {
			t.Errorf("%+v: failed is %v", c, w.failed)
		}
	}
}
