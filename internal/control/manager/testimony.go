package manager

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// minorityPatience is added if most probers have not missed the suspect. They may be dead, or as late as it is.
const minorityPatience = 2 * wire.ProbersWait

// testimony is what a round's probers have said so far.
type testimony struct {
	panel int // how many were asked
	// livePatience is how long they must miss a server whose machine accepts their connections. Its process may be
	// paused for good, but is far more often just late. One whose machine does not answer either has one probe's time.
	livePatience time.Duration
	// screened is how long the leader missed it before they were asked.
	screened time.Duration
	probers  map[cluster.NodeID]account
	leader   wire.Machine // as in an account, for the leader's own connections
	// talkedAt is the round's age when packets were first found to come from a machine that is shut, or zero.
	talkedAt time.Duration
	// excuse is the longest silence that queues have explained in this round.
	excuse time.Duration
	// guiltyAt is its age when the probers had first waited long enough. The rest of a round is the recall.
	guiltyAt time.Duration
}

// account is what one prober has said. Its time is counted in probes, so a leader that oversleeps adds none.
type account struct {
	missedFor time.Duration
	waitedFor time.Duration // like missedFor, but with its wait before the round, which is long if a leader had to be elected first
	machine   wire.Machine  // its last answer. Packets get lost, so silence changes nothing.
	shut      bool          // its last connection got no answer
	excuses   bool          // by its last word, the suspect's recent delays explain the silence
}

// add takes the answer of a prober that did not reach the suspect.
func (t *testimony) add(from cluster.NodeID, w wire.Probed, probed time.Duration) {
	t.probers[from] = t.probers[from].with(w, probed)
}

func (a account) with(w wire.Probed, probed time.Duration) account {
	const beforeRound = 2 * wire.ProbeTime // at the most, when a leader is at hand
	if !w.Late {
		a.missedFor += probed
		a.waitedFor = max(a.missedFor, w.Unanswered-beforeRound)
	}
	a.machine = cmp.Or(w.Machine, a.machine)
	a.shut, a.excuses = w.Machine == wire.MachineSilent, w.Excused
	return a
}

// machine returns the best that anybody has found of the suspect's machine.
func (t *testimony) machine() wire.Machine {
	best := t.leader
	for _, a := range t.probers {
		best = max(best, a.machine)
	}
	return best
}

// shut reports whether most probers' latest connections got no answer. The machine is then dead or deaf, or its port is full.
func (t *testimony) shut() bool {
	return 2*t.count(func(a account) bool { return a.shut }) > len(t.probers)
}

// convicts reports whether the suspect has been missed for long enough, and for no less than least.
func (t *testimony) convicts(least time.Duration) bool {
	if t.count(func(a account) bool { return a.excuses }) > 0 {
		return false
	}
	least = max(wire.ProbeTime, least)
	patience := least
	if t.machine() == wire.MachineAccepts {
		patience = max(least, t.livePatience)
	}
	// A lone prober's earlier wait may be due to a cut of its own.
	return 2*t.count(func(a account) bool {
		probed, inRound := a.missedFor >= wire.ProbeTime, t.screened+a.missedFor
		return probed && inRound >= least && max(a.waitedFor, inRound) >= patience
	}) > t.panel ||
		t.count(func(a account) bool { return a.missedFor >= patience+minorityPatience }) > 0
}

func (t *testimony) count(says func(account) bool) (n int) {
	for _, a := range t.probers {
		if says(a) {
			n++
		}
	}
	return n
}

// missedBy returns the probers that tried and failed to reach the suspect.
func (t *testimony) missedBy() []cluster.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.probers)), func(id cluster.NodeID) bool { return t.probers[id].missedFor == 0 })
}
