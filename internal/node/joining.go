package node

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/gateway"
)

// joinWait is how long a client waits for a gateway that has only just started.
const joinWait = 10 * time.Second

var errNotJoined = fmt.Errorf("%w: this gateway has not reached the managers' leader since it started; see `causeway status`, and try again", frontend.ErrUnsettled)

// joining is a gateway's frontend.Backend from before it has joined. Until then it
// knows no volumes, and "no such export" would be untrue.
type joining struct {
	joined  chan struct{} // closed once backend is set
	backend *gateway.Gateway
	// stopping is closed when the process ends.
	stopping <-chan struct{}
}

func newJoining(ctx context.Context) *joining {
	return &joining{joined: make(chan struct{}), stopping: ctx.Done()}
}

func (j *joining) serve(b *gateway.Gateway) {
	j.backend = b
	close(j.joined)
}

func (j *joining) await() bool {
	select {
	case <-j.joined:
		return true
	case <-j.stopping:
	case <-time.After(joinWait):
	}
	return false
}

func (j *joining) advertised(local netip.AddrPort) netip.AddrPort {
	if !j.await() {
		return local // and List hangs up
	}
	return j.backend.Advertised(local)
}

// List implements frontend.Backend.
func (j *joining) List(client frontend.ClientInfo) []string {
	if !j.await() {
		client.Session.HangUp()
		return nil
	}
	return j.backend.List(client)
}

// Open implements frontend.Backend.
func (j *joining) Open(ctx context.Context, name string, client frontend.ClientInfo) (frontend.Export, error) {
	if !j.await() {
		return nil, errNotJoined
	}
	return j.backend.Open(ctx, name, client)
}
