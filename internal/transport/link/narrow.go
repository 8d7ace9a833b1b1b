package link

import (
	"time"

	"causeway/internal/transport/timing"
)

// The kernel shows a queue only on a direct link. One at a relay's port shows in nothing but the round trips of the detours that cross it.

// noteDetourTrip takes the echo that won a detour, or a pong on it.
func (s *steering) noteDetourTrip(c *conn, trip time.Duration) {
	if trip >= timing.MaxPatience && s.mending.uses(c) {
		s.mending.narrowUntil = s.peer.clock + queueMemory
	}
}
