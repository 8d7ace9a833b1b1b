package attach

import (
	"sync"
	"time"

	"causeway/internal/gateway/traffic"
)

// settleAfter is how long a gateway must be the current one to become the home.
const settleAfter = 2 * traffic.Every

// home is the gateway that lists the attach among its clients. In an outage
// the attach tries one gateway after another, and would count as a client of each.
type home struct {
	mu      sync.Mutex
	gateway string
	current string
	since   time.Time
}

// follow takes note of the current gateway, and returns the home.
func (h *home) follow(current string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if current != h.current {
		h.current, h.since = current, time.Now()
	}
	if h.gateway == "" || time.Since(h.since) >= settleAfter {
		h.gateway = current
	}
	return h.gateway
}

// leave makes the next current gateway the home at once.
func (h *home) leave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.gateway = ""
}

func (h *home) is(gateway string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.gateway == gateway
}
