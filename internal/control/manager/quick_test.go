package manager

import (
	"fmt"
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

func TestALostRackStandsOutAmongLateServers(t *testing.T) {
	var late lateMachines
	note := func(server, rack int) {
		n := &cluster.Node{}
		n.Name, n.Rack = fmt.Sprint("s", server), fmt.Sprint("r", rack)
		late.note(0, cluster.NodeID(server), n)
	}
	for i := range 18 {
		note(i, i)
	}
	if late.standsOut(0, "r1") {
		t.Error("one late server of many stands out")
	}
	note(21, 1)
	note(18, 18)
	note(41, 1)
	if !late.standsOut(0, "r1") || late.standsOut(0, "r2") {
		t.Error("three late servers in r1 do not make it the odd one out")
	}
	if late.standsOut(2*time.Second, "r1") {
		t.Error("it still stands out after two seconds")
	}
}
