package verdict

import (
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// cover is what the verdicts that will stand after this round account for.
type cover struct{ held, blamed nodeSet }

func (c cover) link(server, gateway *matrix.Node) bool {
	return c.blamed.has(server) || c.blamed.has(gateway) || c.held.has(server) && c.held.has(gateway)
}

// find fills in the new and pending verdicts, widest first.
func (r *round) find() {
	r.ended = slices.DeleteFunc(r.ended, func(e ending) bool { return r.now-e.at >= r.settings.Window })
	pending := map[Key]time.Duration{}
	wait := func(v cluster.Verdict) {
		key := KeyOf(v)
		since, ok := r.pending[key]
		if !ok {
			since = r.now
		}
		pending[key] = since
		r.Pending = append(r.Pending, Pending{v, max(0, since+r.settings.Window-r.now)})
	}
	c := cover{held: r.findHold(wait), blamed: r.newSet()}

	for _, side := range sides {
		for i, n := range r.nodes[side] {
			if r.live.has(n) && !c.held.has(n) {
				c.blamed[side].Put(i, r.findBlame(n, wait))
			}
		}
	}

	// A node that misses several held ones is most likely about to join them.
	held := r.live.without(r.live.without(c.held).without(r.sure.held).without(r.possible.held))
	toHeld := sync.OnceValue(func() tally { return r.possible.count(held) })
	joins := func(n, far *matrix.Node) bool { return held.has(far) && toHeld()[n.Side][n.Index] > 1 }

	rows := r.m.Rows()
	r.seen.links(func(i, j int) {
		server, gateway := r.nodes[servers][i], r.nodes[gateways][j]
		if c.link(server, gateway) || !rows[i].Bad.Has(j) {
			return
		}
		if _, ok := r.index[Key{cluster.VerdictLink, server.ID, gateway.ID}]; ok {
			return
		}
		v := verdictOn(cluster.VerdictLink, server, gateway)
		early := joins(server, gateway) || joins(gateway, server)
		if r.sure.link(server, gateway) && r.possible.link(server, gateway) && r.weighed(server) && r.weighed(gateway) && !r.remnant(v) && !early {
			r.New = append(r.New, r.explainLink(server, gateway))
		} else {
			wait(v)
		}
	})
	r.pending = pending
}

// ending is a verdict as it was when it ended.
type ending struct {
	cluster.Verdict
	at time.Duration
}

// remnant reports whether a fault is what is left of a verdict that has just
// ended. Links do not all heal at once, so it must last a window of its own.
func (r *round) remnant(v cluster.Verdict) bool {
	return slices.ContainsFunc(r.ended, func(e ending) bool { return absorbs(e.Verdict, v) })
}

// weighed reports whether enough cells are known to say whether a node misses many.
func (r *round) weighed(n *matrix.Node) bool { return r.sure.heavy.has(n) == r.possible.heavy.has(n) }

// stands returns the position of a committed verdict that this round has not ended.
func (r *round) stands(key Key) (int, bool) {
	at, ok := r.index[key]
	return at, ok && r.Standing[at].State != Cleared && r.Standing[at].State != Superseded
}

// findHold settles or revises the ambiguous verdict, and returns the nodes that it holds.
func (r *round) findHold(wait func(cluster.Verdict)) nodeSet {
	var v cluster.Verdict
	at, stands := r.stands(Key{Kind: cluster.VerdictAmbiguous})
	if stands {
		v = r.standing[at]
	}
	settled := r.anyCut(r.sure.held.common(r.seen.held).common(r.possible.held), r.active.row)
	switch {
	case settled && stands:
		var changed bool
		if v, changed = r.revise(v, r.hold(r.sure), r.hold(r.seen)); changed {
			r.settle(r.explainHold(v))
		}
	case settled:
		v = r.hold(r.seen)
		r.settle(r.explainHold(v))
	case !stands && r.anyCut(r.seen.held, func(i int) matrix.Bits { return r.m.Rows()[i].Bad }):
		wait(r.hold(r.seen))
	}
	held := r.newSet()
	for _, id := range slices.Concat(v.Servers, v.Gateways) {
		if n := r.m.Node(id); n != nil {
			held[n.Side].Put(n.Index, true)
		}
	}
	return held
}

func (r *round) anyCut(among nodeSet, row func(server int) matrix.Bits) bool {
	for i := range among[servers].All() {
		for k, w := range row(i) {
			if w&among[gateways][k] != 0 {
				return true
			}
		}
	}
	return false
}

// findBlame settles or revises the verdict on a node, and reports whether it has one.
func (r *round) findBlame(n *matrix.Node, wait func(cluster.Verdict)) bool {
	at, stands := r.stands(keyOf(blameKind[n.Side], n))
	if !r.seen.blamed.has(n) {
		return stands
	}
	v := r.blame(r.seen, n)
	// Take the reading that is kindest to the node: count only its certain cuts to
	// well-connected nodes, but every possible cut to others.
	settled := r.sure.blamed.has(n) && r.possible.blamed.has(n) && !r.doubtful.has(n) && (stands || r.confirmed(n) && r.ripe(n) && !r.entangled(n)) &&
		r.alone(n.Side, r.activeCuts(n, r.wellConnected(r.possible)), r.possible.shared[n.Side][n.Index]) && !r.remnant(v)
	switch {
	case settled && stands:
		if v, changed := r.revise(r.standing[at], r.blame(r.sure, n), v); changed {
			r.settle(r.explainBlame(v, n))
		}
	case settled:
		r.settle(r.explainBlame(v, n))
	case !stands && slices.ContainsFunc(r.nodes[n.Side.Other()], func(far *matrix.Node) bool { return r.bad(n, far) }):
		wait(v)
	}
	return stands || settled
}

func (r *round) bad(a, b *matrix.Node) bool {
	if a.Side == gateways {
		a, b = b, a
	}
	return r.live.has(a) && r.live.has(b) && r.m.Rows()[a.Index].Bad.Has(b.Index)
}

// revise returns the nodes that a committed verdict should now name, and whether to commit it again. It gains
// nodes at most twice a window, so a storm adds few entries to the log. It loses a node only once even the
// possible reading has left that out for Settings.Calm, so missing reports release nobody.
func (r *round) revise(v, sure, seen cluster.Verdict) (cluster.Verdict, bool) {
	rec := r.records[KeyOf(v)]
	left := func(id cluster.NodeID) bool { return r.now-rec.partAt[id] >= r.settings.Calm }
	shrink := slices.ContainsFunc(v.Servers, left) || slices.ContainsFunc(v.Gateways, left)
	if !shrink && (within(sure, v) || r.now-rec.changedAt < r.settings.Window/2) {
		// The caller may keep a cleared verdict for a while. If the fault comes
		// back then, it takes back the narrower verdicts given in between.
		for i, narrow := range r.standing {
			if r.Standing[i].State != Superseded && absorbs(v, narrow) {
				return v, true
			}
		}
		return v, false
	}
	merge := func(old, seen []cluster.NodeID) []cluster.NodeID {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.DeleteFunc(slices.Clone(old), left), seen))))
	}
	next := seen
	next.Servers = merge(v.Servers, seen.Servers)
	next.Gateways = merge(v.Gateways, seen.Gateways)
	if len(next.Servers) != len(seen.Servers) {
		next.Rack = ""
	}
	if !within(v, next) && v.Kind == cluster.VerdictAmbiguous {
		r.ended = append(r.ended, ending{v, r.now})
	}
	return next, !sameNodes(v, next)
}

