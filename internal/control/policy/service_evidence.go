package policy

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// serviceEvidence is the reports, arranged so that each unit takes a few look-ups.
type serviceEvidence struct {
	state    *placement.State
	troubled bool
	// copies has, by NodeID, why a server's copies cannot serve. A server that reports has a route to every gateway that does, if only through the leader, unless either is SmallOnly.
	copies []cause
	// full is set, by NodeID, for the servers that say so.
	full []bool
	// justStarted is set, by NodeID, for the servers whose new processes have yet to report. Their copies may have yet to meet their partners.
	justStarted []bool
	// units and volumes have the causes that concern only them, and everywhere one that concerns all.
	units      map[cluster.UnitID]cause
	volumes    map[cluster.VolumeID]cause
	everywhere cause
	// unreadable has the archives' sets with too many shards on servers that are out.
	unreadable placement.Unreadable
	// gateways has those that each cause names.
	gateways [causes][]cluster.NodeID
}

func (e *serviceEvidence) cause(u *placement.Unit) cause {
	return firstCause(e.ofData(u), e.ofVolume(u.ID.Volume()))
}

// ofData leaves out what befalls only the volume's own clients, since its clones do not depend on those.
func (e *serviceEvidence) ofData(u *placement.Unit) cause {
	ofVolume := e.ofVolume(u.ID.Volume())
	if ofVolume == strandedClient {
		ofVolume = served
	}
	return firstCause(e.ofCopies(u), e.ofStarts(u), e.units[u.ID], ofVolume, e.everywhere, e.ofParent(u))
}

// ofStarts stands in for the waits that a server lists in its first report.
func (e *serviceEvidence) ofStarts(u *placement.Unit) cause {
	for i := range u.CurrentCount() {
		if e.justStarted[copyAt(u, i)] {
			return comparing
		}
	}
	return served
}

// ofParent takes a clone's unit to need its parent's until the volume is flat: no report says what has been overwritten.
func (e *serviceEvidence) ofParent(u *placement.Unit) cause {
	parent := e.state.InheritedBy(u)
	if parent == nil {
		if len(e.unreadable) > 0 && e.state.InheritsUnreadable(u, e.unreadable) {
			return archiveUnserved
		}
		return served
	}
	switch c := e.ofData(parent); {
	case c == served:
		return served
	case c.unknown():
		return parentUnknown
	}
	return parentUnserved
}

// ofCopies takes one copy for enough: it goes on alone as soon as a request needs that, unless a Wait says otherwise.
func (e *serviceEvidence) ofCopies(u *placement.Unit) cause {
	if e.copies[u.Primary] == served {
		return served
	}
	all := make([]cause, 0, cluster.MaxCopies)
	for i := range u.CurrentCount() {
		all = append(all, e.copies[copyAt(u, i)])
	}
	for _, best := range [...]cause{served, silentServers, smallPackets} {
		if slices.Contains(all, best) {
			return best
		}
	}
	return firstCause(all...)
}

func firstCause(all ...cause) (first cause) {
	for _, c := range all {
		if c != served && (first == served || c < first) {
			first = c
		}
	}
	return first
}

func (b *Planner) gatherEvidence(waits []Wait) *serviceEvidence {
	size := len(b.state.Nodes()) + 1
	e := &serviceEvidence{state: b.state, copies: make([]cause, size), full: make([]bool, size), justStarted: make([]bool, size),
		units: map[cluster.UnitID]cause{}, volumes: map[cluster.VolumeID]cause{}}
	for _, n := range b.nodes(cluster.Server) {
		said, fresh := b.report(n)
		e.full[n.ID] = said.Full
		switch {
		case n.Failed || said.DiskFailed || said.DiskHung:
			e.copies[n.ID] = badDisks
		case b.gone(n):
			e.copies[n.ID] = noRoute
		case !fresh:
			last, _ := b.matrix.Latest(n.ID)
			e.copies[n.ID], e.justStarted[n.ID] = silentServers, last != nil && last.Joined != n.Joined
		default:
			continue
		}
		e.troubled = true
	}
	e.findUnreadable()
	reachabilityReports := b.reachabilityReports(e)
	b.findSmallOnly(e, reachabilityReports)
	for g, reachability := range reachabilityReports {
		for _, id := range reachability.Stuck {
			e.units[id] = stuck
		}
		if len(reachability.Stuck) > 0 {
			e.gateways[stuck] = append(e.gateways[stuck], g)
		}
	}
	for _, w := range waits {
		for _, id := range w.Units {
			if w.Comparing && e.units[id] == served {
				e.units[id] = comparing
			} else if !w.Comparing || e.units[id] == stuck {
				e.units[id] = waiting
			}
		}
	}
	b.findStranded(e)
	e.troubled = e.troubled || e.everywhere != served || len(e.units)+len(e.volumes) > 0
	return e
}

