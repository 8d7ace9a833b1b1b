package store

import (
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// A resync's catch-up point stores a whole writer table in one batch, which the journal's own space may not hold.
func TestALargeWriterTableHoldsUpNoOverwriteOnAFullDisk(t *testing.T) {
	for name, numbers := range map[string]uint64{"a small table": 8, "4096 writers with 128 numbers each": 128} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := disk.NewMem(1)
				s := open(t, m, Options{})
				do(t, s, write(1, 0, 1, 2))
				settle()
				m.SetCapacity(m.Used())
				settle()
				table := &writers.Table{Writers: map[cluster.Generation]*writers.Writer{}}
				for g := range cluster.Generation(writers.MaxShared) {
					w := &writers.Writer{LowWater: 1000}
					for n := range numbers {
						w.Applied, w.Marks = append(w.Applied, 1000+n), append(w.Marks, 7)
					}
					table.Writers[g+1] = w
				}
				_ = s.Submit(Op{Kind: SetState, Unit: 2, Head: cluster.Head{Epoch: 1, Seq: 1}, Writers: table}) // a refusal is fine
				settle()
				done, overwrite := make(chan error, 1), write(1, 0, 1, 3)
				overwrite.Done = func(err error) { done <- err }
				err := s.Submit(overwrite)
				if settle(); err != nil || len(done) == 0 {
					t.Errorf("another unit's overwrite waits or is refused: %v", err)
				}
				m.SetCapacity(1 << 40)
				settle()
			})
		})
	}
}
