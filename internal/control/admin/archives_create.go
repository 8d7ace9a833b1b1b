package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causeway/internal/archive/plan"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
)

// archivedSnapshot names the one that is taken for an archive, if the name is free.
const archivedSnapshot = "archived"

// plannedArchive has the log's command too, which lacks its snapshot if one must be taken.
type plannedArchive struct {
	ArchivePlan
	create placement.NewArchive
}

func (s *Service) planArchive(ctx context.Context, n NewArchive) (p plannedArchive, err error) {
	codes := slices.DeleteFunc(slices.Clone(cluster.Codes), func(c cluster.Code) bool { return n.Code != "" && c.String() != n.Code })
	switch {
	case len(codes) == 0:
		return p, errorf(Invalid, "there is no code %q: choose 8+3, or 6+3 for three racks", n.Code)
	case !n.KeepCopies:
		return p, errorf(Invalid, `an archive cannot take the place of a volume's copies yet: add --keep-copies ("keep_copies": true)`)
	}
	v, snapshot, err := s.snapshotToArchive(ctx, n)
	if err != nil {
		return p, err
	}
	units, err := s.measureUnits(ctx, v, wire.Usage{Snapshot: snapshot.ID})
	if err != nil {
		return p, err
	}
	var all manager.Archives
	s.manager.Inspect(func(e manager.Evidence) { all = s.manager.Archives(e) })
	all.Reserve()
	// The last code needs the fewest machines, so its refusal is the one to give.
	code := codes[len(codes)-1]
	if i := slices.IndexFunc(codes, func(c cluster.Code) bool { return all.Allows(c) == nil }); i >= 0 {
		code = codes[i]
	}
	size := cmp.Or(snapshot.Size, v.Size)
	s.manager.View(func(state *placement.State) { err = state.CheckSets(code.Sets(size)) })
	if err != nil {
		return p, err
	}
	loads, err := s.loadsOf(ctx, v, size, code, units)
	if err != nil {
		return p, err
	}
	sets, err := all.Place(code, loads)
	if err != nil {
		return p, fmt.Errorf("volume %s cannot be archived: %w", v.Name, err)
	}
	p.create = placement.NewArchive{Volume: v.ID, Snapshot: snapshot.ID, Code: code, Key: cluster.NewNonce(), Sets: sets}
	p.ArchivePlan = ArchivePlan{Volume: v.Name, Snapshot: snapshot.Name, Taken: timeOfDay(snapshot.Wall), Code: code.String()}
	s.manager.View(func(state *placement.State) { p.sumUp(state) })
	return p, nil
}

// snapshotToArchive returns no snapshot if one must be taken. None that exists is chosen unasked, since it may be from before the volume had its data.
func (s *Service) snapshotToArchive(ctx context.Context, n NewArchive) (_ cluster.Volume, _ cluster.Snapshot, err error) {
	v, err := s.snapshotsOf(n.Volume)
	if err == nil {
		s.manager.View(func(state *placement.State) { err = state.CheckArchive(v.volume.ID) })
	}
	if err != nil || n.Snapshot == "" {
		return v.volume, cluster.Snapshot{}, err
	}
	_, p, err := s.findSnapshot(SnapshotRef{Volume: n.Volume, Name: n.Snapshot})
	if err == nil {
		err = s.checkNotLost(ctx, v.volume, p)
	}
	return v.volume, p, err
}

// checkNotLost asks the units. The plan refuses a volume some of whose units do not answer.
func (s *Service) checkNotLost(ctx context.Context, v cluster.Volume, p cluster.Snapshot) error {
	if s.manager.SnapshotIsLost(ctx, v.ID, p.ID, v.Layout().Units(p.Size)) {
		return errorf(Refused, "part of snapshot %s@%s is lost, and an archive must have all of it: name another, or none", v.Name, p.Name)
	}
	return nil
}

// measureUnits refuses unless every unit has answered.
func (s *Service) measureUnits(ctx context.Context, v cluster.Volume, q wire.Usage) ([]int64, error) {
	m := s.manager.MeasureUnits(ctx, v.ID, q)
	return m.Units, checkAnswered(v, m)
}

func checkAnswered(v cluster.Volume, m manager.Measures) error {
	if m.Silent > 0 {
		return errorf(Refused, "the servers of %s of volume %s did not answer, so nothing was done: see `causeway status`, and try again",
			words.Count(m.Silent, "unit"), v.Name)
	}
	return nil
}

func (s *Service) hasLevel(level cluster.Level) (has bool) {
	s.manager.View(func(state *placement.State) { has = state.Level() >= level })
	return has
}

