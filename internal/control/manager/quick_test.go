package manager

import (
	"testing"
	"time"

	"causeway/internal/cluster"
)

func TestLateMachinesAreCountedOutsideTheWorstRack(t *testing.T) {
	var late lateMachines
	for i, step := range []struct {
		at                  time.Duration
		asker               cluster.NodeID
		server, rack        string
		elsewhere, agreeing int
	}{
		{0, 11, "s1", "r1", 0, 1},
		{0, 12, "s4", "r1", 0, 2},
		{0, 11, "s2", "r2", 1, 1},
		{0, 11, "s3", "r3", 2, 1},
		{0, 11, "s3", "r3", 2, 1},
		{0, 12, "s3", "r3", 2, 2},
		{time.Second, 13, "s3", "r3", 2, 1},
		{lateLasts, 13, "s1", "r1", 1, 1},
	} {
		var n cluster.Node
		n.Name, n.Role, n.Rack = step.server, cluster.Server, step.rack
		if elsewhere, agreeing := late.note(step.at, step.asker, &n); elsewhere != step.elsewhere || agreeing != step.agreeing {
			t.Errorf("step %d: %d are late elsewhere, and %d askers agree", i, elsewhere, agreeing)
		}
	}
}
