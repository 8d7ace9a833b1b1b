package replica

import (
	"testing"

	"causeway/internal/cluster"
)

func TestADeletionDoesNotWaitForAStaleCopyThatDoesNotFit(t *testing.T) {
	var r Replica
	r.clients.env = &env{Config: Config{Host: plainHost{}}, rec: &Record{}}
	r.clients.rec.Epoch = 9
	r.clients.crowdedOut = map[cluster.NodeID]cluster.Epoch{2: 9}
	if !r.mayNeedMerge(2) {
		t.Error("the deletion waits")
	}
}
