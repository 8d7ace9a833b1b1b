package disks

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// A port that narrows can pass for a dead machine. Its server then returns with no current copy, and leads no unit.
func TestAServerThatReturnsBehindANarrowPortIsNamedSlow(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"throttled port", "choked port"} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				_, err := s.Admin().Set(s.Context(), map[string]string{"evacuate-after": "1h"})
				s.Must(err)
				w := writeSteadily(s, s.Connect("w1", "g1"), 20, 128<<10, 5*time.Millisecond)
				defer w.stop()
				time.Sleep(time.Second)
				s.Isolate(true, s.A)
				s.Await("the verdict down", func() bool { return s.Decided("mark-down") > 0 })
				slowParts[name].slow(s, true)
				s.Isolate(false, s.A)
				time.Sleep(20 * time.Second)
				w.stop()
				named, longest := s.NamedSlow(), w.takeLongest()
				if !slices.Equal(named, []string{s.A}) || longest > 3*time.Second {
					s.Errorf("%v were named slow, and a write waited for %v", named, longest)
				}
			})
		})
	}
}
