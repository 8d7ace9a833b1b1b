package store

import (
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

func TestFencedWritersNumbersOutlastARestartFromLevel7(t *testing.T) {
	stamp := writers.Stamp{Generation: 1, Seq: 1, LowWater: 1, Mark: 7, Shared: true}
	for level, want := range map[cluster.Level]writers.Fate{6: writers.Unknown, 7: writers.Landed} {
		synctest.Test(t, func(t *testing.T) {
			m := disk.NewMem(1)
			s := open(t, m, Options{})
			s.Allow(level)
			settle()
			var table writers.Table
			table.Record(stamp)
			do(t, s, Op{Kind: SetState, Unit: 1, Head: cluster.Head{Epoch: 1, Seq: 1}, Writers: new(table.BehindKeeping(&cluster.Fence{Horizon: 2}))})
			reopening(t, m, s, func(s *Store) {
				_, found := s.State(1)
				if got := found.Fate(stamp, 1); got != want {
					t.Errorf("at level %d the write has fate %d", level, got)
				}
			})
		})
	}
}
