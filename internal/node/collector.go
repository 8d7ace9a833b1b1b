package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"causeway/internal/transport/link"
)

// paceCollector keeps garbage from taking the process past its memory. By default the heap may double between two
// collections, though under load most of it is buffers. A fixed limit would make a server with a large index collect without end.
func paceCollector(memory func() int64) {
	usual := debug.SetGCPercent(100)
	debug.SetGCPercent(usual)
	var afterCollection func(was int)
	afterCollection = func(was int) {
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
		metrics.Read(heap)
		unlent := memory() - link.Lendable(memory())
		percent := min(usual, gcPercent(unlent, int64(heap[0].Value.Uint64()), int64(heap[1].Value.Uint64())))
		if percent != was { // since it stops the world
			debug.SetGCPercent(percent)
		}
		runtime.AddCleanup(new(*byte), afterCollection, percent)
	}
	afterCollection(usual)
}

// gcPercent returns how far the heap may grow, in steps of a tenth. It may always grow by as much as has pointers,
// so collecting costs no more than it would with no buffers.
func gcPercent(memory, live, scanned int64) int {
	forHeap := memory * 7 / 8
	room := max(forHeap-live, scanned)
	return int(max(10*room/max(live, 1<<20), 1) * 10)
}
