package gateway

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A gateway tells the managers which units its requests are stuck on. It need not test its routes to the idle ones:
// a link may pass through any nodes, so a gateway and a server that both reach the leader also reach each other.
// The member package looks for signs that only small packets do.

const (
	// stuckLasts is how long a unit counts as stuck after its requests have failed.
	stuckLasts = 2 * grace
	// After manyAttempts a piece is looking for a route, and not waiting its turn.
	manyAttempts = 8
)

func (g *Gateway) status() wire.Status {
	status := wire.Status{Clients: int(g.pipeline.counts.clients.Load()) + g.attached.accesses.busy(), Traffic: g.pipeline.traffic.Summary()}
	status.Slow = g.routes.speed.Finding()
	status.Reachability.Stuck = forReport(append(g.attached.stuckUnits(), g.stuck.find(g.dispatcher)...))
	reachability := &status.Reachability
	note := func(list *[]wire.User, h holder, process cluster.Nonce, listed bool) {
		if listed && len(*list) < wire.MaxReported {
			user := wire.UserOf(h.volume, h.identity)
			user.Process = process
			*list = append(*list, user)
		}
	}
	for _, at := range g.attached.all() {
		note(&reachability.Users, at.holder, at.process, true)
		note(&reachability.Silent, at.holder, at.process, at.idle)
	}
	for _, e := range g.connections.all() {
		h := holder{e.who.identity(), e.volume.ID}
		note(&reachability.Users, h, 0, e.writer == nil || !e.writer.inLog())
		note(&reachability.Silent, h, 0, e.writer != nil && !e.session.Answers())
	}
	return status
}

func (w *Writer) inLog() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.holds
}

// stuckFlows remembers the flows that stand still, so that one whose client
// tries again after an error does not seem to have recovered.
type stuckFlows map[*flow]stuckFlow

type stuckFlow struct {
	unit    cluster.UnitID
	answers uint64
	until   time.Time
}

// find returns the units that are stuck. A piece that waits its turn in a flow which moves is not.
// The dispatcher's lock guards the map.
func (stuck stuckFlows) find(d *dispatcher) (units []cluster.UnitID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(stuck, func(f *flow, s stuckFlow) bool { return f.answers != s.answers || now.After(s.until) })
	for p := range d.pieces.all() {
		if p.awaitsCopy { // it has met a bad block, and the unit serves its other requests
			continue
		}
		f, limit := p.flow, min(grace, p.timeout()/2)
		if p.forwarded() { // its deadline is only this gateway's turn, and its sender knows how long it has waited
			limit = grace
		}
		_, known := stuck[f]
		if known || now.Sub(p.began) >= limit && (now.Sub(f.movedAt) >= limit || p.attempt >= manyAttempts) {
			stuck[f] = stuckFlow{p.io.Unit, f.answers, now.Add(stuckLasts)}
		}
	}
	for _, s := range stuck {
		units = append(units, s.unit)
	}
	return forReport(units)
}

// forReport sorts the units in place, and returns as many different ones as a reachability report holds.
func forReport(units []cluster.UnitID) []cluster.UnitID {
	slices.Sort(units)
	units = slices.Compact(units)
	return units[:min(len(units), wire.MaxReported)]
}
