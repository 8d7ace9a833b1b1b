package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// What has become of the copies of an Archive's data.
const (
	CopiesKept       = "kept"
	CopiesShedding   = "shedding"
	CopiesShed       = "shed"
	CopiesFlattening = "flattening"
)

// noteCopies counts what the archive frees. A flattening is taken to have used all of that again.
func (d *Archive) noteCopies(a manager.ArchiveState, work manager.ArchiveWork, v *cluster.Volume) {
	switch {
	case a.Stage == cluster.Shed:
		d.Copies, d.Shed = CopiesShed, d.Data
	case a.Stage == cluster.BeingFlattened:
		d.Copies = CopiesFlattening
	case a.Stage == cluster.Shedding || a.Replaces && a.State == cluster.ArchiveEncoding:
		d.Copies, d.Shed = CopiesShedding, work.Shed
		for _, set := range a.Sets {
			d.Shed += set.Data * int64(one(set.Shed))
		}
		d.Shed = min(d.Shed, d.Data)
	default:
		d.Copies = CopiesKept
	}
	replaced := func(o cluster.Archive) bool { return o.IsBase() && o.ID < a.ID }
	if a.Stage == cluster.Shed || !slices.ContainsFunc(v.Archives, replaced) { // or the earlier one has counted those
		d.Freed = d.Shed * int64(v.CopyCount())
	}
}

// Saved returns how much less space the volume takes than it did without the archive. It is below zero until enough has been shed.
func (d Archive) Saved() int64 { return d.Freed - d.Stored }

// stopShedding begins the flattening of a volume that has a base, unless its copies would not fit.
func (s *Service) stopShedding(ctx context.Context, c Call, v cluster.Volume) error {
	for _, a := range v.Archives {
		if a.Replaces && a.State == cluster.ArchiveEncoding {
			return errorf(Refused, "volume %s is being archived: wait for that, or give it up with `causeway archive delete %[1]s`", v.Name)
		}
		if a.Stage != cluster.Shedding && a.Stage != cluster.Shed {
			continue
		}
		var lost error
		if a.Stage == cluster.Shed { // a shedding that can never end must let its snapshot go
			s.manager.View(func(state *placement.State) { lost = state.CheckFlatten(v.ID) })
		}
		if err := cmp.Or(lost, s.checkRoomToFlatten(v, a)); err != nil {
			return err
		}
		begin := &placement.ArchiveCommand{Flatten: &placement.ArchiveRef{Volume: v.ID, Archive: a.ID}}
		c.ID, c.Key = 0, 0 // those are for the entry that ends the flattening
		if _, err := s.commit(ctx, c, placement.Command{Archive: begin}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) checkRoomToFlatten(v cluster.Volume, a cluster.Archive) error {
	var needs, free int64
	all, _ := s.listArchives(v.Name) // if it has just gone, the log refuses
	for _, d := range all {
		needs += d.Freed * int64(one(d.Name == a.Name()))
	}
	space := s.measureSpace()
	for _, server := range space.Servers {
		if server.Free != nil {
			free += *server.Free
		}
	}
	if needs <= free || len(space.Unheard) > 0 {
		return nil
	}
	return errorf(Refused, "the copies of volume %s would take %s, and the servers have %s free, so nothing was done: free some space, or add servers",
		v.Name, humanize.IBytes(uint64(needs)), humanize.IBytes(uint64(free)))
}

func (s *Service) noteSaving(c *Capacity) {
	all, _ := s.listArchives("") // only a name can be refused
	for _, a := range all {
		if a.Freed > 0 && a.State == ArchiveReady {
			c.Freed, c.Saved = c.Freed+a.Freed, c.Saved+a.Saved()
		}
	}
}

// archiveAdvice is a further sentence about a unit that may lose data, if an archive has some of that.
func archiveAdvice(state *placement.State, unit cluster.UnitID) string {
	v := state.Volume(unit.Volume())
	for _, a := range slices.Backward(v.Archives) {
		if a.Readable() && v.Layout().Below(unit.Index(), a.Size) > 0 {
			return fmt.Sprintf(" But `causeway volume clone %s@%s NEW` gets back all that snapshot %s had.", v.Name, a.Name(), a.SnapshotName)
		}
	}
	return ""
}

// unitsInSets counts the units that have part of some sets' ranges.
func unitsInSets(layout cluster.Layout, a cluster.Archive, sets []*cluster.ShardSet) int {
	units := map[int]bool{}
	for _, set := range sets {
		from := int64(set.ID.Index()) * a.Code.SetSize()
		for x := range layout.Extents(from, min(a.Code.SetSize(), a.Size-from)) {
			units[x.Unit] = true
		}
	}
	return len(units)
}

// countUnreadable adds the units that read from a set with too few shards in reach. Some may be counted already.
func (c *UnitCounts) countUnreadable(a Archive) {
	c.Unavailable = min(c.Unavailable+a.UnreadableUnits, c.Total)
}
