package host

import (
	"context"
	"net"

	"golang.org/x/sync/errgroup"
)

// FrontEnd is a protocol's server, and its socket.
type FrontEnd struct {
	Serve    func(context.Context, net.Listener) error
	Listener net.Listener
}

// ServeAll serves until ctx ends, or one of the front ends fails.
func ServeAll(ctx context.Context, frontEnds []FrontEnd) error {
	// Each gets ctx itself, which is what mutes it before its backend stops.
	var group errgroup.Group
	for _, f := range frontEnds {
		group.Go(func() error {
			defer closeFrontEnds(frontEnds)
			return f.Serve(ctx, f.Listener)
		})
	}
	return group.Wait()
}

func closeFrontEnds(frontEnds []FrontEnd) {
	for _, f := range frontEnds {
		_ = f.Listener.Close() // its server may have closed it already
	}
}
