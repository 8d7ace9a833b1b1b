package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// AllSnapshotsSpace returns the bytes that only snapshots hold. It asks the primaries, and takes the other copies to hold the same.
// partial means that some did not answer.
func (m *Manager) AllSnapshotsSpace(ctx context.Context) (bytes int64, partial bool) {
	byCopies := map[int][]cluster.VolumeID{}
	m.View(func(s *placement.State) {
		for id := range s.SnapshotSets() {
			if v := s.Volume(id); s.VolumeNamed(v.Name) == v { // the trash is counted whole
				byCopies[v.CopyCount()] = append(byCopies[v.CopyCount()], id)
			}
		}
	})
	for copies, volumes := range byCopies {
		rooms, silent := m.SnapshotSpace(ctx, volumes...)
		partial = partial || silent > 0
		var sum wire.SnapshotSpace
		for _, room := range rooms {
			sum = sum.Plus(room)
		}
		bytes += int64(copies) * sum.Held
	}
	return bytes, partial
}

// SnapshotSpace asks a current copy of each unit what some volumes' snapshots hold. silent counts the units whose servers did not say.
func (m *Manager) SnapshotSpace(ctx context.Context, volumes ...cluster.VolumeID) (_ map[cluster.SnapshotID]wire.SnapshotSpace, silent int) {
	return m.askCopies(ctx, wire.KindSnapshotSpace, m.unitsOf(volumes...), anyCurrentCopy)
}

// SnapshotUnits is SnapshotSpace for one who needs only Units and Whole, and so need not wait for the bytes to be counted.
// Only a primary can say Whole.
func (m *Manager) SnapshotUnits(ctx context.Context, volume cluster.VolumeID) (_ map[cluster.SnapshotID]wire.SnapshotSpace, silent int) {
	if m.countsDownServer(volume) {
		m.wakeUnits(ctx, volume)
	}
	return m.SnapshotUnitsIn(ctx, m.unitsOf(volume))
}

// SnapshotUnitsIn is SnapshotUnits for single units.
func (m *Manager) SnapshotUnitsIn(ctx context.Context, units []cluster.UnitID) (_ map[cluster.SnapshotID]wire.SnapshotSpace, silent int) {
	return m.askCopies(ctx, wire.KindSnapshotUnits, units, onlyThePrimary)
}

func (m *Manager) unitsOf(volumes ...cluster.VolumeID) (units []cluster.UnitID) {
	m.View(func(s *placement.State) {
		for _, id := range volumes {
			for _, u := range s.UnitsOf(id) {
				units = append(units, u.ID)
			}
		}
	})
	return units
}

func onlyThePrimary(u *placement.Unit) []cluster.NodeID { return []cluster.NodeID{u.Primary} }

// anyCurrentCopy has the primary first. An idle unit keeps a dead one for a while.
func anyCurrentCopy(u *placement.Unit) []cluster.NodeID { return u.CurrentCopies() }

// askCopies asks, for each unit, the first of its candidates that is not down.
func (m *Manager) askCopies(ctx context.Context, kind wire.Kind, units []cluster.UnitID, candidates func(*placement.Unit) []cluster.NodeID,
) (_ map[cluster.SnapshotID]wire.SnapshotSpace, silent int) {
	type rooms = map[cluster.SnapshotID]wire.SnapshotSpace
	questions, sums := map[string][]cluster.UnitID{}, rooms{}
	m.View(func(s *placement.State) {
		for _, id := range units {
			u := s.Unit(id)
			if u == nil || u.Lost || u.Lacking {
				continue
			}
			for _, server := range candidates(u) {
				if n := s.Node(server); !n.Down {
					questions[n.Name] = append(questions[n.Name], id)
					break
				}
			}
		}
	})
	silent = len(units)
	for server, answer := range askEach[[]cluster.UnitID, rooms](ctx, m, kind, questions) {
		silent -= len(questions[server])
		for snapshot, room := range answer {
			sums[snapshot] = sums[snapshot].Plus(room)
		}
	}
	return sums, silent
}