// within reports whether b names every node that a does.
func within(a, b cluster.Verdict) bool {
	return subset(a.Servers, b.Servers) && subset(a.Gateways, b.Gateways)
}

func subset(a, b []cluster.NodeID) bool {
	return !slices.ContainsFunc(a, func(id cluster.NodeID) bool { return !names(b, id) })
}

func names(sorted []cluster.NodeID, id cluster.NodeID) bool {
	_, ok := slices.BinarySearch(sorted, id)
	return ok
}

// absorbs reports whether a verdict accounts for a narrower one.
func absorbs(wide, narrow cluster.Verdict) bool {
	w, n := KeyOf(wide), KeyOf(narrow)
	switch {
	case n.Kind == cluster.VerdictDown || n.Kind == cluster.VerdictSlow || n.Kind == cluster.VerdictAmbiguous:
		return false
	case w.Kind == cluster.VerdictAmbiguous:
		return (n.Server == 0 || names(wide.Servers, n.Server)) && (n.Gateway == 0 || names(wide.Gateways, n.Gateway))
	}
	return n.Kind == cluster.VerdictLink && (n.Server == w.Server || n.Gateway == w.Gateway)
}

// settle adds a finding, which supersedes its earlier self and the verdicts that it absorbs.
func (r *round) settle(f Finding) {
	for i, v := range r.standing {
		if (KeyOf(v) == KeyOf(f.Verdict) || absorbs(f.Verdict, v)) && r.Standing[i].State != Superseded {
			r.Standing[i] = Review{State: Superseded}
			f.Replaces = append(f.Replaces, i)
		}
	}
	r.New = append(r.New, f)
}
