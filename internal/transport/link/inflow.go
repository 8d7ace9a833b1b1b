package link

import (
	"sync/atomic"
	"time"
)

// inflow follows the large calls and replies that a node is sending here. Its answers can wait for long behind
// its own writes, and these bytes are then the only sign that it lives. A deaf node soon has none to send.
type inflow struct {
	at         atomic.Int64 // when a reader last waited for the rest of one, on the node's clock
	unfinished atomic.Int32
	taken      atomic.Pointer[taken] // at the last call of Heard
}

// ago is how long the flow has been still. That counts for less in the middle of a
// frame, which is where a full port mostly leaves a reader, and a death seldom does.
func (f *inflow) ago(now time.Duration) time.Duration {
	at := time.Duration(f.at.Load())
	switch {
	case at == 0:
		return never
	case f.unfinished.Load() > 0:
		return (now - at) / excuseTimes
	}
	return now - at
}

// awaitRest notes that the reader has run out of bytes.
func (c *conn) awaitRest() {
	if !c.bulky || !isNode(c.remote.Role) {
		return
	}
	if c.inflow == nil {
		c.inflow = &c.node.Peer(c.remote.Name, Main).inflow
		c.inflow.unfinished.Add(1)
	}
	c.inflow.at.Store(int64(c.node.now()))
}

// endFrame notes that the reader is between two frames.
func (c *conn) endFrame() {
	c.within, c.bulky = 0, false
	if c.inflow != nil {
		c.inflow.at.Store(int64(c.node.now()))
		c.inflow.unfinished.Add(-1)
		c.inflow = nil
	}
}
