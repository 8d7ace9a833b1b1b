package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// What a block's deletion must prove. All of it is asked afresh for each few seconds of work, so no date, report or earlier leader counts.
//
//  1. A gateway has just read the block's row from the disks of all n shards, met no bad block, and found data and parity equal to the snapshot's.
//  2. After that, all n servers have shown their digests and labels, with no bad block in any row, and they keep the rule for racks.
//  3. The unit's copies are all current, none is set aside, and none has been accepted since before the comparison. Its primary checks that.

// shedsAtOnce bounds the units that one step has shed at a time.
const shedsAtOnce = 8

// sheds reports whether the units are to drop a set's blocks. A base stands for all of a unit's holes, so every set must have been checked.
func (a ArchiveState) sheds(set *cluster.ShardSet) bool {
	return a.Stage == cluster.Shedding && a.HasSnapshot && a.Checked && !set.Shed
}

func (a ArchiveState) ref() placement.ArchiveRef {
	return placement.ArchiveRef{Volume: a.Volume, Archive: a.ID}
}

// shed goes through one set.
func (j *job) shed() error {
	var since cluster.Epoch
	var err error
	j.l.View(func(s *placement.State) { since, err = s.Epoch(), s.CheckShed(j.archive.ref(), j.Set) })
	if err != nil {
		return err
	}
	// A gateway that is behind makes its clients wait for the record. Nothing worse comes of going on without one that is silent.
	_ = j.l.Unheard(j.ctx, j.archive.Staged, cluster.Gateway)
	err = j.walk(j.pass(wire.Prove), wire.ArchiveStep{}, func(r wire.ArchiveStepped) error {
		switch {
		case r.Wrong > 0:
			return errors.New("its shards differ from the snapshot: run `causeway volume flatten`, and check the memory of the gateways")
		case len(r.Failed)+r.BadBlocks+r.Lost > 0:
			return errUnreadShards
		case len(r.Proved) == 0:
			return nil
		}
		if err := j.expectLabels(j.ctx, []*cluster.ShardSet{j.Set}); err != nil {
			return err
		}
		return j.shedRows(r.Proved, since)
	})
	if err != nil {
		return err
	}
	c := plan.ChangeOf(j.Set)
	c.Shed = true
	return j.change(c)
}

func (j *job) shedRows(rows []int, since cluster.Epoch) (err error) {
	var calls map[int]*wire.Shed
	j.l.View(func(s *placement.State) {
		if err = s.CheckShed(j.archive.ref(), j.Set); err == nil {
			calls = j.archive.shedCalls(s.Volume(j.archive.Volume).Layout(), j.Set.ID.Index(), rows)
		}
	})
	return cmp.Or(err, j.askToShed(j.ctx, j.archive, calls, since))
}

func (a ArchiveState) shedCall(layout cluster.Layout, unit int) *wire.Shed {
	return &wire.Shed{Archive: a.ArchiveOrigin, Unit: cluster.UnitOf(a.Volume, unit), Reach: layout.Reach(unit, a.Size), Staged: a.Staged}
}

// shedCalls returns each unit's part of some rows. If the archive ends within a block, that block stays, since only part of it was compared.
func (a ArchiveState) shedCalls(layout cluster.Layout, set int, rows []int) map[int]*wire.Shed {
	calls, end := map[int]*wire.Shed{}, a.Size-a.Size%cluster.BlockSize
	for _, row := range slices.Sorted(slices.Values(rows)) {
		from := int64(set)*a.Code.SetSize() + int64(row)*a.Code.RowSize()
		if row < 0 || row >= cluster.SetRows || from >= end {
			continue
		}
		for x := range layout.Extents(from, min(a.Code.RowSize(), end-from)) {
			q := calls[x.Unit]
			if q == nil {
				q = a.shedCall(layout, x.Unit)
				calls[x.Unit] = q
			}
			if last := len(q.Runs) - 1; last >= 0 && q.Runs[last].To == x.Offset {
				q.Runs[last].To += x.Length
			} else {
				q.Runs = append(q.Runs, wire.Run{From: x.Offset, To: x.Offset + x.Length})
			}
		}
	}
	return calls
}

// askToShed learns from a unit's refusal of a flattening that restored managers have forgotten.
func (k *archivist) askToShed(ctx context.Context, a ArchiveState, calls map[int]*wire.Shed, since cluster.Epoch) error {
	asking, failed := errgroup.WithContext(ctx)
	asking.SetLimit(shedsAtOnce)
	for unit, q := range calls {
		q.Since = since
		asking.Go(func() error {
			primary, err := k.l.primaryOf(q.Unit)
			if err = cmp.Or(err, failed.Err()); err != nil {
				return err
			}
			if _, err = askWhileHeard[*wire.Shed, struct{}](ctx, k.l.cfg.Link.Peer(primary, link.Main), wire.KindShed, q); err != nil {
				return fmt.Errorf("%s could not shed unit %d of its volume: %w", primary, unit, err)
			}
			return nil
		})
	}
	err := asking.Wait()
	if errors.Is(err, wire.Denied) {
		_ = k.propose(ctx, placement.ArchiveCommand{Flatten: new(a.ref())}) // the next refusal tries again
	}
	return err
}

// endShedding first has every unit give up the archive that this one replaces, if any. That one may then go,
// so the servers of all this one's sets must have just shown their shards.
func (k *archivist) endShedding(ctx context.Context, a ArchiveState) (err error) {
	end, calls := &placement.EndShedding{ArchiveRef: a.ref()}, map[int]*wire.Shed{}
	k.l.View(func(s *placement.State) {
		v := s.Volume(a.Volume)
		replaced := func(o cluster.Archive) bool { return o.IsBase() && o.ID < a.ID }
		if v == nil || !a.HasSnapshot || !slices.ContainsFunc(v.Archives, replaced) {
			return
		}
		end.Rebased = s.Epoch()
		for _, set := range a.Sets {
			err = cmp.Or(err, s.CheckShed(a.ref(), set))
		}
		for unit := range v.Layout().Units(a.Size) {
			calls[unit] = a.shedCall(v.Layout(), unit)
		}
	})
	if err == nil && end.Rebased != 0 {
		err = k.expectLabels(ctx, a.Sets)
	}
	if err == nil {
		err = k.askToShed(ctx, a, calls, end.Rebased)
	}
	if err != nil {
		return err
	}
	return k.propose(ctx, placement.ArchiveCommand{Shed: end})
}
