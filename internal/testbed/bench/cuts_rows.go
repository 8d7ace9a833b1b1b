package bench

import (
	"fmt"
	"slices"
	"time"

	"causeway/internal/testbed/lab"
)

// target is what a row of the stall table is held to.
type target struct{ goal, limit time.Duration }

var (
	detour   = target{100 * time.Millisecond, 250 * time.Millisecond}
	handover = target{250 * time.Millisecond, time.Second}
	failover = target{500 * time.Millisecond, time.Second}
	election = target{2 * time.Second, 5 * time.Second}
	noRoute  = target{10 * time.Second, 30 * time.Second}
)

// row is one line of the stall table.
type row struct {
	name string
	target
	// hold is how long the fault lasts. It covers the verdict and its reactions.
	hold time.Duration
	plan func(stage) fault
	// evacuates makes the fault last beyond hold, until its server has been emptied.
	evacuates bool
	// attach puts the victim gateway's client behind `causeway attach`.
	attach bool
	// saturate replaces the open loop with the closed one that measures the peak.
	saturate bool
	// healthy rows must see no verdict, no degraded write and few re-sent bytes.
	healthy bool
	// strands leaves the victim gateway's client without any route. Its errors are
	// expected, and the figure is the other clients', or with resumes its own after the heal.
	strands, resumes bool
}

// stage names the nodes that one trial's fault may pick on. They differ from trial to trial.
type stage struct {
	trial                  int
	server, rack, gateway  string
	otherRacks             [2]string
	otherGateways          [2]string
	leader                 string
	manager, otherManagers string
}

func newStage(trial int, leader string) stage {
	nth := func(prefix string, offset, of int) string { return fmt.Sprint(prefix, (trial+offset)%of+1) }
	return stage{
		trial: trial, leader: leader,
		server: nth("s", 0, 6), rack: nth("r", 0, 3), gateway: nth("g", trial/3, 3),
		otherRacks:    [2]string{nth("r", 1, 3), nth("r", 2, 3)},
		otherGateways: [2]string{nth("g", trial/3+1, 3), nth("g", trial/3+2, 3)},
		manager:       nth("m", 0, 3), otherManagers: nth("m", 1, 3) + "," + nth("m", 2, 3),
	}
}

// fault is what one trial does to its lab. The zero fault does nothing.
type fault struct {
	pairs []lab.Pair
	lab.Fault
	kill, pause string
	starve      bool
	// lasts, if set, replaces the row's hold.
	lasts time.Duration
}

func (f fault) String() string {
	switch {
	case f.kill != "":
		return "kill " + f.kill
	case f.pause != "":
		return "pause " + f.pause
	case len(f.pairs) > 0:
		return "cut " + f.pairs[0][0] + " " + f.pairs[0][1]
	}
	return ""
}

func cut(a, b string) fault { return fault{pairs: []lab.Pair{{a, b}}} }

func linkCut(s stage) fault    { return cut(s.server, s.gateway) }
func serverCut(s stage) fault  { return cut(s.server, "gateways") }
func gatewayCut(s stage) fault { return cut(s.rack+","+s.otherRacks[0], s.gateway) }
func blockCut(s stage) fault {
	return cut(s.rack+","+s.otherRacks[0], s.gateway+","+s.otherGateways[0])
}
func partnersCut(s stage) fault { return cut(s.server, "servers") }

// grey applies a kind of damage to each of the five shapes in turn, and then to each the other way round.
func grey(damage lab.Fault) func(stage) fault {
	shapes := []func(stage) fault{linkCut, serverCut, gatewayCut, blockCut, partnersCut}
	return func(s stage) fault {
		f := shapes[s.trial%len(shapes)](s)
		if f.Fault = damage; s.trial/len(shapes)%2 == 1 {
			slices.Reverse(f.pairs[0][:])
		}
		return f
	}
}

func flap(period time.Duration) func(stage) fault {
	return grey(lab.Fault{Down: period / 2, Up: period / 2})
}

// partition leaves two sides that no single relay joins, though the managers
// hear both. Every unit has a copy on the side of the two other gateways.
func partition(s stage) fault {
	small := s.rack + "," + s.gateway
	large := s.otherRacks[0] + "," + s.otherRacks[1] + "," + s.otherGateways[0] + "," + s.otherGateways[1]
	return fault{pairs: []lab.Pair{{small, large}, {small, s.otherManagers}, {large, s.manager}}}
}

// The ways to lose nodes.
func killed(nodes string) fault   { return fault{kill: nodes} }
func paused(nodes string) fault   { return fault{pause: nodes} }
func isolated(nodes string) fault { return cut(nodes, "all") }