// sampledRows bounds the rows that a plan looks at. With no more than that, as in a volume of up to 384 GiB, it sees them all.
const sampledRows = 1 << 16

// loadsOf takes what each unit stores. A row with any data has up to a chunk in each shard of parity, so scattered data needs more of that.
func (s *Service) loadsOf(ctx context.Context, v cluster.Volume, size int64, code cluster.Code, stored []int64) ([]plan.Load, error) {
	loads := each(dataBySet(v.Layout(), size, code, stored), func(data int64) plan.Load { return plan.Load{Data: data} })
	if !s.hasLevel(9) {
		return loads, nil
	}
	rowSize := code.RowSize()
	sample := wire.RowSample{Layout: v.Layout(), Size: rowSize, OneIn: (size-1)/rowSize/sampledRows + 1}
	rows, asked := s.manager.SampleRows(ctx, v.ID, sample)
	for row := range rows {
		if at := row * rowSize; at >= 0 && at < size {
			l := &loads[at/code.SetSize()]
			l.Parity = min(l.Parity+sample.OneIn*cluster.ChunkSize, l.Data)
		}
	}
	return loads, checkAnswered(v, asked)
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

func (p *plannedArchive) sumUp(state *placement.State) {
	servers, racks := map[cluster.NodeID]bool{}, map[string]bool{}
	for _, set := range p.create.Sets {
		p.Data, p.Needs = p.Data+set.Data, p.Needs+set.Stored
		inRack := map[string]int{}
		for _, id := range set.Servers {
			rack := state.Node(id).Rack
			inRack[rack]++
			servers[id], racks[rack], p.MostInRack = true, true, max(p.MostInRack, inRack[rack])
		}
	}
	p.Servers, p.Racks = len(servers), len(racks)
}

// createArchive plans and commits in one turn, so that two archives are not given the same room.
func (s *Service) createArchive(ctx context.Context, c Call, n NewArchive) (Archive, error) {
	if err := s.archiving.Acquire(ctx, 1); err != nil {
		return Archive{}, err
	}
	defer s.archiving.Release(1)
	if !s.repeated(c) {
		n.Snapshot = cmp.Or(n.Snapshot, s.takenFor(c, n.Volume))
		p, err := s.planArchive(ctx, n)
		if err == nil && p.create.Snapshot == 0 {
			p, err = s.planWithNewSnapshot(ctx, c, n, p.create.Volume)
		}
		if err == nil {
			_, err = s.commit(ctx, c, placement.Command{Archive: &placement.ArchiveCommand{Create: &p.create}})
		}
		if err != nil {
			return Archive{}, err
		}
	}
	first, _ := s.answered(c)
	made, _ := first.Volume.LiveArchive()
	all, _ := s.listArchives("")
	if i := slices.IndexFunc(all, func(a Archive) bool { return a.Name == made.Name() }); i >= 0 {
		return all[i], first.Err
	}
	return Archive{Volume: n.Volume, Name: made.Name(), State: ArchiveDeleted}, first.Err // it has been destroyed since
}

// takingFor is the call under which the log records the snapshot for an archive. So a repeat of that archive's call finds it.
func takingFor(c Call) Call {
	if c.ID != 0 {
		c.ID = ^c.ID
	}
	return c
}

// takenFor names the snapshot that an earlier attempt at a call has taken, if any.
func (s *Service) takenFor(c Call, volume string) string {
	first, found := s.answered(takingFor(c))
	if !found || first.Err != nil {
		return ""
	}
	v, _ := s.snapshotsOf(volume) // the plan gives that error
	for _, id := range slices.Backward(v.IDs(cluster.SnapshotReady)) {
		if p, _ := v.Ready(id); p.Dated == first.Epoch {
			return p.Name
		}
	}
	return ""
}

func (s *Service) planWithNewSnapshot(ctx context.Context, c Call, n NewArchive, id cluster.VolumeID) (plannedArchive, error) {
	v, err := s.snapshotsOf(n.Volume)
	if err != nil {
		return plannedArchive{}, err
	}
	isTaken := func(name string) bool {
		return slices.ContainsFunc(v.List, func(p cluster.Snapshot) bool { return p.Name == name })
	}
	n.Snapshot = archivedSnapshot
	for number := 2; isTaken(n.Snapshot); number++ {
		n.Snapshot = fmt.Sprint(archivedSnapshot, "-", number)
	}
	last := placement.Command{Operator: c.Operator, Request: takingFor(c).ID}
	if err := s.manager.TakeSnapshot(ctx, id, snapshots.Request{Name: n.Snapshot}, last); err != nil {
		return plannedArchive{}, err
	}
	return s.planArchive(ctx, n)
}
