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
	// PathSearch is the longest that asking every node for its links takes. The hardest path needs about four path searches, and P4 allows 30 s.
	PathSearch = 3 * time.Second
	// Retry is the longest gap between attempts at anything that somebody waits for.
	Retry = time.Second
	// Memory is how long a success or failure counts for or against a link or a relay.
	Memory = 10 * time.Second
)

// Judging a link.
const (
	// Stall is the least silence that counts against a peer. A busy process can be late by less.
	Stall = 20 * time.Millisecond
	// DelayedAck is just over the 40 ms for which TCP may hold back an acknowledgement. Any longer, and packets are being lost.
	DelayedAck = 45 * time.Millisecond
	// Queue is the least round trip that shows a queue. A run of delayed acknowledgements stays below it.
	Queue = 70 * time.Millisecond
	// Round is the time between a node's batches of routine probes.
	Round = 200 * time.Millisecond
	// Cut is how long a link must lose packets to be reported. TCP repairs a single loss within 200 ms.
	Cut = 300 * time.Millisecond
	// Keep is how long an idle connection that has fallen silent is left to TCP: until just after its fourth retransmission.
	Keep = 1750 * time.Millisecond
	// Keepalive is how long an idle link goes untested by its kernels. With a Round and a verdict's window, a cut there is named within 5 s.
	Keepalive = 2 * time.Second
	// Calm is how long a link that flaps or loses packets must pass its probes to count as healed. It is longer than a verdict's window.
	Calm = 3 * time.Second
	// MaxKeep is the most that Keep grows to in a wide fault, and the wait for a process that is only late.
	MaxKeep = 8 * time.Second
)

// Reading without a slow copy.
const (
	// A read, or its confirmation by a secondary, is late after LateTimes the median, and no sooner than these.
	// A confirmation is the sooner, so that its primary is not blamed for it.
	LateTimes             = 4
	LateRead, LateConfirm = 2 * Tick, Tick
	// QuorumRead is how long most managers have to say that a record stands.
	QuorumRead = 100 * time.Millisecond
	// QuorumGapPerNode, times the fleet's size, is the least time between one server's such questions. So a manager gets under 50,000 a second.
	QuorumGapPerNode = 20 * time.Microsecond
)

// Gateways and attach. The deadline and stall-after are the cluster's settings.
const (
	// Beat is how often an attach calls its gateway, and a spare gateway is pinged. An attach must answer
	// for a program's life within 2 s, even if some calls are lost.
	Beat = 400 * time.Millisecond
	// Lap is how long it takes to try every gateway. It is within the default deadline, and leaves the last one time for the longest
	// search within P4's 30 s. It is no shorter, since in an outage every workstation shakes hands with every gateway in each lap.
	Lap = 10 * time.Second
	// Grace is the least time that a request gets to find a route, after a wait in which it could try none: a pause
	// of its gateway, or its writer's claim. It outlasts a failover, so a unit that stands still for longer is reported as stuck.
	Grace = 3 * time.Second
	// LongestWait, after its deadline, ends a request however well others are served. One read can hang on a disk that works.
	LongestWait = 105 * time.Second
)
