package gateway

import (
	"context"
	"sync"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
)

// maxCleanDisconnects bounds the ends of attaches' writers that a gateway holds for the leader.
const maxCleanDisconnects = 16_384

// cleanDisconnects are on their way to the leader. A workstation that powers off cannot wait for one to be elected.
type cleanDisconnects struct {
	mu      sync.Mutex
	pending map[wire.Leave]*cleanDisconnect
}

type cleanDisconnect struct {
	done chan struct{}
	err  error
}

// passOn tells the log of a writer's end. It goes on trying after ctx ends, for as long as the gateway runs.
func (g *Gateway) passOn(ctx context.Context, q wire.Leave) error {
	all := &g.cleanDisconnects
	all.mu.Lock()
	b := all.pending[q]
	if b == nil && len(all.pending) < maxCleanDisconnects {
		b = &cleanDisconnect{done: make(chan struct{})}
		all.pending[q] = b
		go func() {
			b.err = g.member.Leave(g.pipeline.ctx, q)
			close(b.done)
			all.mu.Lock()
			defer all.mu.Unlock()
			delete(all.pending, q)
		}()
	}
	all.mu.Unlock()
	if b == nil || !wait.Happens(ctx, b.done) {
		return wire.Busy
	}
	return b.err
}
