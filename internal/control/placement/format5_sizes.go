package placement

import (
	"math/bits"

	"causeway/internal/cluster"
)

// defaultUnitSize5 returns the unit size of an entry that names none, as those before format 6 may: the power
// of two from 16 MiB to 2 TiB that gives the volume at most 16 units, if there is one.
func defaultUnitSize5(size int64) int64 {
	sixteenth := uint64(max(size, 1)-1) / 16
	return min(max(int64(1)<<bits.Len64(sixteenth), 16<<20), cluster.MaxUnitSize)
}
