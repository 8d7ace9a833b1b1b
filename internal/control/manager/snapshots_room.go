package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// AllSnapshotsRoom returns the bytes that only snapshots hold. It asks the primaries, and takes the other copies to hold the same.
// partial means that some did not answer.
func (m *Manager) AllSnapshotsRoom(ctx context.Context) (bytes int64, partial bool) {
	byCopies := map[int][]cluster.VolumeID{}
	m.View(func(s *placement.State) {
		for id := range s.SnapshotSets() {
			if v := s.Volume(id); s.VolumeNamed(v.Name) == v { // the trash is counted whole
				byCopies[v.CopyCount()] = append(byCopies[v.CopyCount()], id)
			}
		}
	})
	for copies, volumes := range byCopies {
		rooms, silent := m.SnapshotRoom(ctx, volumes...)
		partial = partial || silent > 0
		var sum wire.SnapshotRoom
		for _, room := range rooms {
			sum = sum.Plus(room)
		}
		bytes += int64(copies) * sum.Held
	}
	return bytes, partial
}
