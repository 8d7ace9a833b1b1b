package admin

import (
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
)

// ArchiveCounts sums up the archives that are not in the trash.
type ArchiveCounts struct {
	Ready    int `json:"ready"`
	Encoding int `json:"encoding"`
	Failed   int `json:"failed"`
	// Data and Stored are as in an Archive, for those that are ready.
	Data   int64 `json:"data_bytes"`
	Stored int64 `json:"stored_bytes"`
	// Degraded counts the ready ones with a shard that is not whole, and Unreadable those of them with too few in reach.
	Degraded   int `json:"degraded"`
	Unreadable int `json:"unreadable"`
	// Spare is the least of any that is ready. It is left out if there is none.
	Spare        *int `json:"spare,omitempty"`
	MovingShards int  `json:"moving_shards"`
}

// archivesNoted bounds the archives that get a note each.
const archivesNoted = 5

func (s *Status) noteArchives(all []Archive) {
	counts := &s.Archives
	slices.SortStableFunc(all, func(a, b Archive) int { return a.Spare - b.Spare })
	var notes []string
	for _, a := range all {
		counts.Encoding, counts.Failed = counts.Encoding+one(a.State == ArchiveEncoding), counts.Failed+one(a.State == ArchiveFailed)
		counts.MovingShards += a.Moving
		if a.VolumeDamaged && a.State == ArchiveReady {
			notes = append(notes, fmt.Sprintf("Volume %s lacks data, and `causeway volume clone %s NEW` gets back all that its snapshot %s had.",
				a.Volume, a.Export, a.Snapshot))
		}
		if a.State == ArchiveReady {
			counts.Ready, counts.Data, counts.Stored = counts.Ready+1, counts.Data+a.Data, counts.Stored+a.Stored
			counts.Degraded, counts.Unreadable = counts.Degraded+one(a.Spare < cluster.Parity), counts.Unreadable+one(a.UnreadableSets > 0)
			if counts.Spare == nil {
				counts.Spare = new(a.Spare)
			}
		}
		if note := a.Note(); note != "" {
			notes = append(notes, fmt.Sprintf("Archive %s@%s %s.", a.Volume, a.Name, note))
		}
	}
	if more := len(notes) - archivesNoted; more > 0 {
		notes = append(notes[:archivesNoted], fmt.Sprintf("See `causeway archive list` for %s.", words.Count(more, "more archive")))
	}
	s.Notes = append(s.Notes, notes...)
	s.judgeArchives()
}

// judgeArchives makes Serving worse, if the archives are in a worse state than the units.
func (s *Status) judgeArchives() {
	switch v, c := &s.Serving, s.Archives; {
	case v.State == "failing" || v.State == "unknown":
	case s.Rebuilding && c.Unreadable > 0: // a new leader may only lack their servers' reports
		v.State, v.Headline = "unknown", "Nobody can tell yet whether "+words.Count(c.Unreadable, "archive")+" can be read."
	case s.Rebuilding:
	case c.Unreadable > 0:
		v.State, v.Headline = "failing", words.Count(c.Unreadable, "archive")+" cannot be read in full: requests there wait or fail."
	case c.Degraded > 0 && v.State == "served":
		v.State = "at-risk"
		v.Headline += fmt.Sprintf(" But shards of %s are lacking.", words.Count(c.Degraded, "archive"))
	}
}

// Note says what is the matter with an archive, as the rest of a sentence about it. It is empty if nothing is.
func (a Archive) Note() (note string) {
	var kinds []string
	for i, count := range []int{a.Away, a.Lost, a.Damaged} {
		if count > 0 {
			kinds = append(kinds, fmt.Sprint(count, []string{" away", " lost", " damaged"}[i]))
		}
	}
	lacking := fmt.Sprintf("of its %d shards it has %s", a.Shards, words.And(kinds))
	if len(a.Servers) > 0 {
		lacking += " (" + words.Some(a.Servers, len(a.Servers)) + ")"
	}
	switch {
	case a.State == ArchiveFailed:
		return fmt.Sprintf("has failed, as `causeway decisions` explains: run `causeway archive delete %s`, and make it again", a.Volume)
	case a.State == ArchiveEncoding && a.Waits != "":
		return "is not ready yet, and waits because " + a.Waits
	case a.State == ArchiveEncoding:
		return ""
	case a.UnreadableSets > 0 && len(kinds) == 0:
		return "cannot be read in full until the sets that a restore lost have been encoded again"
	case a.UnreadableSets > 0:
		note = "cannot be read in full: " + lacking
	case a.Spare < 0:
		note = "may have blocks that cannot be read: " + lacking
	case a.Spare == 0:
		note = "may not survive another lost disk: " + lacking
	case a.Spare < cluster.Parity:
		note = fmt.Sprintf("survives only %s: %s", words.Count(a.Spare, "more lost disk"), lacking)
	case a.Waits != "":
		return "has shards to move, and waits because " + a.Waits
	default:
		return ""
	}
	if a.Waits != "" {
		note += ". Its repair waits because " + a.Waits
	}
	return note
}

// noteUnknownShards lists the servers that keep shards of which the log knows nothing. Nothing deletes those.
func (s *Status) noteUnknownShards(e manager.Evidence) {
	var servers []string
	for _, n := range e.State.Nodes() {
		report, _ := e.Matrix.Latest(n.ID)
		if n.Removed || report == nil || report.Status.Shards == nil {
			continue
		}
		for _, ref := range report.Status.Shards.Surplus {
			if set, _ := ref.Unit.Shard(); e.State.ShardSet(set) == nil && !e.State.Destroyed(set.Archive()) {
				servers = append(servers, n.Name)
				break
			}
		}
	}
	if len(servers) > 0 {
		s.Notes = append(s.Notes, fmt.Sprintf("Shards of an archive that the log does not know are kept on %s: "+
			"restore the managers with the disks that describe its volume, or drain those servers and start them empty.", words.Some(servers, len(servers))))
	}
}
