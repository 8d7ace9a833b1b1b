package replica

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
)

type hostAtLevel struct {
	plainHost
	level cluster.Level
}

func (h hostAtLevel) Level() cluster.Level { return h.level }

// The resync of a copy on c42e6f0d would destroy the last good content of a block that the merge had moved.
func TestAStaleCopyIsMadeRoomForOnlyFromLevel7(t *testing.T) {
	mergesAt := func(level cluster.Level) bool {
		var r Replica
		r.clients.env = &env{Config: Config{Host: hostAtLevel{level: level}}, rec: &Record{}}
		r.clients.rec.Epoch = 9
		r.clients.crowdedOut = map[cluster.NodeID]cluster.Epoch{2: 9}
		return r.mayNeedMerge(2)
	}
	if !mergesAt(7) {
		t.Error("at level 7 the deletion waits for a copy that does not fit")
	}
	known.Bug(t, known.Always, !mergesAt(6), "at level 6 it does")
}
