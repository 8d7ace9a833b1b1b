package admin

import (
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// SnapshotCounts sums up the snapshots of all volumes.
type SnapshotCounts struct {
	Ready    int `json:"ready"`
	Deleting int `json:"deleting"`
	// Overdue counts the volumes whose scheduled snapshot is failing, and Missed those that missed one in the last day.
	Overdue int `json:"overdue"`
	Missed  int `json:"missed"`
}

// missesNotedFor is how long a status tells of a schedule that has missed a snapshot.
const missesNotedFor = 24 * time.Hour

var mergeWaits = []struct {
	code  wire.Code
	until string
}{
	{wire.NoRoute, "the servers of all their units answer"},
	{wire.Busy, "all their copies are current, and miss no blocks"},
	{wire.Corrupt, "a block that no copy can read is read again, or overwritten"},
	{wire.NoSpace, "their full servers have a little space"},
}

func (s *Status) noteSnapshots(state *placement.State, m *manager.Manager) {
	var overdue, missed, keeping []string
	var cause error
	waiting := map[wire.Code][]string{}
	for id, set := range state.SnapshotSets() {
		name, trouble, deleting := state.Volume(id).Name, m.SnapshotTrouble(id), len(set.IDs(cluster.SnapshotDeleting))
		if ready := len(set.IDs(cluster.SnapshotReady)); ready > 0 {
			s.Snapshots.Ready, keeping = s.Snapshots.Ready+ready, append(keeping, name)
		}
		s.Snapshots.Deleting += deleting
		if trouble.Overdue != nil {
			overdue, cause = append(overdue, name), fmt.Errorf("%s, %w", name, trouble.Overdue)
		}
		if time.Since(timeOfDay(set.Schedule.Resumed)).Abs() < missesNotedFor {
			missed = append(missed, name)
		}
		for code := range trouble.Waits {
			if deleting > 0 {
				waiting[code] = append(waiting[code], name)
			}
		}
	}
	s.Snapshots.Overdue, s.Snapshots.Missed = len(overdue), len(missed)
	note := func(volumes []string, before, after string) {
		if len(volumes) > 0 {
			slices.Sort(volumes)
			s.Notes = append(s.Notes, before+words.Some(volumes, len(volumes))+after+".")
		}
	}
	note(overdue, "A scheduled snapshot is overdue for ", fmt.Sprint(". For ", cause))
	note(missed, "Scheduled snapshots were missed in the last day for ", ": see `causeway snapshot schedule VOLUME`")
	if s.anyFull() {
		note(keeping, "A server is full, and there are snapshots of ", ": `causeway snapshot list VOLUME` says what each holds")
	}
	for _, w := range mergeWaits {
		note(waiting[w.code], "Deleted snapshots of ", " keep their room until "+w.until)
	}
}
