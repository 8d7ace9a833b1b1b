package store

import (
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// The neighbour's write comes last, and is large. So by bytes alone, it would wait for the whole rollback.
func TestEmptyingLayersHoldsUpNoOtherUnit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const layers, size = 20, 32 * gib
		m := disk.NewMem(1)
		s, table := open(t, m, Options{}), *beginClone.Layers
		for id := range cluster.SnapshotID(layers) {
			table, _ = table.Begin(id + 1)
			do(t, s, Op{Kind: SetState, Unit: cloneUnit, Layers: new(table)}, trimOfClone(table.Layers.Top().At(0), size))
		}
		m.HangSyncs(true)
		must(t, s.Submit(Op{Kind: SetState, Unit: 9}))
		synctest.Wait()
		for _, l := range table.Layers {
			must(t, s.Submit(Op{Kind: Zero, Unit: cloneUnit, Offset: l.Number.At(0), Length: size}))
		}
		var left int
		neighbour := write(1, 0, 2*layers, 2)
		neighbour.Done = func(error) { left = len(s.LayerBytes(cloneUnit)) }
		must(t, s.Submit(neighbour))
		m.HangSyncs(false)
		do(t, s, Op{Kind: Barrier})
		if left < layers-1 || len(s.LayerBytes(cloneUnit)) > 0 {
			t.Errorf("a write waited until %d layers were empty, and a barrier left %v", layers-left, s.LayerBytes(cloneUnit))
		}
	})
}
