package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A gateway and a server that both reach the leader also reach each other, so `status` takes their reports for a route.
// But reports are small, and pass where a wrong MTU stops every request. Its sign is a link that fails its padded probes
// and still accepts connections. Trying a large call instead would block the connections that the reports need.

// lookForSmallEvery is how often a node that has cut links tries one or two of them.
const lookForSmallEvery = 2 * time.Second

func (m *Member) lookForSmallOnly() {
	accepts := func(p *link.Peer) bool {
		ctx, cancel := context.WithTimeout(m.ctx, timing.Retry)
		defer cancel()
		return p.Listens(ctx)
	}
	for found := (*link.Peer)(nil); wait.Sleep(m.ctx, lookForSmallEvery); {
		cut := *m.cut.Load()
		if !slices.Contains(cut, found) || !accepts(found) {
			found = nil
		}
		if found == nil && len(cut) > 0 {
			if p := cut[rand.IntN(len(cut))]; accepts(p) {
				found = p
			}
		}
		m.smallOnly.Store(found != nil)
	}
}
