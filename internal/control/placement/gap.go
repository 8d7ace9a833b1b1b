package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// A log that has lost its end would give the same epochs and generations out
// again. A server's epoch would then no longer show the loss, and a new writer's
// writes would be taken for repeats of an old writer's.
//
// The end can be lost only if no majority of the managers' processes has run throughout. So the state records
// those processes, and a leader that is not followed by a majority of them first leaves a gap: both counters skip
// a random number of values. The gap is remembered, so a server that shows an epoch in it, however much later,
// has it from a history that is lost. That history may have a gap at the same place, but not of the same length.
//
// Volume IDs skip too, so that the two histories seldom give one ID to two volumes. IDs have only 32 bits, so their gaps are shorter (see restore_series.go).
//
// Until a server has been heard after a gap, it may hold decisions and writes
// from the lost end. So the log lets no partner go on without it. Nor is its copy
// overwritten or deleted: it takes no record from after the gap until a manager
// has checked its epochs (member/records.go), which is what being heard means.
const (
	// MinSkip and MaxSkip bound the length of a gap.
	MinSkip, MaxSkip = 1 << 20, 1 << 25
	keptGaps         = 1024
	// A gap skips minVolumeGap IDs and up to volumeGapSpread more, while half of all IDs are left.
	minVolumeGap, volumeGapSpread = 1 << 12, 1 << 16
)

// Resume records the managers' running processes.
type Resume struct {
	Processes []cluster.Nonce
	Skip      uint64 `cbor:"Leap,omitempty"`
	// Await makes the gap at once, and marks every server as unheard. Entries before format 3 lack it.
	Await bool `cbor:",omitempty"`
}

func (t *txn) resume(r *Resume) error {
	t.p.Processes = r.Processes
	if r.Skip != 0 {
		t.p.Skip = cluster.Epoch(r.Skip)
		t.p.Generation += cluster.Generation(r.Skip)
	}
	if r.Skip == 0 || !r.Await || t.p.Cluster == 0 {
		return nil
	}
	for _, n := range t.p.Nodes {
		n.Unheard = n.Role == cluster.Server && !n.Removed
	}
	if !t.before(5) && t.p.LastVolume < 1<<31 {
		t.p.LastVolume += cluster.VolumeID(minVolumeGap + r.Skip%volumeGapSpread)
	}
	t.epoch()
	t.startSeries(r.Processes...)
	if !t.before(6) {
		for _, n := range t.p.Nodes {
			t.setMayBeAhead(n, n.Unheard)
		}
	}
	t.decide(Decision{Action: ActionManagers, Fact: fact.Fact{Kind: fact.ManagersRestarted}})
	return nil
}

// setMayBeAhead tells the servers whether to wait for one of their pending replicas (replica/pending_replicas.go).
func (t *txn) setMayBeAhead(n *Node, may bool) {
	if n.MayBeAhead != may {
		n.MayBeAhead = may
		t.touchNode(n)
	}
}

// GapEnd returns the epoch that followed the last gap, or zero.
func (s *State) GapEnd() cluster.Epoch {
	if len(s.p.Gaps) == 0 {
		return 0
	}
	return s.p.Gaps[len(s.p.Gaps)-1].Before
}

func (s *State) nextEpoch() {
	last := s.p.Epoch
	if s.p.Epoch += 1 + s.p.Skip; s.p.Skip != 0 {
		s.p.Skip, s.p.Gaps = 0, append(s.p.Gaps[max(0, len(s.p.Gaps)+1-keptGaps):], cluster.Gap{After: last, Before: s.p.Epoch})
	}
}

// Processes returns the managers' processes as they were last recorded.
func (s *State) Processes() []cluster.Nonce { return s.p.Processes }

// Knows reports whether an epoch is of this state's history, or from before its last restore.
func (s *State) Knows(e cluster.Epoch) bool {
	return e <= s.p.Restored || e <= s.p.Epoch && !inGap(s.p.Gaps, e)
}

func inGap(gaps []cluster.Gap, e cluster.Epoch) bool {
	return slices.ContainsFunc(gaps, func(g cluster.Gap) bool { return g.Has(e) })
}

// fork returns the last epoch that this history shares with the lost one that had e, or zero.
func (s *State) fork(e cluster.Epoch) (last cluster.Epoch) {
	for _, g := range s.p.Gaps {
		if last = g.After; g.Has(e) {
			break
		}
	}
	return last
}
