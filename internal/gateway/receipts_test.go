package gateway

import (
	"maps"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestOnlyADestroyedVolumesReceiptsAreDropped(t *testing.T) {
	type ids = []cluster.VolumeID
	for name, c := range map[string]struct {
		delta cluster.Delta
		kept  ids
	}{
		"no news":      {cluster.Delta{}, ids{1, 2, 3}},
		"deletions":    {cluster.Delta{DeletedVolumes: ids{1, 2}, Trashed: ids{2}}, ids{2, 3}},
		"a full delta": {cluster.Delta{Full: true, Volumes: []cluster.Volume{{ID: 1}}, DeletedVolumes: ids{2}, Trashed: ids{2}}, ids{1, 2}},
	} {
		rs := receipts{cluster.UnitOf(1, 0): {}, cluster.UnitOf(2, 0): {}, cluster.UnitOf(3, 0): {}}
		rs.dropDestroyed(&c.delta)
		var kept ids
		for _, id := range slices.Sorted(maps.Keys(rs)) {
			kept = append(kept, id.Volume())
		}
		if !slices.Equal(kept, c.kept) {
			t.Errorf("%s: the receipts of %v are kept, want %v", name, kept, c.kept)
		}
	}
}

func TestAFullTrashRefusesAReceipt(t *testing.T) {
	trash, early, late := newTrash(), wire.Receipt{Head: cluster.Head{Seq: 1}}, wire.Receipt{Head: cluster.Head{Seq: 2}}
	for i := range maxStoredReceipts {
		trash.storeReceipts("s1", cluster.UnitOf(1, i), early)
	}
	if trash.storeReceipts("s1", cluster.UnitOf(2, 0), early) {
		t.Error("a receipt that was dropped counts as kept")
	}
	if known := cluster.UnitOf(1, 0); !trash.storeReceipts("s1", known, late) || trash.stored["s1"][known] != late {
		t.Error("a later receipt for a listed unit was not kept")
	}
}
