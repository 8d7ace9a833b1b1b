package manager

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// ArchiveRequest is what an operator or a policy asks for.
type ArchiveRequest struct {
	Volume cluster.Volume
	// Snapshot is zero if one is yet to be taken.
	Snapshot cluster.Snapshot
	// Codes are those that will do, the best first.
	Codes    []cluster.Code
	Replaces bool
}

// ArchivePlan has the log's command, and the space that it would free.
type ArchivePlan struct {
	placement.NewArchive
	Frees int64
}

// PlanArchive chooses a code and servers, and changes nothing.
func (m *Manager) PlanArchive(ctx context.Context, q ArchiveRequest) (p ArchivePlan, err error) {
	v := &q.Volume
	units, err := m.storedBy(ctx, v, q.Snapshot.ID)
	if err != nil {
		return p, err
	}
	var all Archives
	m.Inspect(func(e Evidence) { all = m.Archives(e) })
	all.Reserve()
	// The last code needs the fewest machines, so its refusal is the one to give.
	code := q.Codes[len(q.Codes)-1]
	if i := slices.IndexFunc(q.Codes, func(c cluster.Code) bool { return all.Allows(c) == nil }); i >= 0 {
		code = q.Codes[i]
	}
	size := cmp.Or(q.Snapshot.Size, v.Size)
	base, _ := v.Base()
	var baseSets []*cluster.ShardSet
	m.View(func(s *placement.State) {
		err, baseSets = s.CheckSets(code.Sets(size)), slices.Clone(s.SetsOf(base.ID))
	})
	if err != nil {
		return p, err
	}
	data := dataBySet(v.Layout(), size, code, units)
	for _, bytes := range data {
		p.Frees += bytes * int64(v.CopyCount()*one(q.Replaces))
	}
	for _, set := range baseSets {
		p.Frees += set.Stored
		addSpread(data, code, size, set, base)
	}
	sets, err := all.Place(code, data)
	if err != nil {
		return p, fmt.Errorf("volume %s cannot be archived: %w", v.Name, err)
	}
	p.NewArchive = placement.NewArchive{Volume: v.ID, Snapshot: q.Snapshot.ID, Code: code, Key: cluster.NewNonce(), Replaces: q.Replaces, Sets: sets}
	return p, nil
}

// storedBy is SnapshotBytes, if every unit has answered.
func (m *Manager) storedBy(ctx context.Context, v *cluster.Volume, snapshot cluster.SnapshotID) ([]int64, error) {
	units, silent := m.SnapshotBytes(ctx, v.ID, snapshot)
	if silent > 0 {
		return nil, fmt.Errorf("the servers of %s of volume %s did not answer, so nothing was done: see `causeway status`, and try again",
			words.Count(silent, "unit"), v.Name)
	}
	return units, nil
}

// dataBySet spreads what each unit stores evenly over its part of the volume.
func dataBySet(layout cluster.Layout, size int64, code cluster.Code, units []int64) []int64 {
	data := make([]int64, code.Sets(size))
	for i := range data {
		from := int64(i) * code.SetSize()
		length := min(code.SetSize(), size-from)
		for x := range layout.Extents(from, length) {
			if x.Unit < len(units) {
				data[i] += int64(float64(units[x.Unit]) * float64(x.Length) / float64(layout.Below(x.Unit, size)))
			}
		}
		data[i] = min(data[i], length)
	}
	return data
}

// addSpread adds what one set of a base has to the new sets that cover its range.
func addSpread(data []int64, code cluster.Code, size int64, set *cluster.ShardSet, base cluster.Archive) {
	from := int64(set.ID.Index()) * base.Code.SetSize()
	to := min(from+base.Code.SetSize(), base.Size)
	for i := from / code.SetSize(); i < int64(len(data)) && i*code.SetSize() < to; i++ {
		start, end := i*code.SetSize(), min((i+1)*code.SetSize(), size)
		share := float64(min(end, to)-max(start, from)) / float64(to-from)
		data[i] = min(data[i]+int64(share*float64(set.Data)), end-start)
	}
}

// PlacingArchive runs work that plans an archive and commits it. It takes turns, so that two are not given the same room.
func (m *Manager) PlacingArchive(ctx context.Context, work func() error) error {
	return m.asLeader(func(l *leader) error {
		done, err := l.archivist.placing.await(ctx, 0)
		if err != nil {
			return err
		}
		defer done()
		return work()
	})
}
