package admin

import (
	"cmp"
	"context"
	"hash/fnv"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

func (s *Service) handleArchives() {
	s.archiving = semaphore.NewWeighted(1)
	handle(s, opArchives, func(_ context.Context, _ Call, of ofVolume) ([]Archive, error) { return s.listArchives(of.Volume) })
	handleLarge(s, opArchiveSets, s.listSets)
	handle(s, opPlanArchive, func(ctx context.Context, _ Call, n NewArchive) (ArchivePlan, error) {
		p, err := s.planArchive(ctx, n)
		return p.ArchivePlan, err
	})
	handle(s, opCreateArchive, s.createArchive)
	handle(s, opVerifyArchive, s.verifyArchive)
	handle(s, opDeleteArchive, func(ctx context.Context, c Call, d archiveDeletion) (Done, error) {
		return s.changeArchive(ctx, c, d.ArchiveRef, false, func(ref placement.ArchiveRef) placement.ArchiveCommand {
			return placement.ArchiveCommand{Delete: &placement.DeleteArchive{ArchiveRef: ref, Now: d.Now}}
		})
	})
	handle(s, opUndeleteArchive, func(ctx context.Context, c Call, r ArchiveRef) (Done, error) {
		return s.changeArchive(ctx, c, r, true, func(ref placement.ArchiveRef) placement.ArchiveCommand {
			return placement.ArchiveCommand{Undelete: &ref}
		})
	})
}

// findArchive takes the last one deleted for a ref with no name, if deleted is set.
func findArchive(state *placement.State, ref ArchiveRef, deleted bool) (cluster.Archive, error) {
	v, err := findVolume(state, ref.Volume)
	if err != nil {
		return cluster.Archive{}, err
	}
	a, found := v.LiveArchive()
	switch {
	case ref.Name != "":
		if a, found = v.ArchiveNamed(ref.Name); !found {
			return a, errorf(NotFound, "volume %s has no archive %q: `causeway archive list %[1]s` shows them", v.Name, ref.Name)
		}
	case deleted && len(v.Archives) > 0:
		a, found = slices.MaxFunc(v.Archives, func(a, b cluster.Archive) int { return cmp.Compare(a.Trashed, b.Trashed) }), true
	}
	switch {
	case !found && len(v.Archives) > 0:
		return a, errorf(NotFound, "the archives of volume %s are in the trash: name one, as `causeway archive list %[1]s` does", v.Name)
	case !found:
		return a, errorf(NotFound, "volume %s has no archive: `causeway archive create %[1]s --keep-copies` makes one", v.Name)
	}
	return a, nil
}

func (s *Service) changeArchive(ctx context.Context, c Call, ref ArchiveRef, deleted bool,
	word func(placement.ArchiveRef) placement.ArchiveCommand) (_ Done, err error) {
	if first, found := s.answered(c); found {
		return Done{first.Epoch}, first.Err
	}
	var a cluster.Archive
	s.manager.View(func(state *placement.State) { a, err = findArchive(state, ref, deleted) })
	if err != nil {
		return Done{}, err
	}
	result, err := s.commitForGateways(ctx, c, placement.Command{Archive: new(word(placement.ArchiveRef{Volume: a.Volume, Archive: a.ID}))})
	return Done{result.Epoch}, err
}

// verifyFor is how long one call waits for the end.
const verifyFor = time.Second

func (s *Service) verifyArchive(ctx context.Context, c Call, q verifying) (_ Verification, err error) {
	var a cluster.Archive
	var sets []*cluster.ShardSet
	s.manager.View(func(state *placement.State) {
		a, err = findArchive(state, q.ArchiveRef, false)
		sets = slices.Clone(state.SetsOf(a.ID))
	})
	if err != nil {
		return Verification{}, err
	}
	if a.State != cluster.ArchiveReady {
		return Verification{}, errorf(Refused, "archive %s@%s is not ready: see `causeway archive list %[1]s`", q.Volume, a.Name())
	}
	run := fnv.New64a()
	_, _ = run.Write([]byte(q.Run))
	var found manager.Verification
	for began := time.Now(); ; {
		if found, err = s.manager.Verify(a.ID, sets, cluster.Nonce(run.Sum64())); err != nil {
			return Verification{}, err
		}
		if found.Done || time.Since(began) >= verifyFor || !wait.Sleep(ctx, verifyFor/20) {
			break
		}
	}
	v := Verification{Done: found.Done, Read: found.Read, UnreadShards: found.Unread, BadBlocks: found.BadBlocks,
		LostRows: found.Lost, WrongRows: found.Wrong, UnreadSets: found.Unreadable}
	for _, set := range sets {
		v.Total += set.Data
	}
	if found.Cause != nil {
		v.Cause = found.Cause.Error()
	}
	if v.Sound = v.Done && v.UnreadShards+v.BadBlocks+v.LostRows+v.WrongRows+v.UnreadSets == 0; v.Sound {
		_, err = s.commit(ctx, c, placement.Command{Archive: &placement.ArchiveCommand{Verified: &placement.ArchiveRef{Volume: a.Volume, Archive: a.ID}}})
	}
	return v, err
}

// findExport is findSnapshot for a clone's parent, which may be an archive too.
func (s *Service) findExport(ref SnapshotRef) (volumeSnapshots, cluster.Snapshot, error) {
	v, p, err := s.findSnapshot(ref)
	if a, isArchive := v.volume.ArchiveNamed(ref.Name); err != nil && isArchive {
		if !a.Readable() {
			return v, p, errorf(Refused, "archive %s@%s is not ready: see `causeway archive list %[1]s`", ref.Volume, ref.Name)
		}
		return v, a.AsSnapshot(), nil
	}
	return v, p, err
}
