package aimed

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// recover ends the fault, and does what the runbook says until every unit has two current copies and no work is left.
func (r *round) recover() {
	r.note("heal")
	r.Net.HealAll()
	r.harm.maroon("")
	r.Disk(r.primary).InterceptReads(nil)
	for _, node := range r.Names {
		r.Must(r.Start(node))
	}
	if r.mayLose && r.dice.IntN(3) == 0 {
		r.returnShelvedDisks()
	}
	time.Sleep(5 * time.Second)
	if r.undecided != nil {
		time.Sleep(30 * time.Second)
		r.decide()
	}
	r.allowForBadBlocks()
	r.CopyRate("1TiB")
	if r.drained != "" {
		_, err := r.admin().Drain(r.Context(), r.drained, false)
		r.Must(err)
	}
	r.awaitRest(pick(r.dice, []int{0, 0, 1, 2}))
	if len(r.rotted) > 0 { // a later round may take the disk that has the sound ones
		r.Set("scrub-every", "2s")
		time.Sleep(15 * time.Second)
		r.Set("scrub-every", "168h")
	}
}

func (r *round) returnShelvedDisks() {
	servers := slices.Sorted(maps.Keys(r.shelf))
	r.swapDisks(maps.Clone(r.shelf), servers...)
}

// allowForBadBlocks gives up the blocks that no disk may have any more. All others must come back.
func (r *round) allowForBadBlocks() {
	taken := r.harm.disksTaken()
	if r.mayLose || slices.ContainsFunc(taken, func(server string) bool { return server != r.failing }) {
		for _, v := range r.rotted {
			r.beyondRepair[v], r.damaged = true, true
		}
	}
	if !r.unreadable || !slices.Contains(taken, r.failing) {
		return
	}
	r.damaged = true
	for _, v := range r.volumes() {
		for _, e := range append(v.exports(), &export{cells: v.past}) {
			for place, c := range e.cells {
				for _, s := range c.allowed() {
					r.beyondRepair[version{place, s}] = s != 0
				}
			}
		}
	}
}

// awaitRest changes to a quarantined copy up to so many times, and discards the others.
func (r *round) awaitRest(comparisons int) {
	const patience = 30 * time.Second // of the operator, before a loss is accepted
	began := time.Now()
	var status admin.Status
	rested := r.within(10*time.Minute, func() bool {
		defer r.decide()
		status = r.Status()
		impatient := time.Since(began) > patience
		switch {
		case status.Stale:
			return false
		case status.Units.Unavailable > 0:
			if r.mayLose && impatient {
				r.acceptWhatIsOffered()
			}
			return false
		case comparisons > 0 && r.useAside():
			comparisons--
			return false
		}
		keptInQuarantine := !r.discardAside()
		whole := status.Units.Degraded == 0 || keptInQuarantine && impatient // such a copy can be in a rebuild's way
		return whole && status.Units.Moving+len(status.Verdicts)+len(status.Waits)+len(status.FencedGateways) == 0
	})
	if !rested {
		r.fail("the cluster did not recover: units %+v, waits %+v, verdicts %+v, notes %q", status.Units, status.Waits, status.Verdicts, status.Notes)
		return
	}
	done := func() bool { return !r.merging() && r.Status().Units.Missing == 0 }
	if r.damaged { // lost blocks stay missing, and can hold a deletion up
		r.within(patience, done)
	} else if !r.within(5*time.Minute, done) {
		r.fail("a deletion or a repair did not end: missing %+v, notes %q", r.Status().Missing, r.Status().Notes)
	}
}

func (r *run) merging() (found bool) {
	r.View(func(s *placement.State) {
		for _, set := range s.SnapshotSets() {
			found = found || len(set.IDs(cluster.SnapshotDeleting, cluster.SnapshotPending)) > 0
		}
	})
	return found
}

func (r *run) unitsOf(v *volume) []admin.Unit {
	units, err := r.admin().Placement(r.Context(), v.name)
	r.Must(err)
	return units
}
