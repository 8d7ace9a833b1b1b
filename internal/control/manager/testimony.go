package manager

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// minorityPatience is added if most witnesses have not missed it. They may be dead, or as late as the suspect.
	minorityPatience = 2 * wire.WitnessWait
	// maxHiccup is the longest silence that is taken for the fleet's noise, and not for a fault that ended.
	maxHiccup = 250 * time.Millisecond
	// hiccupHalfLife is how fast that noise is forgotten.
	hiccupHalfLife = 30 * time.Second
)

// testimony is what a round's witnesses have said so far.
type testimony struct {
	panel int // how many were asked
	// livePatience is how long they must miss a server whose machine accepts their connections. Its process may be
	// paused for good, but is far more often just late. One whose machine does not answer either has one probe's time.
	livePatience time.Duration
	witnesses    map[cluster.NodeID]account
	// leaderConnects is set while the suspect's machine accepts the leader's connections.
	leaderConnects bool
}

// account is what one witness has said. Its time is counted in probes, so a leader that oversleeps adds none.
type account struct {
	missedFor time.Duration
	connects  bool // the machine has accepted a connection, and refused none since
	excuses   bool // by its last word, the suspect's recent delays explain the silence
}

// add takes the answer of a witness that did not reach the suspect.
func (t *testimony) add(from cluster.NodeID, w wire.Witnessed) {
	a := t.witnesses[from]
	if !w.Late {
		a.missedFor += wire.WitnessProbe
	}
	a.connects = w.Machine.Lives(a.connects)
	a.excuses = w.Excused
	t.witnesses[from] = a
}

// machineLives reports whether anybody finds the suspect's kernel at work, with its process still there.
func (t *testimony) machineLives() bool {
	return t.leaderConnects || t.count(func(a account) bool { return a.connects }) > 0
}

// convicts reports whether the suspect has been missed for long enough. noise is the length of recent hiccups like this silence.
func (t *testimony) convicts(noise time.Duration) bool {
	if t.count(func(a account) bool { return a.excuses }) > 0 {
		return false
	}
	patience := wire.WitnessProbe
	if t.machineLives() {
		patience = max(patience, t.livePatience)
	}
	patience = max(patience, min(2*noise, maxHiccup))
	return 2*t.count(func(a account) bool { return a.missedFor >= patience }) > t.panel ||
		t.count(func(a account) bool { return a.missedFor >= patience+minorityPatience }) > 0
}

func (t *testimony) count(says func(account) bool) (n int) {
	for _, a := range t.witnesses {
		if says(a) {
			n++
		}
	}
	return n
}

// missedBy returns the witnesses that tried and failed to reach the suspect.
func (t *testimony) missedBy() []cluster.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.witnesses)), func(id cluster.NodeID) bool { return t.witnesses[id].missedFor == 0 })
}

// longestMiss is how long the silence is known to have lasted.
func (t *testimony) longestMiss() (d time.Duration) {
	for _, a := range t.witnesses {
		d = max(d, a.missedFor)
	}
	return d
}

// hiccups remembers the longest silence that a suspect has lately come back from. Where machines or networks
// drop out for moments as a matter of course, the short dropouts thus earn patience for the longer ones.
type hiccups struct{ longest, at time.Duration }

func (h *hiccups) read(now time.Duration) time.Duration {
	return h.longest >> ((now - h.at) / hiccupHalfLife)
}

func (h *hiccups) note(now, silence time.Duration) {
	if silence <= maxHiccup && silence >= h.read(now) {
		h.longest, h.at = silence, now
	}
}
