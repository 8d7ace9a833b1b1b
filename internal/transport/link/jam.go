package link

import (
	"sync/atomic"
	"time"
)

// jamFor is how long a new queue may hold our packets before a round trip shows it.
const jamFor = 600 * time.Millisecond

// WatchForQueue is for a queue that has only just formed, which no round trip has
// measured yet. Call it just before a probe. The function that it returns reports
// whether the probe may be in such a queue: either the peer's data came within
// lately, or its kernel has been heard since its last data and has yet to get the probe.
//
// A dead peer is not heard, and a paused one's kernel acknowledges the probe within
// 40 ms. A deaf one looks like a jam, so that is believed only for jamFor.
func (p *Peer) WatchForQueue(lately time.Duration) (jammed func() bool) {
	var c *conn
	if p.update(func() { c = p.witness() }); c == nil {
		return func() bool { return false }
	}
	var probeEnd atomic.Uint64
	time.AfterFunc(stallAfter, func() { probeEnd.Store(c.sock.flow().sent) })
	return func() bool { return c.sock.flow().jammed(lately, probeEnd.Load()) }
}

func (f flow) jammed(lately time.Duration, probeEnd uint64) bool {
	alive := f.sincePacket+stallAfter < f.sinceData && f.sinceData < jamFor
	return f.open && (f.sinceData < lately || alive && f.acked < probeEnd)
}
