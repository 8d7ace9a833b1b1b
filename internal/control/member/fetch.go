package member

import (
	"context"

	"golang.org/x/time/rate"

	"causeway/internal/cluster"
)

// The managers tell servers of a gateway's start at leisure, so that many starts share one delta. A server that the
// gateway calls before then asks for its delta. It refuses the gateway until it has that, so only time is at stake.

// Caller is View().Named for a node that has just called. If the view lacks that node, the member fetches the news.
// Caller does not wait for that.
func (m *Member) Caller(name string) *cluster.Node {
	n := m.View().Named(name)
	if n == nil {
		m.strangerCalled.Fire()
	}
	return n
}

// fetch makes an urgent watch when a stranger has called. It leaves the standing watch alone, which may be in the
// middle of a large delta. A stranger that calls while it is busy is refused, and calls again.
func (m *Member) fetch(ctx context.Context, manager string) {
	limit := rate.NewLimiter(m.watchPace(manager))
	for limit.Wait(ctx) == nil {
		select {
		case <-m.strangerCalled.Next():
		case <-ctx.Done():
			return
		}
		seen := cluster.Epoch(m.seen.Load())
		if d, _ := m.poll(ctx, manager, seen, true); d != nil { // the standing watch reports any lasting error
			m.offer(ctx, d, seen)
		}
		pace, _ := m.watchPace(manager)
		limit.SetLimit(pace)
	}
}
