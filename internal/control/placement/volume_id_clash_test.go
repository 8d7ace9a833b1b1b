package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
)

// The gaps' lengths are random. These two differ, and yet skip as many volume IDs.
func TestTwoHistoriesWithAGapEachNeverShareAVolumeID(t *testing.T) {
	f := withVolume(t, false, 1)
	fork := f.Snapshot()
	makeAfterGap := func(name string, extra uint64) cluster.VolumeID {
		if err := f.Restore(fork); err != nil {
			t.Fatal(err)
		}
		f.restartManagers(extra)
		f.must(create(name, 1))
		return f.VolumeNamed(name).ID
	}
	known.Bug(t, known.Always, makeAfterGap("masters", 0) == makeAfterGap("trial", volumeGapSpread), "the two volumes have one ID")
}
