// Package timing is the one table of the durations by which links and gateways
// act. No right answer rests on any of them. Others are derived from these where they are used.
package timing

import "time"

// Finding a detour.
const (
	// Tick is how often a link with fresh work is looked at. A wake-up is the dearest thing that an idle node does.
	Tick = 5 * time.Millisecond
	// MinPatience is the least silence before a ping, and then before a probe. It is under a Tick, so that it ends at the next.
	MinPatience = 4 * time.Millisecond
	// MaxPatience is the most that slow round trips add, so that a cut is still found in a crowded fleet.
	MaxPatience = 250 * time.Millisecond
	// Recent is how long a round trip says anything about crowding. With a longer memory, a cut just after heavy I/O was found late.
	Recent = 200 * time.Millisecond
	// Routine is the least wait before any doubt about a report or a watch. No I/O waits for those, and a fleet makes thousands a second.
	Routine = 200 * time.Millisecond
	// PerNode, times the fleet's size, spreads work that every node may want to start at the same moment.
	PerNode = 2 * time.Millisecond
	// Survey is the longest that asking every node for its links takes. The hardest path needs about four surveys, and P4 allows 30 s.
	Survey = 3 * time.Second
	// Retry is the longest gap between attempts at anything that somebody waits for.
	Retry = time.Second
	// Memory is how long a success or failure counts for or against a link or a relay.
	Memory = 10 * time.Second
)

// Gateways and attach. The deadline and stall-after are the cluster's settings.
const (
	// Beat is how often an attach calls its gateway, and a spare gateway is pinged. An attach must answer
	// for a program's life within 2 s, even if some calls are lost.
	Beat = 400 * time.Millisecond
	// Lap is how long it takes to try every gateway, within the 30 s that P4 allows. Any faster,
	// and an outage would have every workstation shake hands with every gateway at once.
	Lap = 24 * time.Second
	// Grace is the least time that a request gets to find a route, after a wait in which it could try none: a pause
	// of its gateway, or its writer's claim. It outlasts a failover, so a unit that stands still for longer is reported as stuck.
	Grace = 3 * time.Second
	// LongestWait, after its deadline, ends a request however well others are served. One read can hang on a disk that works.
	LongestWait = 105 * time.Second
)
