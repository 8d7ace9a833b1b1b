package placement

import (
	"fmt"
	"runtime"
	"testing"

	"causeway/internal/testbed/known"
)

// Otherwise the return of all its writers takes time by the square of their number.
func TestASharersReturnCostsTheSameBesideThousands(t *testing.T) {
	allocatedBeside := func(others int) uint64 {
		f := withVolume(t, true, 1)
		for i := range others {
			f.arrive(fmt.Sprint("/", i), asTool)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 100 {
			f.mustTurn("/back", asTool)
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / 100
	}
	few, many := allocatedBeside(10), allocatedBeside(1000)
	known.Bug(t, known.Always, many > 5*few, fmt.Sprintf("a turn takes %d bytes beside 10 writers, and %d beside 1,000", few, many))
}
