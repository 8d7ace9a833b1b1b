package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// A server's copy may go only if no guarded snapshot needs it (placement/guards.go). That takes an answer:
// the copy says that it lacks the snapshot, or a copy that stays says that it has all of it. Silence shows neither.

// holdings is what a server has said of its copies. It is nil if the server did not answer.
type holdings = map[cluster.UnitID]wire.Holding

// guardDisk refuses to give up a working disk with a guarded snapshot's last copy. One that has failed, or is gone, cannot be kept.
func (s *Service) guardDisk(ctx context.Context, server string) error {
	var units []cluster.UnitID
	var reporting bool
	s.manager.Inspect(func(e manager.Evidence) {
		n := e.State.Named(server)
		if n == nil || n.DiskLost {
			return
		}
		reporting = e.Matrix.Fresh(n.ID)
		units = append(quarantinedUnits(e, n.ID), each(e.State.OnlyCopies(n.ID, nil), func(r placement.Risk) cluster.UnitID { return r.Unit })...)
	})
	units = s.guardedUnits(units)
	if len(units) == 0 {
		return nil
	}
	held, silence := s.manager.Holdings(ctx, server, units)
	if silence != nil && !reporting {
		return ctx.Err()
	}
	_, err := s.guardCopies(ctx, server, units, held)
	return err
}

// guardDiscard refuses to discard a guarded snapshot's last copy. Otherwise it returns the snapshots that it has checked.
func (s *Service) guardDiscard(ctx context.Context, server string, units []cluster.UnitID) ([]cluster.SnapshotID, error) {
	units = s.guardedUnits(units)
	if len(units) == 0 {
		return nil, nil
	}
	held, silence := s.manager.Holdings(ctx, server, units)
	checked, err := s.guardCopies(ctx, server, units, held)
	if err != nil && silence != nil {
		err = fmt.Errorf("%w. %s did not say whether it has that snapshot: start it, or if its disk is gone for good, "+
			"run `causeway node disk-lost %[2]s` and then `causeway node remove %[2]s`", err, server)
	}
	return checked, err
}

// guardedUnits returns those of some units whose volumes have a guarded snapshot, each once.
func (s *Service) guardedUnits(units []cluster.UnitID) []cluster.UnitID {
	units = slices.Compact(slices.Sorted(slices.Values(units)))
	s.manager.View(func(state *placement.State) {
		units = slices.DeleteFunc(units, func(u cluster.UnitID) bool { return len(state.Guarded(u.Volume())) == 0 })
	})
	return units
}

// guardCopies refuses if a guarded snapshot needs one of a server's copies. Otherwise it returns the snapshots that it has checked.
func (s *Service) guardCopies(ctx context.Context, server string, units []cluster.UnitID, held holdings) (checked []cluster.SnapshotID, err error) {
	stakes := s.stakesIn(server, units, held, s.askFirstCopies(ctx, server, units))
	spaces, _ := s.manager.SnapshotUnitsIn(ctx, stakes.toAsk)
	destroyed := map[cluster.VolumeID][]cluster.SnapshotID{}
	for id, p := range stakes.snapshots {
		if p.atRisk && spaces[id].Whole < p.units {
			destroyed[p.volume] = append(destroyed[p.volume], id)
		} else {
			checked = append(checked, id)
		}
	}
	slices.Sort(checked)
	s.manager.Inspect(func(e manager.Evidence) {
		for _, volume := range slices.Sorted(maps.Keys(destroyed)) {
			err = cmp.Or(err, e.State.GuardSnapshots(volume, logClock(e), destroyed[volume]))
		}
	})
	return checked, err
}

// stakes says what the copies that serve must have, before a server's may go.
// A unit is concerned if that server's copy may be the last with a guarded snapshot.
type stakes struct {
	// toAsk are the concerned units that another server leads.
	toAsk     []cluster.UnitID
	snapshots map[cluster.SnapshotID]stake
}

// stake is one guarded snapshot's part in that.
type stake struct {
	volume cluster.VolumeID
	// atRisk is set if it is such a snapshot, and units counts the concerned units that it covers.
	atRisk bool
	units  int
}

func (s *Service) stakesIn(server string, units []cluster.UnitID, held holdings, firsts placement.Copies) stakes {
	all := stakes{snapshots: map[cluster.SnapshotID]stake{}}
	s.manager.View(func(state *placement.State) {
		for _, id := range units {
			u := state.Unit(id)
			if u == nil {
				continue
			}
			h, answered := held[id]
			atRisk := func(p cluster.Snapshot) bool {
				mayHave := !answered || h.MayHave(p.ID)
				return mayHave && covers(state, p, id) && !firstCopyHas(state, u, firsts, p.ID)
			}
			guarded := state.Guarded(id.Volume())
			concerned := slices.ContainsFunc(guarded, atRisk)
			if concerned && state.Name(u.Primary) != server {
				all.toAsk = append(all.toAsk, id)
			}
			for _, p := range guarded {
				sum := all.snapshots[p.ID]
				all.snapshots[p.ID] = stake{id.Volume(), sum.atRisk || atRisk(p), sum.units + one(concerned && covers(state, p, id))}
			}
		}
	})
	return all
}

// covers reports whether a unit was part of its volume when a snapshot was taken.
func covers(state *placement.State, p cluster.Snapshot, u cluster.UnitID) bool {
	return u.Index() < state.Volume(u.Volume()).Layout().Units(p.Size)
}

// askFirstCopies asks, where a server's copy is a second one (cluster.Aside), what the other copies that are set aside hold.
// A second copy may go if a first has the snapshot, but never the reverse, so two commands cannot each count on the other's copy.
func (s *Service) askFirstCopies(ctx context.Context, server string, units []cluster.UnitID) placement.Copies {
	questions := map[cluster.NodeID][]cluster.UnitID{}
	s.manager.View(func(state *placement.State) {
		isSecond := func(a cluster.QuarantinedCopy) bool { return a.Second && state.Name(a.Server) == server }
		for _, id := range units {
			u := state.Unit(id)
			if u == nil || !slices.ContainsFunc(u.Quarantined, isSecond) {
				continue
			}
			for _, a := range u.Quarantined {
				if !a.Second && !state.Node(a.Server).DiskLost {
					questions[a.Server] = append(questions[a.Server], id)
				}
			}
		}
	})
	return s.manager.HoldingsOfEach(ctx, questions)
}

func firstCopyHas(state *placement.State, u *placement.Unit, firsts placement.Copies, id cluster.SnapshotID) bool {
	return slices.ContainsFunc(u.Quarantined, func(a cluster.QuarantinedCopy) bool {
		h := firsts[a.Server][u.ID]
		return h.Listed && state.WouldServe(u, a.Server, h, id)
	})
}

// hiddenSnapshots returns a sentence about the guarded snapshots that a unit would not serve from a server's copy, or "".
func hiddenSnapshots(state *placement.State, server cluster.NodeID, h wire.Holding) string {
	var hidden []string
	for _, p := range state.Guarded(h.Unit.Volume()) {
		if covers(state, p, h.Unit) && !state.WouldServe(state.Unit(h.Unit), server, h, p.ID) {
			hidden = append(hidden, cluster.SnapshotExport(volumeName(state, h.Unit), p.Name))
		}
	}
	if len(hidden) == 0 {
		return ""
	}
	return " These locked or cloned snapshots would give I/O errors here: " + someOf(hidden) + "."
}
