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

func TestAStoryIsRepeatedUntilItHasTheWantedOutcome(t *testing.T) {
	for _, c := range []struct {
		wanted, found bool
		showsIn       func(run int) bool
		runs          int
	}{
		{true, true, func(run int) bool { return run == 3 }, 3},
		{true, false, func(int) bool { return false }, tries},
		{false, true, func(run int) bool { return run < 2 }, 2},
		{false, false, func(int) bool { return true }, tries},
	} {
		runs := 0
		_, found := repeatUntil(t, c.wanted, func(t *testing.T, report Report) {
			t.Parallel()
			runs++
			report(c.showsIn(runs), "an example")
			report(false, "another check")
		})
		if found != c.found || runs != c.runs {
			t.Errorf("%+v: found is %v after %d runs", c, found, runs)
		}
	}
}
