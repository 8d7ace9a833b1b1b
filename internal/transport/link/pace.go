package link

import (
	"time"

	"causeway/internal/transport/timing"
)

// The monitor's budgets. Those that are exported also drive the model of a
// fleet on which the verdicts are scored.
const (
	// Each round, all the nodes together probe about clusterProbes links. For
	// their links to gateways, which are the matrix, the servers share
	// serverProbes instead, less upkeep each: what a node's reports and timers
	// cost in any case. No batch is larger than maxProbes.
	clusterProbes = 800
	serverProbes  = 3000
	upkeep        = 3
	maxProbes     = 16
	// To go round a row in fewer than leastRounds would find a cut no sooner than its verdict needs.
	leastRounds = 2
	// SampleSize is how many more links are probed when one falls silent.
	SampleSize = 4
	// A sweep probes a batch of links every SweepPace. The nodes' least batches add up to leastSwept.
	leastSwept = 2000
	maxSwept   = 64
	SweepPace  = timing.Round / 10
	// SweepRest, for each link, follows a sweep that the node starts by itself.
	SweepRest = timing.Tick
	// SweepBurst such sweeps may come before SweepRate limits them.
	SweepBurst = 3
	// Together is how close two links' changes must be to suggest one cause.
	Together = timing.Calm

	// Handshakes that nobody waits for: the most in a burst, and in a second. Strangers have a rate of their own.
	idleBurst, IdleRate, strangerRate = 8, 50, 2
	// All nodes together replace about fleetRedials connections a second, and none takes longer than redialAll over its own.
	fleetRedials, redialAll = 4000, 2 * timing.MaxKeep
)

// Pace is how many monitored links a node probes in a round.
type Pace struct {
	// Gateways is for a server's links to gateways. One end's probe tests both
	// directions, and the server has the shorter row to go round. A server that
	// has more than SampleSize links in trouble, falls back to Others.
	Gateways int
	// Others is for all other links. A server gives its partners half as much.
	Others int
}

// PaceOf returns a node's share of the cluster's budgets.
func PaceOf(nodes, gateways int) Pace {
	others := min(clusterProbes/nodes+1, maxProbes)
	affordable := min(max(serverProbes/max(nodes-gateways, 1)-upkeep, others), maxProbes)
	return Pace{Gateways: min(affordable, max((gateways+leastRounds-1)/leastRounds, SampleSize)), Others: others}
}

// SweepRate is the probes a second that a row which keeps changing may spend on sweeps.
func (p Pace) SweepRate() float64 { return float64(p.Others) / timing.Round.Seconds() }

// SweepBatch returns how many links a sweep probes next, after a batch of last, or of zero at its start.
func SweepBatch(nodes, last int, strained bool) int {
	next := 2 * last
	if strained {
		next = last / 2
	}
	return min(max(next, leastSwept/nodes, 1), maxSwept)
}

// RedialRate is how many old connections a node may replace in a second, and at once, while nobody waits for them.
// When a long and wide cut heals, hundreds of nodes have dozens each.
func RedialRate(nodes, troubled int) (rate, burst float64) {
	rate = min(max(fleetRedials/float64(nodes), float64(troubled)/redialAll.Seconds()), IdleRate)
	return rate, max(idleBurst*rate/IdleRate, 2)
}

// KeepFor is how long an idle connection that has fallen silent is left to TCP, when so many links are in trouble.
func KeepFor(troubled int) time.Duration {
	return min(timing.Keep+time.Duration(max(troubled-1, 0))*timing.Round, timing.MaxKeep)
}

// TroubleGap is the time between tests of one of so many links in trouble. They share the tests that one would
// get, until each has one a second, which shows a flap. All together get at most three times the budget of the healthy ones.
func (p Pace) TroubleGap(troubled int) time.Duration {
	links := time.Duration(troubled)
	return max(min(links*trialEvery, timing.Retry), links*timing.Round/time.Duration(3*p.Others))
}
