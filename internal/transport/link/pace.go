package link

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// The monitor's budgets. Those that are exported also drive the model of a
// fleet on which the verdicts are scored.
const (
	// Visits go round a matrix of up to mostVisited links in leastRounds. Any sooner would find a cut before its verdict
	// needs it. A larger matrix is left to the kernels' keepalives.
	mostVisited, leastRounds = 4096, 2
	// All the nodes together may spend about clusterProbes a round on their other links. No batch is larger than maxProbes.
	clusterProbes, maxProbes = 800, 16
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

// Pace is how a node visits its monitored links.
type Pace struct {
	// Gateways is how many of a server's links to gateways it visits in a round. One end's probe tests
	// both directions, and the server has the shorter row to go round. Others is for all other links.
	Gateways, Others int
	// Large is set for a fleet whose idle links are left to keepalives. A server then skips those, and nobody visits buddies.
	Large bool
	// Share is the node's share of clusterProbes, from which its budgets for trouble follow.
	Share int
}

// PaceOf returns that of a node in a fleet.
//
// In a large fleet, visits only look for what keepalives would miss. A gateway's find paths that drop large packets. A server's
// find a busy gateway's death, since its links send no keepalive for a while. One silent link then sets off a sample and a sweep.
func PaceOf(role cluster.Role, nodes, servers, gateways int) Pace {
	p := Pace{Large: servers*gateways > mostVisited, Share: probeShare(nodes)}
	switch {
	case p.Large && role == cluster.Server:
		p.Gateways = 1
	case p.Large:
		p.Others = 1
	case role == cluster.Server && gateways > 0:
		p.Gateways, p.Others = min(max((gateways+leastRounds-1)/leastRounds, SampleSize), maxProbes), (p.Share+1)/2
	default:
		p.Others = p.Share
	}
	return p
}

func probeShare(nodes int) int { return min(clusterProbes/nodes+1, maxProbes) }

// Batch returns how many links to gateways, and others, a node visits while so many of its links are in trouble.
func (p Pace) Batch(troubled int) (gateways, others int) {
	if troubled > SampleSize {
		return min(p.Gateways, p.Share), p.Others
	}
	return p.Gateways, p.Others
}

// SweepRate is the probes a second that a row which keeps changing may spend on sweeps.
func (p Pace) SweepRate() float64 { return float64(p.Share) / timing.Round.Seconds() }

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
// get, until each has one a second, which shows a flap. All together get at most three times the node's share of clusterProbes.
func TroubleGap(nodes, troubled int) time.Duration {
	links := time.Duration(troubled)
	return max(min(links*trialEvery, timing.Retry), links*timing.Round/time.Duration(3*probeShare(nodes)))
}
