package store

import "sync/atomic"

// workDone counts what the committer has made durable.
type workDone struct{ syncs, ops, bytes atomic.Int64 }

func (w *workDone) add(batch []*task) {
	var bytes int
	for _, t := range batch {
		bytes += len(t.Data.B)
	}
	w.syncs.Add(1)
	w.ops.Add(int64(len(batch)))
	w.bytes.Add(int64(bytes))
}

// TakeWork returns the batches, ops and bytes that have become durable since its last call.
func (s *Store) TakeWork() (syncs, ops, bytes int64) {
	return s.done.syncs.Swap(0), s.done.ops.Swap(0), s.done.bytes.Swap(0)
}
