// Package known marks the checks that are expected to fail, because their bugs are still open.
// Each has an entry in docs/known-issues.md, or is a limit of the fault model in docs/guarantees.md.
//
// Only the one check is excused. Whatever else goes wrong in its test fails that test as usual.
package known

import "testing"

// Chance says whether a test shows its bug in every run.
type Chance bool

// The two kinds. Sometimes never fails, and is only for scripts, which take too long to repeat. A story uses Mostly or Rarely.
const (
	Always    Chance = false
	Sometimes Chance = true
)

// Bug takes the outcome of a check that an open bug fails. shown reports whether it did, and how says in what way.
// A bug that should Always show and does not fails the test, so that a fix cannot leave its mark behind.
func Bug(t testing.TB, chance Chance, shown bool, how string) {
	t.Helper()
	switch {
	case shown:
		t.Log("expected failure:", how)
	case chance == Sometimes:
		t.Log("the known bug did not show in this run:", how)
	default:
		t.Errorf("a known bug did not show: %s\nIf it is fixed, make this an ordinary check, and take it out of docs/known-issues.md.", how)
	}
}
