package member

import (
	"sync"

	"golang.org/x/time/rate"
)

// Share is a node's part of a budget that the whole fleet has for some remedy of lateness. Where CPU is short, every
// node finds others late at once, and remedies without such a bound keep them late. The zero Share is ready.
type Share struct {
	mu      sync.Mutex
	limiter *rate.Limiter
}

// Spend takes one from a share of so many a second, and reports whether there was one. Two can be saved up, and a quarter of a second's.
func (v *View) Spend(s *Share, fleetRate rate.Limit) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := fleetRate / rate.Limit(max(len(v.nodes), 1))
	if s.limiter == nil || s.limiter.Limit() != own {
		s.limiter = rate.NewLimiter(own, 2+int(own/4))
	}
	return s.limiter.Allow()
}
