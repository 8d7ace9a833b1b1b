package restore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// partSides restores one backup twice, each time without the other's servers. A client writes 'a' on the first side, and 'b' on the second.
func partSides(s *sim.Story) (restore func(catalogs bool, absent ...string), halves [2][]string) {
	s.WriteTo("v", map[int64]byte{0: '1'})
	restore = s.BackUp()
	halves[0] = []string{s.A, slices.DeleteFunc(s.SameRack(s.B), func(name string) bool { return name == s.B })[0]}
	halves[1] = s.Besides("s", halves[0]...)
	for side, holder := range []string{s.A, s.B} {
		restore(true, halves[1-side]...)
		s.FinishRestore(halves[1-side]...)
		s.AcceptLoss(holder)
		s.Release(true)
		s.WriteTo("v", map[int64]byte{0: "ab"[side]})
		time.Sleep(30 * time.Second)
	}
	return restore, halves
}

func TestAfterOppositeRestoresAnOperatorChoosesAndCanChangeOver(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				restore, halves := partSides(s)
				for _, side := range []int{first, 1 - first} {
					restore(true)
					advice := "`--gone " + strings.Join(slices.Sorted(slices.Values(halves[1-side])), ",") + "`"
					_, err := s.Admin().FinishRestore(s.Context(), nil)
					if err == nil || !strings.Contains(err.Error(), advice) || !statusSays(s, advice) {
						s.Fatalf("the restore ends with %v, and status says %q", err, fmt.Sprint(s.Status()))
					}
					s.FinishRestore(halves[1-side]...)
					s.ExpectIn("v", map[int64]byte{0: "ab"[side]})
				}
			})
		})
	}
}

// One side has the higher epochs, which the other's log has never issued.
func TestAServerOfTheOtherSideStopsNoCluster(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore, halves := partSides(s)
		for side := range 2 {
			restore(true, halves[1-side]...)
			s.FinishRestore(halves[1-side]...)
			for _, name := range halves[1-side] {
				s.Must(s.Start(name))
			}
			time.Sleep(10 * time.Second)
			s.ExpectIn("v", map[int64]byte{0: "ab"[side]})
		}
	})
}
