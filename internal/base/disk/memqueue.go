package disk

import (
	"log/slog"

	"causeway/internal/base/procs"
)

// NewQueue gives each read a goroutine.
func (m *Mem) NewQueue(*procs.Governor, *slog.Logger) Queue { return memQueue{m} }

type memQueue struct{ m *Mem }

func (q memQueue) Open(name string) (Uncached, error) {
	f, err := q.m.Open(name)
	if err != nil {
		return nil, err
	}
	return memUncached{f.(*memFile)}, nil
}

// memUncached reads what the disk holds, where the cache hides that from others.
type memUncached struct{ *memFile }

func (f memUncached) ReadAt(p []byte, off int64) (int, error) { return f.readAt(p, off, true) }

func (q memQueue) Close() error { return nil }

// Cached misses on a fixed quarter of the offsets, and on every other MiB if it is read in
// large pieces, so that both outcomes get tested.
func (f *memFile) Cached(off int64, length int) bool {
	_, bad := f.unreadable(off, length, false)
	return !bad && off/pageSize%4 != 3 && (length <= 16*pageSize || off>>20%2 == 1) && f.m.interceptor() == nil
}

func (f memUncached) StartRead(p []byte, off int64, done func(n int)) {
	go func() {
		n, _ := f.ReadAt(p, off)
		done(n)
	}()
}
