package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// The log says which copies are set aside on a server, but not whether it still runs on the disk that has them. So a status asks it.

// quarantinedDataWait is how long a status waits for those answers.
const quarantinedDataWait = time.Second

// quarantinedCopy names a quarantined copy, for as long as it cannot change: another disk takes a Join, and another use a new epoch.
type quarantinedCopy struct {
	server cluster.NodeID
	joined cluster.Epoch
	unit   placement.Ref
}

// quarantinedData says whether each copy has ever been written. It lacks those whose servers have not said.
type quarantinedData map[quarantinedCopy]bool

func quarantinedCopyOf(n *placement.Node, u *placement.Unit) quarantinedCopy {
	return quarantinedCopy{n.ID, n.Joined, u.Ref()}
}

func (d quarantinedData) isBlank(n *placement.Node, u *placement.Unit) bool {
	written, known := d[quarantinedCopyOf(n, u)]
	return known && !written
}

func quarantinedForOperator(state *placement.State, n *placement.Node) []*placement.Unit {
	return state.UnitsWith(n.ID, placement.QuarantinedCopy)
}

func (s *Service) knownQuarantinedData() quarantinedData {
	known, _ := s.quarantinedData.Load().(quarantinedData)
	return known
}

// learnQuarantinedData asks the servers that report about the copies of which they have not told yet.
func (s *Service) learnQuarantinedData(ctx context.Context) {
	old, known := s.knownQuarantinedData(), quarantinedData{}
	var asked []quarantinedCopy
	questions := map[cluster.NodeID][]cluster.UnitID{}
	s.manager.Inspect(func(e manager.Evidence) {
		for _, n := range e.State.Nodes() {
			for _, u := range quarantinedForOperator(e.State, n) {
				c := quarantinedCopyOf(n, u)
				if written, told := old[c]; told {
					known[c] = written
				} else if e.Matrix.Fresh(n.ID) {
					asked, questions[n.ID] = append(asked, c), append(questions[n.ID], u.ID)
				}
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, quarantinedDataWait)
	defer cancel()
	held := s.manager.HoldingsOfEach(ctx, questions)
	for _, c := range asked {
		if h, answered := held[c.server][c.unit.Unit]; answered {
			known[c] = !h.Empty || h.Head != cluster.Head{}
		}
	}
	s.quarantinedData.Store(known)
}

// quarantineNotes says what is set aside on a server, and what can be done with it.
func quarantineNotes(state *placement.State, n *placement.Node, data quarantinedData) (notes []string) {
	units := quarantinedForOperator(state, n)
	var kept, blank []*placement.Unit
	for _, u := range units {
		if data.isBlank(n, u) {
			blank = append(blank, u)
		} else {
			kept = append(kept, u)
		}
	}
	note := func(units []*placement.Unit, format string) {
		if len(units) == 0 {
			return
		}
		if slices.ContainsFunc(units, func(u *placement.Unit) bool { return u.Degraded && u.Stale(n.ID) && u.Target == 0 }) {
			format += " Until then, or until another server takes a second copy, some have only one."
		}
		notes = append(notes, fmt.Sprintf(format, n.Name, unitsOfVolumes(state, units)))
	}
	condition := "unchanged"
	if slices.ContainsFunc(kept, func(u *placement.Unit) bool { return !data[quarantinedCopyOf(n, u)] }) {
		condition = "unchanged if it still has their disk"
	}
	note(kept, "%s's copies of %s are quarantined, "+condition+": `causeway node use-aside %[1]s` goes back to them, and `causeway node discard-aside %[1]s` gives them up.")
	uncompared := slices.DeleteFunc(kept, func(u *placement.Unit) bool { return !u.QuarantinedOn(n.ID).Uncompared })
	if len(uncompared) > 0 {
		notes[0] += fmt.Sprintf(" Those of %s have not been compared, and may have acknowledged writes that no other has: --volume limits either command.",
			unitsOfVolumes(state, uncompared))
	}
	// A copy that was never written looks the same as one whose disk has been replaced.
	ofBlank := "%s's copies of %s are quarantined, and empty. Either they were never written, " +
		"or it had another disk and its present disk has nothing of them. If it had another, keep that one."
	if len(blank) == len(units) { // or else the command would destroy copies with data too
		ofBlank += " `causeway node discard-aside %[1]s` gives them up."
	}
	note(blank, ofBlank)
	return append(notes, waysBack(state, n, units, data)...)
}
