package incident

import (
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
)

// An incident has only what a leader saw, and what the gateways lived to tell. It says where that may not be all.

// Process is one run of a gateway. What its clients suffered is only in its memory until the leader has read that.
type Process struct {
	Name   string
	Joined cluster.Epoch
}

// Silence is a gateway's process that does not report.
type Silence struct {
	Process
	// Sudden means that it had clients a moment ago, whom any open incident may have hurt.
	Sudden bool
}

// noteUntold lists the silent gateways in the incidents that they concern, until the same process has told all.
func (b *Book) noteUntold(o Observation) {
	for _, in := range b.Incidents {
		untold := slices.DeleteFunc(in.Untold, func(p Process) bool { return o.Told[p] })
		if len(untold) < len(in.Untold) {
			in.Untold, in.Revision = untold, b.Revision
		}
		if !in.Open {
			continue
		}
		for _, s := range o.Silent {
			concerned := s.Sudden || in.has(func(c *Cause) bool { return slices.Contains(c.Nodes, s.Name) })
			listed := slices.ContainsFunc(in.Untold, func(p Process) bool { return p.Name == s.Name })
			if concerned && !listed {
				in.Untold = append(in.Untold, s.Process)
			}
		}
	}
}

// hides reports whether a time with no leader was long enough for faults to go unseen.
func (c *Condition) hides(lasted time.Duration) bool {
	return c.Kind == NoLeader && (c.Restarted || c.Stalled || lasted > together)
}

// noteUnwatched marks the incidents that were open in such a time.
func (b *Book) noteUnwatched(o Observation) {
	if !slices.ContainsFunc(o.Faults, func(f Fault) bool { return f.hides(f.Until.Sub(f.Since)) }) {
		return
	}
	for _, in := range b.Incidents {
		in.Unwatched = in.Unwatched || in.Open
	}
}

// FoundLate reports whether a cause was first seen just after such a time, in which it may have begun, and been worse.
func (in *Incident) FoundLate(c *Cause) bool {
	if c.Kind == NoLeader || c.Kind == Clients { // these are dated by those that lived through them
		return c.Restarted
	}
	gap := in.Cause(NoLeader)
	return gap != nil && gap.hides(gap.Lasted) && gap.Since <= c.Since && c.Since.Sub(gap.Last) <= together
}

// Gaps says what the incident may lack, in a sentence for each reason.
func (in *Incident) Gaps() (sentences []string) {
	if in.Unwatched {
		sentences = append(sentences, "What failed while the managers were out, and when, is not known.")
	}
	var gateways []string
	for _, p := range in.Untold {
		gateways = append(gateways, p.Name)
	}
	if len(gateways) > 0 {
		sentences = append(sentences, "Any errors that "+words.Ranges(gateways)+" did not report are missing.")
	}
	return sentences
}
