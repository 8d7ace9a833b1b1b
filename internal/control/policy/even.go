package policy

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// Units are placed by what they are promised, but fill as their writers please. So the leader moves data off servers
// that are much fuller than others. Only the disks' fullness starts such a move: a verdict can only hold it back.

const (
	// evenGap is how much fuller than another a server must be, as a part of their disks.
	evenGap = 0.10
	// evenAfter is how long that must last. Reports are not all of one moment, so a burst of writes looks uneven at first.
	evenAfter = 5 * wire.ReportEvery
	// These moves start only while under 1/evenShare of each cap is taken, which leaves the rest to rebuilds.
	evenShare = 4
	// A plan holds up failovers, so it tries evenSources servers at most, and evenTries units of each.
	evenSources, evenTries = 8, 16
	// evenRest is how long a server is left alone once none of its units could go anywhere.
	evenRest = 5 * time.Second
)

// search is how far the units of a full server have been tried.
type search struct {
	next int
	at   time.Duration
}

// leveller is a plan's view of how full the servers are.
type leveller struct {
	*plan
	emptiest *placement.Node
}

// evenOut starts moves from the fullest servers to those that are emptier by evenGap.
func (p *plan) evenOut() {
	l := leveller{plan: p}
	servers := slices.DeleteFunc(p.nodes(cluster.Server), func(n *placement.Node) bool {
		return !p.fit(n) || p.said(n).Capacity <= 0 || !p.well(n.ID)
	})
	targets := slices.DeleteFunc(slices.Clone(servers), func(n *placement.Node) bool { return !p.calm(n.ID) })
	sources := slices.DeleteFunc(l.lastinglyFuller(servers), func(n *placement.Node) bool {
		return p.searches[n.ID].at > p.now || !slack(p.giving[n.ID], p.settings.MovesServer)
	})
	for range evenSources {
		targets = slices.DeleteFunc(targets, l.busy)
		if len(sources) == 0 || len(targets) == 0 || !slack(p.running, p.settings.MovesCluster) {
			return
		}
		fullest := slices.MaxFunc(sources, l.compare)
		l.emptiest = slices.MinFunc(targets, l.compare)
		if l.fullness(fullest, 0) < l.fullness(l.emptiest, 0)+evenGap {
			return
		}
		l.relieve(fullest)
		sources = slices.DeleteFunc(sources, func(n *placement.Node) bool { return n == fullest })
	}
}

func (l leveller) compare(x, y *placement.Node) int {
	return cmp.Compare(l.fullness(x, 0), l.fullness(y, 0))
}

// lastinglyFuller returns the servers that have been evenGap above the emptiest for evenAfter.
func (l leveller) lastinglyFuller(servers []*placement.Node) (fuller []*placement.Node) {
	before := l.fullerSince
	l.fullerSince = map[cluster.NodeID]time.Duration{}
	if len(servers) == 0 {
		return nil
	}
	bar := l.fullness(slices.MinFunc(servers, l.compare), 0) + evenGap
	for _, n := range servers {
		if l.fullness(n, 0) < bar {
			continue
		}
		l.fullerSince[n.ID] = cmp.Or(before[n.ID], l.now)
		if l.now-l.fullerSince[n.ID] >= evenAfter {
			fuller = append(fuller, n)
		}
	}
	return fuller
}

// busy reports whether a server receives too many moves for another of these.
func (l leveller) busy(n *placement.Node) bool {
	return !slack(l.receiving[n.Machine()], l.settings.MovesServer) || !slack(l.rackIn[n.Rack], l.settings.MovesRack)
}

func slack(taken, most int) bool { return taken*evenShare < most }

// fullness returns the part of a server's disk that will be in use once its moves have come in, and so many more bytes.
func (l leveller) fullness(n *placement.Node, more int64) float64 {
	said := l.said(n)
	return float64(said.Used+l.reserved[n.ID]+more) / float64(said.Capacity)
}

// relieve starts one move off a server, of the largest unit that can go. One counts for less if the emptiest
// server has others of its group: otherwise every server would give a new one its part of the same volume.
func (l leveller) relieve(from *placement.Node) {
	sizes := l.measurement(from.ID).bytes
	if sizes == nil {
		return
	}
	var units []*placement.Unit
	var going int64
	worth := map[*placement.Unit]int64{}
	for _, u := range slices.Concat(l.state.Held(from.ID), l.state.DroppedOn(from.ID)) {
		switch {
		case u.Leaving == from.ID && !l.shelved(u) || u.MayDelete(from.ID):
			going += sizes[u.ID]
		case sizes[u.ID] > 0 && l.mayGo(u):
			units, worth[u] = append(units, u), sizes[u.ID]/int64(1+l.siblingsOn(u, l.emptiest.ID))
		}
	}
	slices.SortStableFunc(units, func(x, y *placement.Unit) int { return cmp.Compare(worth[y], worth[x]) })
	first := min(l.searches[from.ID].next, len(units))
	end := min(first+evenTries, len(units))
	for _, u := range units[first:end] {
		if target := l.targetFor(u, from, going, sizes[u.ID]); target != 0 {
			l.spend(u, target)
			r := l.add(u, placement.ActionStartMove, "", "Units move off %s, because %s.", from.Name, tooFull.why)
			r.Start = append(r.Start, placement.Move{Ref: u.Ref(), Target: target, Leaving: from.ID, Cause: placement.MoveEven})
			delete(l.searches, from.ID)
			return
		}
	}
	l.searches[from.ID] = search{next: end}
	if end == len(units) {
		l.searches[from.ID] = search{at: l.now + evenRest}
	}
}

// tooFull is the reason for such a move. One that has begun is finished, so that no byte is copied for nothing.
var tooFull = &departure{cause: placement.MoveEven, due: true, why: "it is much fuller than other servers"}

// mayGo reports whether a unit is at peace, and its primary has time to send it.
func (l leveller) mayGo(u *placement.Unit) bool {
	settled := (u.Target == 0 || l.shelved(u)) && !l.taken[u.ID] && u.AllCurrent() && l.state.CopiesLacking(u) == 0
	sender := l.state.Node(u.Primary)
	idle := slack(l.sending[sender.Machine()], l.settings.MovesServer) && slack(l.rackOut[sender.Rack], l.settings.MovesRack)
	return settled && idle && l.sends(u) && l.well(sender.ID) && l.state.Cooling(u, l.stamp(l.now)) == 0
}

// targetFor returns a server that is emptier by evenGap, and would not become the fuller one, or zero. So no move
// calls for another back. The source is counted without the bytes that are going already.
func (l leveller) targetFor(u *placement.Unit, from *placement.Node, going, size int64) cluster.NodeID {
	before, after := l.fullness(from, -going), l.fullness(from, -going-size)
	return l.allocate().Partner(u.OtherCopies(from.ID), u.Promised(), func(n *placement.Node) bool {
		emptier := l.said(n).Capacity > 0 && l.fullness(n, 0)+evenGap <= before && l.fullness(n, size) <= after
		return emptier && !l.busy(n) && l.calm(n.ID) && l.offered(u, n) && l.state.Movable(u, from.ID, n.ID)
	})
}
