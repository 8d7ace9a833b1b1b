package resync

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// tellAfter is the shortest stall that is reported.
	tellAfter = 10 * wire.ReportEvery
	// toldPerPartner bounds a report. The others' turn comes as these are rebuilt.
	toldPerPartner = 64
)

// Stalls times the copies that one server sends. Its memory outlasts a leader's, so one
// that has only just been elected can tell a stalled copy from one that advances.
type Stalls struct {
	noted time.Time
	waits map[copyID]copyWait
}

type copyID struct {
	unit cluster.UnitID
	to   cluster.NodeID
}

type copyWait struct {
	idle time.Duration
	// least is the fewest bytes that the copy has had left at the process joined, which is zero until it has been compared.
	least  int64
	joined cluster.Epoch
	// fromLog is as in the report of least. A refill that follows is measured afresh.
	fromLog bool
}

// Note takes, for each report, the copies that are behind and what they have left. It returns the longest stalls.
//
// Progress means that less is left than ever before. Copies to one server take turns, so one's progress counts for all. One that
// leaves the list within the leader's patience may have ended, which counts for those that have waited no longer.
func (s *Stalls) Note(now time.Time, behind []wire.CopyStall, copies []wire.CopyProgress, patience time.Duration) []wire.CopyStall {
	elapsed := min(now.Sub(s.noted), 2*wire.ReportEvery) // a server that was paused sent nothing
	old := s.waits
	s.noted, s.waits = now, map[copyID]copyWait{}
	for _, c := range behind {
		id := copyID{c.Unit, c.To}
		w, known := old[id]
		if known {
			w.idle += elapsed
		}
		s.waits[id] = w
	}
	ended := map[cluster.NodeID]time.Duration{}
	for id, w := range old {
		if _, listed := s.waits[id]; !listed && w.idle < patience {
			ended[id.to] = max(ended[id.to], w.idle+elapsed)
		}
	}
	advanced := s.measure(copies)
	for id, w := range s.waits {
		if advanced[id.to] || w.idle <= ended[id.to] {
			w.idle = 0
			s.waits[id] = w
		}
	}
	return s.longest()
}

// measure returns the servers at which some copy has made progress.
func (s *Stalls) measure(copies []wire.CopyProgress) map[cluster.NodeID]bool {
	advanced := map[cluster.NodeID]bool{}
	for _, c := range copies {
		id := copyID{c.Unit, c.To}
		w, listed := s.waits[id]
		first := w.joined != c.Joined || w.fromLog && !c.FromLog
		if listed && c.Compared && (first || c.Left < w.least) {
			advanced[c.To] = advanced[c.To] || !first
			s.waits[id] = copyWait{w.idle, c.Left, c.Joined, c.FromLog}
		}
	}
	return advanced
}

func (s *Stalls) longest() (stalls []wire.CopyStall) {
	for id, w := range s.waits {
		if w.idle >= tellAfter {
			stalls = append(stalls, wire.CopyStall{Unit: id.unit, To: id.to, For: w.idle})
		}
	}
	slices.SortFunc(stalls, func(a, b wire.CopyStall) int { return cmp.Or(cmp.Compare(b.For, a.For), cmp.Compare(a.Unit, b.Unit)) })
	told := map[cluster.NodeID]int{}
	return slices.DeleteFunc(stalls, func(c wire.CopyStall) bool {
		told[c.To]++
		return told[c.To] > toldPerPartner
	})
}
