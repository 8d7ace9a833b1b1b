package member

import (
	"slices"
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// How long a node waits for the managers follows the round trips that it has measured to them. Giving up moves a gateway's
// rounds to all its servers, and a server's reads to all the gateways. Where delays are common that only adds calls, which keep
// the managers late. See journal/design/patience-follows-round-trips.md.

const (
	// A request can meet a gateway's patience and a server's in turn, and must still be answered within a frame of film, two syncs included.
	leastPatience = 2 * timing.Tick
	// The patience grows to jitterTimes the longest that rounds have lately taken.
	jitterTimes = 2
	// It also grows to usualTimes the usual round trip, and once more for each nodesPerTime in the fleet, whose calls share the managers' ports.
	usualTimes, nodesPerTime = 3, 32
	// queuePerNode is how long a manager's port may steadily take over one node's calls.
	queuePerNode = 200 * time.Microsecond
)

// trips has the times that most managers took to answer a node.
type trips struct {
	// jitter's clock counts from origin.
	jitter health.Jitter
	origin time.Time
	// latest is a ring, and usual its median.
	latest [7]time.Duration
	oldest int
	usual  time.Duration
	// So many managers have answered the newest report that any has.
	report  uint64
	answers int
}

// brisk is the most that the managers may steadily add to each request. A large fleet's own calls can delay them by more than briskAnswer.
func brisk(nodes int) time.Duration { return max(briskAnswer, time.Duration(nodes)*queuePerNode) }

func (t *trips) noteRound(took time.Duration, nodes int) {
	t.jitter.Note(time.Since(t.origin), min(took, timing.QuorumRead), brisk(nodes))
	t.add(took)
}

// noteReport takes one manager's answer. Reports are all that a node measures until it makes rounds, which a server seldom does.
func (t *trips) noteReport(seq uint64, took time.Duration, majority int) {
	if seq > t.report {
		t.report, t.answers = seq, 0
	}
	if seq == t.report {
		if t.answers++; t.answers == majority {
			t.add(took)
		}
	}
}

func (t *trips) add(took time.Duration) {
	t.latest[t.oldest], t.oldest = took, (t.oldest+1)%len(t.latest)
	sorted := t.latest
	slices.Sort(sorted[:])
	t.usual = sorted[len(sorted)/2]
}

// patience allows nothing for managers that are steadily slow, since requests must then go on without them.
func (t *trips) patience(nodes int) time.Duration {
	patience := max(leastPatience, jitterTimes*t.jitter.Delay(time.Since(t.origin)))
	if t.usual <= brisk(nodes) {
		patience = max(patience, usualTimes*t.usual+t.usual*time.Duration(nodes)/nodesPerTime)
	}
	return min(patience, timing.QuorumRead)
}

// noteReport takes the time in which a manager has answered a report.
func (r *Rounds) noteReport(seq uint64, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trips.noteReport(seq, took, r.member.View().majority())
}

// UsualTrip returns how long most managers usually take to answer this node.
func (r *Rounds) UsualTrip() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.trips.usual
}
