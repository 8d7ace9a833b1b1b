// Package traffic counts what each client of a gateway or an attach gets: bytes, requests, waits and errors.
//
// A request touches only its own connection's Meter, with no lock and no allocation. All the
// rest is done once a second by a Table, which is given the time and starts nothing.
package traffic

import (
	"sync/atomic"
	"time"

	"causeway/internal/cluster/wire"
)

// Meter counts one connection's requests. Its zero value is ready.
type Meter struct {
	read, written atomic.Int64
	time, longest atomic.Int64
	took          [buckets]atomic.Uint32
	failed        [len(wire.Served{}.Failed)]atomic.Uint32 // by wire.Code
	closed        atomic.Bool
}

// Took counts a request, however it ended.
func (m *Meter) Took(d time.Duration) {
	m.took[bucketOf(d)].Add(1)
	m.time.Add(int64(d))
	for old := m.longest.Load(); int64(d) > old; old = m.longest.Load() {
		if m.longest.CompareAndSwap(old, int64(d)) {
			return
		}
	}
}

// Read counts the bytes of a read that succeeded.
func (m *Meter) Read(bytes int64) { m.read.Add(bytes) }

// Wrote counts the bytes of a write that succeeded.
func (m *Meter) Wrote(bytes int64) { m.written.Add(bytes) }

// Failed counts an error that the client got.
func (m *Meter) Failed(code wire.Code) { m.failed[min(int(code), len(m.failed)-1)].Add(1) }

// Close says that no more requests will come. Those that are unfinished still count.
func (m *Meter) Close() { m.closed.Store(true) }

// take returns the counts, and starts them again. A request that finishes meanwhile may be split between two takes.
func (m *Meter) take() wire.Served {
	s := wire.Served{ReadBytes: m.read.Swap(0), WrittenBytes: m.written.Swap(0),
		Time: time.Duration(m.time.Swap(0)), Longest: time.Duration(m.longest.Swap(0))}
	takeEach(s.Took[:], m.took[:])
	takeEach(s.Failed[:], m.failed[:])
	return s
}

func takeEach(counts []int64, counters []atomic.Uint32) {
	for i := range counters {
		if counters[i].Load() != 0 {
			counts[i] = int64(counters[i].Swap(0))
		}
	}
}
