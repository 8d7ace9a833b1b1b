package known

import (
	"fmt"
	"sync"
	"testing"
)

// tries bounds the runs of one story. An outcome that comes in three runs of four is missed once in 65,000 tests.
const tries = 8

// Report takes the outcome of a check, as Bug does. A run shows its bug if any of its reports does.
type Report func(shown bool, how string)

// Mostly is for a bug that shows in most runs. It repeats a story until it does, and fails if it never does: the bug may be fixed.
func Mostly(t *testing.T, story func(*testing.T, Report)) {
	t.Parallel()
	if how, found := repeatUntil(t, true, story); !found {
		t.Errorf("a known bug did not show in %d runs: %s\nIf it is fixed, make this an ordinary check, and take it out of docs/known-issues.md.", tries, how)
	}
}

// Rarely is for a bug that shows in few runs. It repeats a story until it does not, and fails if it always does: the bug has got worse.
func Rarely(t *testing.T, story func(*testing.T, Report)) {
	t.Parallel()
	if how, found := repeatUntil(t, false, story); !found {
		t.Errorf("a bug that was rare showed in each of %d runs: %s", tries, how)
	}
}

// repeatUntil also stops at a run that has failed for another reason, or was skipped.
func repeatUntil(t *testing.T, wanted bool, story func(*testing.T, Report)) (how string, found bool) {
	for try := range tries {
		var r run
		t.Run(fmt.Sprint("run ", try+1), func(t *testing.T) {
			t.Run("story", func(t *testing.T) { story(t, r.report) }) // it may be parallel, and then only its parent waits for it
		})
		if r.shown {
			t.Log("expected failure:", r.how)
		}
		if how = r.how; r.shown == wanted || t.Failed() || !r.reported && testing.Short() {
			return how, true
		}
	}
	return how, false
}

type run struct {
	mu              sync.Mutex
	reported, shown bool
	how             string
}

func (r *run) report(shown bool, how string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reported = true; !r.shown {
		r.shown, r.how = shown, how
	}
}