func lose(how func(string) fault, whom func(stage) string) func(stage) fault {
	return func(s stage) fault { return how(whom(s)) }
}

// loseInTurn kills, pauses and isolates in turn.
func loseInTurn(whom func(stage) string) func(stage) fault {
	return func(s stage) fault { return []func(string) fault{killed, paused, isolated}[s.trial%3](whom(s)) }
}

// hiccup pauses a server for 50 to 500 ms, which is about as long as its partners wait for it.
func hiccup(s stage) fault {
	return fault{pause: s.server, lasts: time.Duration(s.trial%10+1) * 50 * time.Millisecond}
}

func rows() []row {
	const (
		settle = 5 * time.Second // the window, the reaction, and some I/O under it
		steady = 9 * time.Second // the same for the re-roles under a hold
	)
	none := func(stage) fault { return fault{} }
	server := func(s stage) string { return s.server }
	rack := func(s stage) string { return s.rack }
	gateway := func(s stage) string { return s.gateway }
	return []row{
		{name: "control", target: detour, hold: 2 * settle, plan: none, healthy: true},

		{name: "link", target: detour, hold: settle, plan: linkCut},
		{name: "server", target: detour, hold: 30 * time.Second, plan: serverCut, evacuates: true},
		{name: "gateway", target: detour, hold: settle, plan: gatewayCut},
		{name: "many-to-many", target: detour, hold: steady, plan: blockCut},
		{name: "server-to-server", target: detour, hold: settle, plan: partnersCut},

		{name: "one-way", target: detour, hold: settle, plan: grey(lab.Fault{OneWay: true})},
		{name: "loss-1", target: detour, hold: settle, plan: grey(lab.Fault{Loss: 1})},
		{name: "loss-10", target: detour, hold: settle, plan: grey(lab.Fault{Loss: 10})},
		{name: "loss-50", target: detour, hold: settle, plan: grey(lab.Fault{Loss: 50})},
		{name: "large-packets", target: detour, hold: settle, plan: grey(lab.Fault{MinBytes: 1400})},
		{name: "resets", target: detour, hold: settle, plan: grey(lab.Fault{Reject: true})},
		{name: "flap-200ms", target: detour, hold: settle, plan: flap(200 * time.Millisecond)},
		{name: "flap-2s", target: detour, hold: steady, plan: flap(2 * time.Second)},
		{name: "flap-20s", target: detour, hold: 23 * time.Second, plan: flap(20 * time.Second)},
		{name: "flap-2m", target: detour, hold: 123 * time.Second, plan: flap(2 * time.Minute)},

		{name: "gateway-cut-off", target: handover, hold: settle, plan: func(s stage) fault { return cut("servers", s.gateway) }},

		{name: "server-killed", target: failover, hold: settle, plan: lose(killed, server)},
		{name: "server-paused", target: failover, hold: settle, plan: lose(paused, server)},
		{name: "server-isolated", target: failover, hold: settle, plan: lose(isolated, server)},
		{name: "server-hiccup", target: failover, plan: hiccup},
		{name: "rack-killed", target: failover, hold: settle, plan: lose(killed, rack)},
		{name: "rack-paused", target: failover, hold: settle, plan: lose(paused, rack)},
		{name: "rack-isolated", target: failover, hold: settle, plan: lose(isolated, rack)},

		{name: "attach-killed", target: handover, hold: settle, plan: lose(killed, gateway), attach: true},
		{name: "attach-paused", target: handover, hold: settle, plan: lose(paused, gateway), attach: true},
		{name: "attach-isolated", target: handover, hold: settle, plan: lose(isolated, gateway), attach: true},

		{name: "leader", target: detour, hold: settle, plan: loseInTurn(func(s stage) string { return s.leader })},
		{name: "all-managers", target: detour, hold: settle, plan: loseInTurn(func(stage) string { return "managers" })},
		{name: "server-and-leader", target: election, hold: settle, plan: loseInTurn(func(s stage) string { return s.server + "," + s.leader })},

		{name: "no-route-steady", target: noRoute, hold: 17 * time.Second, plan: partition, strands: true},
		{name: "no-route-healed", target: noRoute, hold: 17 * time.Second, plan: partition, strands: true, resumes: true},

		{name: "full-load", hold: 2 * settle, plan: none, saturate: true, healthy: true},
		{name: "starved", hold: 2 * settle, plan: func(stage) fault { return fault{starve: true} }, saturate: true, healthy: true},
	}
}

// CutRows returns the names of the stall table's rows.
func CutRows() []string {
	var names []string
	for _, r := range rows() {
		names = append(names, r.name)
	}
	return names
}
