package member

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// meter counts this node's share of what a machine's port carries. If it has a share, it also tries the port with a new connection.
func (m *Member) meter(ctx context.Context, _ cluster.Identity, q wire.Meter) (wire.Metered, wire.Code) {
	if q.Node == 0 {
		read := m.startMeter("")
		wait.Sleep(ctx, q.For)
		return read(), wire.OK
	}
	n := m.View().Node(q.Node)
	if n == nil {
		return wire.Metered{}, wire.Busy
	}
	var names []string
	for _, server := range onePerProcess(m.View().Neighbours(n)) {
		names = append(names, server.Name)
	}
	read := m.startMeter(names...)
	wait.Sleep(ctx, q.For-q.Quick)
	ctx, cancel := context.WithTimeout(ctx, q.Quick)
	defer cancel()
	soFar := read()
	quick := soFar.In+soFar.Out > 0 && m.peer(n.Name).Listens(ctx)
	<-ctx.Done()
	a := read()
	a.Quick = quick
	return a, wire.OK
}

// onePerProcess keeps the first server of each. A meter counts all of its process's connections.
func onePerProcess(servers []*cluster.Node) []*cluster.Node {
	seen := map[string]bool{}
	return slices.DeleteFunc(servers, func(n *cluster.Node) (repeats bool) {
		process := cluster.ProcessOf(n.Name)
		repeats, seen[process] = seen[process], true
		return repeats
	})
}

// startMeter is link.Node.Meter for the sum of several nodes.
func (m *Member) startMeter(names ...string) func() wire.Metered {
	began := time.Now()
	var meters []func() link.Traffic
	for _, name := range names {
		meters = append(meters, m.cfg.Link.Meter(name))
	}
	return func() (sum wire.Metered) {
		for _, read := range meters {
			traffic := read()
			sum.In, sum.Out = sum.In+int64(traffic.In), sum.Out+int64(traffic.Out)
		}
		sum.Took = time.Since(began)
		return sum
	}
}

// NeighboursRate returns the bytes a second that the other processes on this machine carry in the busier direction, over
// some time from now. It fails unless all that are not down answer, since any of them may be the one that fills the port.
func (m *Member) NeighboursRate(ctx context.Context, over time.Duration) (float64, error) {
	v := m.View()
	own := cluster.ProcessOf(m.cfg.Self.Name)
	neighbours := onePerProcess(slices.DeleteFunc(v.Neighbours(v.Node(m.joined.ID)), func(n *cluster.Node) bool {
		return n.Down || cluster.ProcessOf(n.Name) == own
	}))
	answers := make([]wire.Metered, len(neighbours))
	var asking errgroup.Group
	for i, n := range neighbours {
		asking.Go(func() (err error) {
			answers[i], err = link.Ask[wire.Meter, wire.Metered](ctx, m.peer(n.Name), wire.KindMeter, wire.Meter{For: over})
			return err
		})
	}
	err := asking.Wait()
	var in, out float64
	for _, a := range answers {
		seconds := max(a.Took, over).Seconds()
		in, out = in+float64(a.In)/seconds, out+float64(a.Out)/seconds
	}
	return max(in, out), err
}
