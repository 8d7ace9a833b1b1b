package gateway

import (
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/nbd"
)

// export is one NBD connection's use of a volume.
type export struct {
	pool   *pool
	volume cluster.Volume
	key    clientKey
	writer *writer      // nil if read-only
	writes atomic.Int64 // unfinished
	seat   seat
	// generation is what the first write raises writer to, or zero.
	generation cluster.Generation
}

// Info implements nbd.Export.
func (e *export) Info() nbd.Info { return nbd.Info{Size: e.volume.Size, ReadOnly: e.writer == nil} }

// Close implements nbd.Export.
func (e *export) Close() {
	e.pool.counts.clients.Add(-1)
	if e.writer == nil {
		return
	}
	e.writer.ghosts.leave(&e.seat)
	if e.writes.Load() > 0 {
		e.writer.setBarrier()
	}
	e.pool.leave(e)
}

// Submit implements nbd.Export.
func (e *export) Submit(req *nbd.Request) {
	j := &job{e: e, req: req, began: time.Now(), patience: e.pool.deadline()}
	j.left.Store(1)
	if req.Op == nbd.OpWrite || req.Op == nbd.OpZero {
		e.writer.ghosts.submit(&e.seat, j)
		return
	}
	j.start(j.began)
	j.release()
}
