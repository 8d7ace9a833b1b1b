package link

import (
	"context"
	"errors"
	"syscall"
)

// Refused reports whether a host answers that nothing listens at an address.
func (n *Node) Refused(ctx context.Context, addr string) bool {
	conn, err := n.network.Dial(ctx, addr)
	if err == nil {
		_ = conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
