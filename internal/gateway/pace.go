package gateway

import (
	"context"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/frontend"
)

// QEMU takes a read-only answer to a reconnection for a failure, and tries again at once, for up to its
// reconnect-delay. Each try is an entry in the log. So a client that keeps getting that answer waits for the next.
const (
	paceWindow, paceAfter = 10 * time.Second, 32
	openingAtOnce         = 32
	pacePause             = 250 * time.Millisecond
)

// pacer counts the read-only exports that each client has had in the present window.
type pacer struct {
	mu     sync.Mutex
	since  time.Time
	counts map[pacedClient]int
	// opening has each volume's handshakes take turns. One that runs out of time there has cost the log nothing.
	opening wait.Lines[cluster.VolumeID]
}

type pacedClient struct {
	volume   cluster.VolumeID
	identity string
	process  frontend.Process
}

// open calls a function that makes a client's writer, or returns nil if the client may only read.
func (p *pacer) open(ctx context.Context, who pacedClient, open func() (*Writer, error)) (*Writer, error) {
	if p.count(who, 0) >= paceAfter {
		wait.Sleep(ctx, pacePause)
	}
	w, err := open()
	if w == nil && err == nil {
		p.count(who, 1)
	}
	return w, err
}

func (p *pacer) count(who pacedClient, more int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.since) >= paceWindow {
		p.since, p.counts = time.Now(), map[pacedClient]int{}
	}
	if more > 0 {
		p.counts[who] += more
	}
	return p.counts[who]
}
