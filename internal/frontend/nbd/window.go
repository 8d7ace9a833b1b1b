package nbd

import (
	"net"
	"time"

	"causeway/internal/frontend/stream"
)

// A socket is given only what its client's TCP has room for.
//
// With anything more queued, Linux stops its keepalives and sends window probes instead. It gives up after
// tcp_retries2 of those, whatever TCP_USER_TIMEOUT says, which would drop a client that sleeps with replies unread.
// And they grow two minutes apart, so that nobody could tell whether such a client is still there.

const (
	firstRoomLook = 20 * time.Microsecond
	// lastGrainAfter is when the last grain of a window is used after all. A client with a tiny buffer may never offer more.
	lastGrainAfter = 5 * time.Second
)

// awaitRoom returns how many bytes the client can take, once that is any. It polls, since a socket has no event for a window that opens.
func (c *conn) awaitRoom() (int, error) {
	defer c.noRoom.Store(false)
	for began, pinging := time.Now(), false; !c.abandoned.Load(); {
		room, ample := stream.Room(c.Socket)
		waited := time.Since(began)
		switch {
		case ample, room > 0 && waited >= lastGrainAfter:
			return room, nil
		case !pinging && waited >= catchUpWait: // the answers make up for a window update that is lost
			pinging = true
			defer c.keepPinging()()
		}
		c.noRoom.Store(true)
		time.Sleep(min(firstRoomLook+waited/4, slowest))
	}
	return 0, net.ErrClosed
}
