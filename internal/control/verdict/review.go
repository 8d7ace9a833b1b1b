package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// A link verdict is lifted lingerPerLink later for each other link verdict that stands, up
// to maxLinger times Settings.Calm. So a single link is cleared as soon as it is calm,
// while hundreds that flap slowly do not fill the log.
const (
	lingerPerLink = 100 * time.Millisecond
	maxLinger     = 4
)

// record is what this term knows of a committed verdict.
type record struct {
	verdict cluster.Verdict
	// changedAt is when it was first seen as it is now.
	changedAt time.Duration
	// possibleAt is when the fault last may have been there, and doubtAt when that last
	// rested on new or unknown cells. A settled cell clears only after a calm time, but
	// those clear at once, so the calm time runs from doubtAt.
	possibleAt, doubtAt time.Duration
	// partAt is when each node that it names may last have been part of it.
	partAt map[cluster.NodeID]time.Duration
	// inherited is set if an earlier term gave the verdict.
	inherited bool
	cleared   bool // in the last round
}

func sameNodes(a, b cluster.Verdict) bool {
	return slices.Equal(a.Servers, b.Servers) && slices.Equal(a.Gateways, b.Gateways)
}

func (r *round) record(key Key, v cluster.Verdict) *record {
	rec := r.records[key]
	if rec == nil {
		rec = &record{possibleAt: r.now, doubtAt: r.now, partAt: map[cluster.NodeID]time.Duration{}, inherited: !r.Ready}
		r.records[key] = rec
	}
	if !sameNodes(rec.verdict, v) {
		rec.verdict.Servers, rec.verdict.Gateways = slices.Clone(v.Servers), slices.Clone(v.Gateways)
		rec.changedAt = r.now
		rec.includes(v, r.now)
	}
	return rec
}

// includes notes that the nodes which a verdict names may be part of the fault now.
func (rec *record) includes(v cluster.Verdict, now time.Duration) {
	for _, id := range slices.Concat(v.Servers, v.Gateways) {
		rec.partAt[id] = now
	}
}

// review says what has become of each committed verdict that is about cuts.
func (r *round) review() {
	maps.DeleteFunc(r.records, func(k Key, _ *record) bool { _, ok := r.index[k]; return !ok })
	links := 0
	for _, v := range r.standing {
		if v.Kind == cluster.VerdictLink {
			links++
		}
	}
	for i, v := range r.standing {
		key := KeyOf(v)
		server, gateway := r.m.Node(key.Server), r.m.Node(key.Gateway)
		if key.Server != 0 && server == nil || key.Gateway != 0 && gateway == nil {
			if r.Ready {
				r.Standing[i] = Review{State: Cleared, Reason: "A node that it names has been removed."}
			}
			continue
		}
		if v.Kind == cluster.VerdictDown || v.Kind == cluster.VerdictSlow {
			continue
		}
		rec, review := r.record(key, v), &r.Standing[i]
		// A down node's links are unknown, and unknown is not healthy.
		possible := r.down.has(server) || r.down.has(gateway) || r.bears(r.possible, v, server, gateway)
		sure := r.bears(r.sure, v, server, gateway)
		if possible {
			rec.possibleAt = r.now
			if !sure {
				rec.doubtAt = r.now
			}
		}
		rec.includes(r.extent(v, sure, server, gateway), r.now)
		var linger time.Duration
		if v.Kind == cluster.VerdictLink {
			linger = min(time.Duration(links-1)*lingerPerLink, maxLinger*r.settings.Calm)
		}
		switch dead := r.explainedByDeath(v, rec, server, gateway); {
		case dead != nil:
			review.State, review.Reason = Cleared, dead.Name+" went down as the link failed, which accounts for that."
		case sure && (v.Kind == cluster.VerdictAmbiguous || r.isActive(server, gateway)):
			review.State = Holds
		case !sure && !possible && r.Ready && r.now-rec.doubtAt >= r.settings.Calm && r.now-rec.possibleAt >= linger:
			review.State, review.Reason = Cleared, r.explainCleared(v, server, gateway)
		}
		if review.State == Cleared && !rec.cleared && v.Kind != cluster.VerdictLink {
			r.ended = append(r.ended, ending{v, r.now})
		}
		rec.cleared = review.State == Cleared
	}
}

// bears reports whether a reading still shows a verdict's fault, or a wider one that includes it.
func (r *round) bears(s *shape, v cluster.Verdict, server, gateway *matrix.Node) bool {
	switch {
	case server != nil && gateway != nil:
		return s.cut(server, gateway)
	case server != nil:
		return s.heavy.has(server)
	case gateway != nil:
		return s.heavy.has(gateway)
	}
	held := func(id cluster.NodeID) bool { return s.held.has(r.m.Node(id)) }
	return slices.ContainsFunc(v.Servers, held) || slices.ContainsFunc(v.Gateways, held)
}

// extent returns the nodes that may still be part of a verdict's fault. While the fault is in doubt, all of its own may.
func (r *round) extent(v cluster.Verdict, sure bool, server, gateway *matrix.Node) cluster.Verdict {
	switch {
	case !sure || v.Kind == cluster.VerdictLink:
		return v
	case v.Kind == cluster.VerdictAmbiguous:
		// Of outages too brief for a sweep, a node shows only the few on its busy links. One to a held node keeps it.
		held, misses := r.possible.held, r.possible.count(r.possible.held)
		return verdictOn(v.Kind, r.members(r.live.where(func(side matrix.Side, i int) bool {
			return held[side].Has(i) || misses[side][i] > 0 && !r.possible.blamed[side].Has(i)
		}))...)
	}
	return r.blame(r.possible, cmp.Or(server, gateway))
}

// explainedByDeath returns the end of a link that is down, if it did not outlive the link's verdict by a
// window. A blip and then that death look like one long fault, and no report could correct it until the node's return.
func (r *round) explainedByDeath(v cluster.Verdict, rec *record, server, gateway *matrix.Node) *matrix.Node {
	if v.Kind != cluster.VerdictLink || rec.inherited {
		return nil
	}
	for _, n := range []*matrix.Node{server, gateway} {
		if r.down.has(n) && r.silent(n) && n.At < rec.changedAt+r.settings.Window {
			return n
		}
	}
	return nil
}

// isActive reports whether a link is bad at this moment, or a node misses many.
func (r *round) isActive(server, gateway *matrix.Node) bool {
	if server != nil && gateway != nil {
		return r.active.cut(server, gateway)
	}
	n := cmp.Or(server, gateway)
	return r.activeCuts(n, r.live) >= r.many[n.Side]
}

// activeCuts counts the given gateways, or the given servers' machines, that n misses at this moment.
func (r *round) activeCuts(n *matrix.Node, among nodeSet) int {
	far := n.Side.Other()
	missed := among.where(func(side matrix.Side, i int) bool { return side == far && r.active.cut(n, r.nodes[far][i]) })
	return r.size(missed, far)
}

func (r *round) explainCleared(v cluster.Verdict, server, gateway *matrix.Node) string {
	switch {
	case v.Kind == cluster.VerdictLink:
		return fmt.Sprintf("The link between %s and %s has been calm for %v.", server.Name, gateway.Name, r.settings.Calm)
	case server != nil:
		return fmt.Sprintf("%s no longer misses many gateways, and has not for %v.", server.Name, r.settings.Calm)
	case gateway != nil:
		return fmt.Sprintf("%s no longer misses many servers, and has not for %v.", gateway.Name, r.settings.Calm)
	}
	return "The held nodes no longer show a many-to-many cut."
}