// isOut reports whether a server is known to serve nothing.
func (e *serviceEvidence) isOut(id cluster.NodeID) bool {
	return e.copies[id] == badDisks || e.copies[id] == noRoute
}

// findUnreadable walks the sets only if servers of several racks are out, since every set can do without one rack.
func (e *serviceEvidence) findUnreadable() {
	var out []cluster.NodeID
	racks := map[string]bool{}
	for _, n := range e.state.Nodes() {
		if e.isOut(n.ID) && e.state.ShardsOn(n.ID) > 0 {
			out, racks[n.Rack] = append(out, n.ID), true
		}
	}
	if len(racks) > 1 {
		e.unreadable = e.state.UnreadableWithout(out, e.isOut)
	}
}

// findUnsized looks at every volume, so it is only for those who count units. Others ask ofVolume.
func (e *serviceEvidence) findUnsized() {
	for v := range e.state.EachVolume() {
		if v.SizesUnknown {
			e.volumes[v.ID], e.troubled = waiting, true
		}
	}
}

func (e *serviceEvidence) ofVolume(id cluster.VolumeID) cause {
	if v := e.state.Volume(id); v != nil && v.SizesUnknown {
		return waiting
	}
	return e.volumes[id]
}

// findSmallOnly finds the servers that some gateway is not known to reach with packets as large as a request's.
func (b *Planner) findSmallOnly(e *serviceEvidence, inService map[cluster.NodeID]wire.ReachabilityReport) {
	smallOnly := func(id cluster.NodeID) bool {
		last, _ := b.matrix.Latest(id)
		return last != nil && last.SmallOnly
	}
	someGateway := false
	for g := range inService {
		someGateway = someGateway || smallOnly(g)
	}
	for _, s := range b.nodes(cluster.Server) {
		if e.copies[s.ID] == served && (someGateway || smallOnly(s.ID)) {
			e.copies[s.ID], e.troubled = smallPackets, true
		}
	}
}

// reachabilityReports returns those of the gateways that take clients or have some, and notes what it means that any are missing.
func (b *Planner) reachabilityReports(e *serviceEvidence) map[cluster.NodeID]wire.ReachabilityReport {
	reachabilityReports, silent := map[cluster.NodeID]wire.ReachabilityReport{}, []cluster.NodeID(nil)
	open := false
	for _, g := range b.nodes(cluster.Gateway) {
		e.gateways[noGateway] = append(e.gateways[noGateway], g.ID)
		last, _ := b.matrix.Latest(g.ID)
		switch {
		case b.gone(g):
		case !b.matrix.Fresh(g.ID):
			if silent = append(silent, g.ID); last == nil || last.Status.Clients > 0 {
				e.everywhere = silentGateways
			}
		case last.Status.Clients > 0 || g.Fenced == 0 && !g.Draining:
			reachabilityReports[g.ID], open = last.Status.Reachability, open || g.Fenced == 0
		}
	}
	if e.gateways[silentGateways] = silent; !open && len(silent) > 0 {
		e.everywhere = silentGateways
	} else if !open {
		e.everywhere = noGateway
	}
	return reachabilityReports
}
