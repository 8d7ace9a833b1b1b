package member

import (
	"context"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// meter counts this node's share of what a server's port carries. If it has a share, it also tries the port with a new connection.
func (m *Member) meter(ctx context.Context, _ cluster.Identity, q wire.Meter) (a wire.Metered, code wire.Code) {
	n := m.View().Node(q.Node)
	if n == nil {
		return a, wire.Busy
	}
	began, read := time.Now(), m.cfg.Link.Meter(n.Name)
	wait.Sleep(ctx, q.For-q.Quick)
	ctx, cancel := context.WithTimeout(ctx, q.Quick)
	defer cancel()
	a.Quick = read().Busier() > 0 && m.peer(n.Name).Listens(ctx)
	<-ctx.Done()
	traffic := read()
	a.In, a.Out, a.Took = int64(traffic.In), int64(traffic.Out), time.Since(began)
	return a, wire.OK
}
