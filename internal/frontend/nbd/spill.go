package nbd

import (
	"causeway/internal/base/buf"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/stream"
)

// A plain socket shows all that has arrived. Through TLS that must be decrypted, and kept until it is read.
// mostSpilled is as much as Linux lets a socket hold by default: 32 MiB in recent kernels, and 6 MiB in older ones.
// The memory is set aside only while spillSpare is left.
const mostSpilled, spillSpare = 32 << 20, core.StagingBytes * 3 / 8

// peek returns a copy of what has arrived, which the caller releases.
func (c *conn) peek() buf.Buf {
	for {
		room := stream.SocketBuffer + c.spilled
		ahead := c.In.Peek(int(room))
		mayBeMore := c.In.Encrypted() && int64(len(ahead.B)) >= room
		if !mayBeMore || room >= mostSpilled || !c.budget.Stage(room, spillSpare) {
			return ahead
		}
		ahead.Release()
		c.spilled += room
	}
}

// unspill gives the memory back, once all has been read or released.
func (c *conn) unspill() {
	if c.spilled > 0 && c.In.Arrived(nil) == 0 {
		c.budget.Unstage(c.spilled)
		c.spilled = 0
	}
}
