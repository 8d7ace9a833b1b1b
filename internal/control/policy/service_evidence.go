package policy

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// serviceEvidence is the reports, arranged so that each unit takes a few look-ups.
type serviceEvidence struct {
	troubled bool
	// copies has, by NodeID, why a server's copies cannot serve, and routes why gateways may not reach it.
	copies, routes []cause
	// units and volumes have the causes that concern only them, and everywhere one that concerns all.
	units      map[cluster.UnitID]cause
	volumes    map[cluster.VolumeID]cause
	everywhere cause
	// gateways has those that each cause names.
	gateways [causes][]cluster.NodeID
}

func (e *serviceEvidence) cause(u *placement.Unit) cause {
	return firstCause(e.ofCopies(u), e.units[u.ID], e.volumes[u.ID.Volume()], e.everywhere)
}

// ofCopies takes one copy for enough: it goes on alone as soon as a request needs that, unless a Wait says otherwise.
func (e *serviceEvidence) ofCopies(u *placement.Unit) cause {
	primary, secondary := e.copies[u.Primary], e.copies[u.Secondary]
	if u.Degraded {
		secondary = primary
	}
	switch {
	case primary == served && e.routes[u.Primary] == noRoute && !u.Degraded && secondary == served && e.routes[u.Secondary] != noRoute:
		return doubtfulRoute // a request may make the secondary take over
	case primary == served:
		return e.routes[u.Primary]
	case secondary == served:
		return e.routes[u.Secondary]
	case primary == silentServers || secondary == silentServers:
		return silentServers
	}
	return firstCause(secondary, primary)
}

func firstCause(all ...cause) (first cause) {
	for _, c := range all {
		if c != served && (first == served || c < first) {
			first = c
		}
	}
	return first
}

func (b *Brain) gatherEvidence(waits []Wait) *serviceEvidence {
	size := len(b.state.Nodes()) + 1
	e := &serviceEvidence{copies: make([]cause, size), routes: make([]cause, size),
		units: map[cluster.UnitID]cause{}, volumes: map[cluster.VolumeID]cause{}}
	for _, n := range b.nodes(cluster.Server) {
		switch said, fresh := b.report(n); {
		case n.Failed || said.DiskFailed || said.DiskHung:
			e.copies[n.ID] = badDisks
		case !fresh && n.Down:
			e.copies[n.ID] = noRoute
		case !fresh:
			e.copies[n.ID] = silentServers
		default:
			continue
		}
		e.troubled = true
	}
	surveys := b.surveys(e)
	e.findRoutes(surveys)
	for g, survey := range surveys {
		for _, id := range survey.Stuck {
			e.units[id] = stuck
		}
		if len(survey.Stuck) > 0 {
			e.gateways[stuck] = append(e.gateways[stuck], g)
		}
	}
	for _, w := range waits {
		for _, id := range w.Units {
			e.units[id] = waiting
		}
	}
	b.findStranded(e, surveys)
	for _, v := range b.state.Volumes() {
		if v.SizesUnknown {
			e.volumes[v.ID] = waiting
		}
	}
	e.troubled = e.troubled || e.everywhere != served || len(e.units)+len(e.volumes) > 0
	return e
}

// surveys returns those of the gateways that take clients or have some, and notes what it means that any are missing.
func (b *Brain) surveys(e *serviceEvidence) map[cluster.NodeID]wire.Survey {
	surveys, silent := map[cluster.NodeID]wire.Survey{}, []cluster.NodeID(nil)
	open := false
	for _, g := range b.nodes(cluster.Gateway) {
		e.gateways[noGateway] = append(e.gateways[noGateway], g.ID)
		last, _ := b.matrix.Latest(g.ID)
		switch fresh := b.matrix.Fresh(g.ID); {
		case !fresh && g.Down:
		case !fresh:
			if silent = append(silent, g.ID); last == nil || last.Status.Clients > 0 {
				e.everywhere = silentGateways
			}
		case last.Status.Clients > 0 || g.Fenced == 0 && !g.Draining:
			surveys[g.ID], open = last.Status.Survey, open || g.Fenced == 0
		}
	}
	if e.gateways[silentGateways] = silent; !open && len(silent) > 0 {
		e.everywhere = silentGateways
	} else if !open {
		e.everywhere = noGateway
	}
	return surveys
}

// findRoutes finds the servers that some gateway reaches neither by itself nor through another gateway.
func (e *serviceEvidence) findRoutes(surveys map[cluster.NodeID]wire.Survey) {
	unreached, open := map[cluster.NodeID][]bool{}, 0 // by gateway, then by server
	missedBy := make([]int, len(e.routes))
	for g, survey := range surveys {
		if survey.Fenced {
			continue
		}
		open++
		unreached[g] = make([]bool, len(e.routes))
		for _, id := range survey.Unreached {
			if int(id) < len(e.routes) && !unreached[g][id] {
				unreached[g][id] = true
				missedBy[id]++
			}
		}
	}
	for g, survey := range surveys {
		if !survey.Fenced && len(survey.Unreached) == 0 {
			continue
		}
		ways, doubted := append([]cluster.NodeID{g}, survey.Via...), false
		for id := range e.routes {
			if slices.ContainsFunc(ways, func(via cluster.NodeID) bool { return unreached[via] != nil && !unreached[via][id] }) {
				continue
			}
			e.routes[id], e.troubled, doubted = doubtfulRoute, true, true
			if missedBy[id] == open && open > 0 && e.everywhere == served {
				e.routes[id] = noRoute
			}
		}
		if doubted {
			e.gateways[doubtfulRoute] = append(e.gateways[doubtfulRoute], g)
		}
	}
}

// findStranded finds the volumes with a client on a gateway that is down. That gateway
// may be dead, or may be cut off with its clients and giving them errors.
func (b *Brain) findStranded(e *serviceEvidence, surveys map[cluster.NodeID]wire.Survey) {
	earlier := b.stranded
	b.stranded = map[cluster.NodeID][]wire.Reader{}
	for _, g := range b.nodes(cluster.Gateway) {
		if last, _ := b.matrix.Latest(g.ID); g.Down && !b.matrix.Fresh(g.ID) {
			readers, known := earlier[g.ID]
			if !known && last != nil {
				readers = slices.Clone(last.Status.Survey.Readers)
			}
			b.stranded[g.ID] = readers
		}
	}
	if len(b.stranded) == 0 {
		return
	}
	elsewhere, gateways := map[wire.Reader]bool{}, map[cluster.NodeID]bool{}
	for _, survey := range surveys {
		for _, r := range survey.Readers {
			elsewhere[r] = true
		}
	}
	for g, readers := range b.stranded {
		b.stranded[g] = slices.DeleteFunc(readers, func(r wire.Reader) bool { return elsewhere[r] })
		for _, r := range b.stranded[g] {
			e.volumes[r.Volume], gateways[g] = strandedClient, true
		}
	}
	for _, v := range b.state.Volumes() {
		for _, w := range b.state.Ownership(v.ID).Writers {
			if _, down := b.stranded[w.Gateway]; down && !w.Attach && b.state.Node(w.Gateway).Joined == w.Joined {
				e.volumes[v.ID], gateways[w.Gateway] = strandedClient, true
			}
		}
	}
	e.gateways[strandedClient] = slices.Collect(maps.Keys(gateways))
}
