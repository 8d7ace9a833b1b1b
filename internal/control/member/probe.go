package member

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// witness probes a node on a manager's behalf.
func (m *Member) witness(ctx context.Context, _ cluster.Identity, q wire.Witness) (wire.Witnessed, wire.Code) {
	n := m.View().Node(q.Node)
	if n == nil || n.Removed {
		return wire.Witnessed{}, wire.Busy
	}
	if n.ID == m.joined.ID || m.peer(n.Name).Trickling() {
		return wire.Witnessed{Reached: true}, wire.OK
	}
	start, wait := time.Now(), m.cfg.Link.Stretch(wire.WitnessWait)
	probe, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	// The asker has heard nothing for SuspectAfter, so anything heard from
	// the node within that time shows it to be alive.
	peer := m.peer(n.Name)
	jammed := peer.WatchForQueue(m.View().Settings.SuspectAfter)
	if peer.Reach(probe) || peer.Trickling() || jammed() {
		return wire.Witnessed{Reached: true}, wire.OK
	}
	// If the wait took much too long, this node was itself paused or starved, and the silence proves nothing.
	if ctx.Err() != nil || time.Since(start) > wait+wire.WitnessWait/2 || m.cfg.Link.Stretch(wire.WitnessWait) > wait {
		return wire.Witnessed{}, wire.Busy
	}
	return wire.Witnessed{}, wire.OK
}

// sweep probes the named nodes. The link layer's news then causes a report.
func (m *Member) sweep(_ context.Context, _ cluster.Identity, q wire.Sweep) (struct{}, wire.Code) {
	v := m.View()
	var names []string
	for _, id := range q.Nodes {
		if n := v.Node(id); n != nil && !n.Removed && id != m.joined.ID {
			names = append(names, n.Name)
			if p := m.peer(n.Name); p.Cell() != cluster.Up {
				p.Probe() // by any route, so that NoRoute means something
			}
		}
	}
	if len(names) > 0 {
		m.cfg.Link.Sweep(names...)
	} else {
		m.Report()
	}
	return struct{}{}, wire.OK
}
