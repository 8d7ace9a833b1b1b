package admin

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
)

func TestAtLevel6ANewProcessIsNoRouteToAManagerThatOthersHaveLost(t *testing.T) {
	server, gateway := &placement.Node{}, &placement.Node{}
	server.ID, server.Role = 1, cluster.Server
	gateway.ID, gateway.Role = 2, cluster.Gateway
	r := remainder{Evidence: manager.Evidence{Matrix: matrix.New()}, nodes: []*placement.Node{server, gateway}, level: 6}
	r.Matrix.SetNodes([]cluster.Node{server.Node, gateway.Node})
	for i, step := range []struct {
		process      string
		joined       cluster.Epoch
		serverMisses []string
		linked       bool
	}{
		{"a new process, with no cut anywhere", 1, nil, true},
		{"an old process, beside a cut", 1, []string{"m1"}, true},
		{"a new process, beside a cut", 2, []string{"m1"}, false},
		{"that process a minute later", 2, []string{"m1"}, true},
	} {
		now, seq := time.Duration(i)*time.Minute, uint64(i)
		r.Matrix.Report(now, server.ID, wire.Report{Seq: seq, CutManagers: step.serverMisses})
		r.Matrix.Report(now, gateway.ID, wire.Report{Seq: seq, Joined: step.joined})
		linked := r.linkedToManager("m1")(gateway)
		if linked != step.linked {
			t.Errorf("%s: linked is %v", step.process, linked)
		}
	}
}

func TestAtLevel6NodesThatRestartTogetherAreNoRouteToAManager(t *testing.T) {
	gateway := &placement.Node{}
	gateway.ID, gateway.Role = 1, cluster.Gateway
	r := remainder{Evidence: manager.Evidence{Matrix: matrix.New()}, nodes: []*placement.Node{gateway}, level: 6}
	r.Matrix.SetNodes([]cluster.Node{gateway.Node})
	r.Matrix.Report(0, gateway.ID, wire.Report{Joined: 1})
	known.Bug(t, known.Always, r.linkedToManager("m1")(gateway), "a process that has yet to try a manager counts as a route to it")
}
