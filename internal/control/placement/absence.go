package placement

import (
	"slices"
	"time"

	"causeway/internal/cluster"
)

// A leader's timers end with its term, and a verdict's with each return of its server. A server that
// keeps crashing, or leaders that keep changing, would so put a rebuild off for ever. So the log adds up, on
// its own clock, how long a server has been down since its copies were last current. Nothing but the start of a rebuild rests on that.

// absence is that time as of Since, when the server last went down or came back.
type absence struct{ Total, Since time.Duration }

// noteAbsence is called as a server goes down or comes back.
func (t *txn) noteAbsence(n *Node, down bool) {
	if t.before(5) {
		return
	}
	now, total := t.p.Clock.Now, time.Duration(0)
	switch a := n.Absence; {
	case a == nil, !t.hasStaleCopy(n):
	case !down:
		total = a.Total + now - a.Since
	case now-a.Since < t.p.Settings.RebuildAfter:
		total = a.Total
	}
	n.Absence = &absence{Total: total, Since: now}
}

// hasStaleCopy reports whether Unit.Stale holds of the server for any unit. A Lost unit is Degraded, so the index agrees with that.
func (s *State) hasStaleCopy(n *Node) bool { return s.CountStale(n.ID) > 0 }

// endAbsences is called when copies have caught up. A copy that falls behind after its server's last has done so is a new matter.
func (t *txn) endAbsences() {
	for _, n := range t.p.Nodes {
		if n.Absence != nil && !n.Down && !t.hasStaleCopy(n) { // no entry before format 5 makes one
			n.Absence = nil
		}
		n.BehindSinceDeclared = n.BehindSinceDeclared && t.hasStaleCopy(n)
	}
}

// Away returns how long a server that is down has been so, with its earlier absences if it has not caught up since those.
func (s *State) Away(n *Node, at Stamp) time.Duration {
	if n.Absence == nil || !n.Down {
		return 0
	}
	now, _ := s.p.Clock.at(at)
	return n.Absence.Total + now - n.Absence.Since
}

// absenceWantsStamp reports whether a change of leader would lose much of the wait for a rebuild.
// Less counts as much while the term may yet be a short one.
func (s *State) absenceWantsStamp(now, termSoFar time.Duration) bool {
	wait := s.p.Settings.RebuildAfter
	return now-s.p.Clock.Now >= max(time.Second, min(wait/30, termSoFar/4)) && slices.ContainsFunc(s.p.Nodes, func(n *Node) bool {
		return n.Down && n.Absence != nil && s.Load(n.ID).Copies > 0 && s.Away(n, Stamp{}) < wait
	})
}

// Stall is how long a running server has had a copy that makes no progress. Only a leader can measure that, so
// it tells the log now and then, and the next leader goes on from there. Zero ends the stall.
type Stall struct {
	Server cluster.NodeID
	For    time.Duration
	// Upto is the latest epoch of the units whose copies have waited about that long. One that has changed since is a new matter.
	Upto cluster.Epoch `cbor:",omitempty"`
	// From lists those units' primaries, in order. Another's copies may have made progress, or have had nobody to send them.
	From []cluster.NodeID `cbor:",omitempty"`
	// Idles is set if the server itself has done nothing for about that long, so that the wait is that of all its copies.
	Idles bool `cbor:",omitempty"`
}

func (t *txn) noteStalls(news []Stall) { // no entry before format 5 has any
	for _, s := range news {
		stalls := slices.DeleteFunc(slices.Clone(t.p.Clock.Stalls), func(old Stall) bool { return old.Server == s.Server })
		if s.For > 0 {
			stalls = append(stalls, s)
		}
		t.p.Clock.Stalls = stalls
	}
}

// Stalled returns what a leader last said of a server's stall.
func (s *State) Stalled(server cluster.NodeID) Stall {
	for _, stall := range s.p.Clock.Stalls {
		if stall.Server == server {
			return stall
		}
	}
	return Stall{}
}
