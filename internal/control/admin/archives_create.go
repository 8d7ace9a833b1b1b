package admin

import (
	"context"
	"slices"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
)

// archivedSnapshot names the one that is taken for a volume that has none.
const archivedSnapshot = "archived"

// plannedArchive has the log's command too, which lacks its snapshot if one must be taken.
type plannedArchive struct {
	ArchivePlan
	create placement.NewArchive
}

func (s *Service) planArchive(ctx context.Context, n NewArchive) (p plannedArchive, err error) {
	codes := slices.DeleteFunc(slices.Clone(cluster.Codes), func(c cluster.Code) bool { return n.Code != "" && c.String() != n.Code })
	if len(codes) == 0 {
		return p, errorf(Invalid, "there is no code %q: choose 8+3, or 6+3 for three racks", n.Code)
	}
	v, snapshot, err := s.snapshotToArchive(n)
	if err == nil && !n.KeepCopies {
		s.manager.View(func(state *placement.State) { err = state.CheckReplacing(v.ID, snapshot) })
	}
	if err != nil {
		return p, err
	}
	planned, err := s.manager.PlanArchive(ctx, manager.ArchiveRequest{Volume: v, Snapshot: snapshot, Codes: codes, Replaces: !n.KeepCopies})
	if err != nil {
		return p, err
	}
	p.create = planned.NewArchive
	p.ArchivePlan = ArchivePlan{Volume: v.Name, Snapshot: snapshot.Name, Taken: timeOfDay(snapshot.Wall), Code: planned.Code.String(), Frees: planned.Frees}
	s.manager.View(func(state *placement.State) { p.sumUp(state) })
	return p, nil
}

// snapshotToArchive returns no snapshot if one must be taken.
func (s *Service) snapshotToArchive(n NewArchive) (_ cluster.Volume, _ cluster.Snapshot, err error) {
	v, err := s.snapshotsOf(n.Volume)
	if err == nil {
		s.manager.View(func(state *placement.State) {
			err = state.CheckArchive(v.volume.ID, !n.KeepCopies)
		})
	}
	if err != nil {
		return v.volume, cluster.Snapshot{}, err
	}
	if n.Snapshot != "" {
		_, p, err := s.findSnapshot(SnapshotRef{Volume: n.Volume, Name: n.Snapshot})
		return v.volume, p, err
	}
	var oldest cluster.Snapshot
	if ready := v.IDs(cluster.SnapshotReady); len(ready) > 0 {
		oldest, _ = v.Ready(ready[0])
	}
	return v.volume, oldest, nil
}

func (p *plannedArchive) sumUp(state *placement.State) {
	servers, racks := map[cluster.NodeID]bool{}, map[string]bool{}
	for _, set := range p.create.Sets {
		p.Data, p.Needs = p.Data+set.Data, p.Needs+plan.Estimate(p.create.Code, set.Data)
		inRack := map[string]int{}
		for _, id := range set.Servers {
			rack := state.Node(id).Rack
			inRack[rack]++
			servers[id], racks[rack], p.MostInRack = true, true, max(p.MostInRack, inRack[rack])
		}
	}
	p.Servers, p.Racks = len(servers), len(racks)
}

func (s *Service) createArchive(ctx context.Context, c Call, n NewArchive) (Archive, error) {
	err := s.manager.PlacingArchive(ctx, func() error {
		if s.repeated(c) {
			return nil
		}
		p, err := s.planArchive(ctx, n)
		if err == nil && p.create.Snapshot == 0 {
			p, err = s.planWithNewSnapshot(ctx, c, n, p.create.Volume)
		}
		if err == nil {
			_, err = s.commit(ctx, c, placement.Command{Archive: &placement.ArchiveCommand{Create: &p.create}})
		}
		return err
	})
	if err != nil {
		return Archive{}, err
	}
	first, _ := s.answered(c)
	made, _ := first.Volume.LiveArchive()
	all, _ := s.listArchives("")
	if i := slices.IndexFunc(all, func(a Archive) bool { return a.Name == made.Name() }); i >= 0 {
		return all[i], first.Err
	}
	return Archive{Volume: n.Volume, Name: made.Name(), State: ArchiveDeleted}, first.Err // it has been destroyed since
}

func (s *Service) planWithNewSnapshot(ctx context.Context, c Call, n NewArchive, id cluster.VolumeID) (plannedArchive, error) {
	if err := s.manager.TakeSnapshot(ctx, id, snapshots.Request{Name: archivedSnapshot}, placement.Command{Operator: c.Operator}); err != nil {
		return plannedArchive{}, err
	}
	n.Snapshot = archivedSnapshot
	return s.planArchive(ctx, n)
}
