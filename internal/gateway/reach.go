package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// Reach implements frontend.Export. It reads one byte of each unit in the range. Any answer shows
// a route, even an error: a write can repair a block that cannot be read.
func (e *export) Reach(offset, length int64) <-chan bool {
	v, began, reached := &e.volume, time.Now(), make(chan bool, 1)
	extents := slices.Collect(v.Layout().Extents(offset, length))
	var left atomic.Int64
	var missed atomic.Bool
	left.Store(int64(len(extents)))
	e.reads.Add(1)
	done := func(code wire.Code, _ []byte, _ buf.Buf) {
		if code == wire.TimedOut {
			missed.Store(true)
		} else {
			e.served.Add(1)
		}
		if left.Add(-1) > 0 {
			return
		}
		e.reads.Add(-1)
		if missed.Load() {
			e.count(new(frontend.Request), wire.TimedOut, time.Since(began))
		}
		reached <- !missed.Load()
	}
	t := terms{opened: v.Swapped + 1, givenUp: &e.ended}.lasting(began, e.timeout())
	for _, x := range extents {
		p := routeSeeker(wire.IO{Unit: cluster.UnitOf(v.ID, x.Unit), Offset: x.Offset, Snapshot: e.snapshot}, t)
		p.done = done
		e.dispatcher.submit(p)
	}
	return reached
}
