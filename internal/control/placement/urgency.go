package placement

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// Urgency is how soon a node should be told of some epochs.
type Urgency int

// The urgencies, in rising order.
const (
	NoNews Urgency = iota
	// Elsewhere is for a change to a volume of which a server has no part, or the start of a node with which it shares no unit.
	Elsewhere
	// ForCatalogs is for a change of owner or snapshots. Servers only note it on disk, and the new owner's first write is on its way to them.
	ForCatalogs
	// CanWait is for the news of a failover. The server that asked has the leader's answer, and passes it on
	// to gateways in its replies. When a rack dies, telling everybody else at once would only delay those few.
	// It is also for a verdict on a link, on which only its gateway acts.
	CanWait
	Urgent
)

// canWait reports whether a decision is only about a server's going or coming back, or about one link.
func (d *Decision) canWait() bool {
	if d.Action == ActionDrop && slices.Contains(d.Fact.Names, d.Fact.Other) {
		return false // a copy has dropped itself, so the primary has had no answer
	}
	return slices.Contains([]Action{ActionDegrade, ActionDrop, ActionRejoin, ActionDown, ActionDetour}, d.Action) ||
		d.Action == ActionLift && (d.Verdict == cluster.VerdictDown || d.Verdict == cluster.VerdictLink)
}

// onlyDownServers reports whether an epoch changed nothing but the records of servers that are down. Their copies do not serve yet.
func (s *State) onlyDownServers(c *changed) bool {
	serves := func(id cluster.NodeID) bool { n := s.Node(id); return n.Role != cluster.Server || !n.Down }
	return len(c.units) == 0 && !slices.ContainsFunc(c.nodes, serves)
}

// isStrangersStart reports whether, to a server, an epoch is only the start of a gateway, or of another server that
// is not its partner. When a fleet starts, each would otherwise be told of each.
// A server that gets a request from an unknown gateway fetches the news itself.
// But it would take a gateway for the removed one that had its name, and tell it that it is fenced.
func (s *State) isStrangersStart(c *changed, to *cluster.Node) bool {
	if !c.joined || len(c.nodes) != 1 || len(c.units) > 0 || to.Role != cluster.Server {
		return false
	}
	started := s.Node(c.nodes[0])
	if started.Role == cluster.Gateway {
		return started.Fenced == 0 && !c.nameReused
	}
	return started.ID != to.ID && s.index.server(to.ID).partners[started.ID] == 0
}

// reusesName reports whether one of an epoch's nodes has the name of a removed node.
func (s *State) reusesName(c *changed) bool {
	return slices.ContainsFunc(s.p.Nodes, func(former *Node) bool {
		return former.Removed && slices.ContainsFunc(c.nodes, func(id cluster.NodeID) bool { return s.Name(id) == former.Name })
	})
}

// noteHolders adds a volume's servers to the holders.
func (c *changed) noteHolders(units []*Unit) {
	if c.holders == nil {
		c.holders = map[cluster.NodeID]bool{}
	}
	for _, u := range units {
		for _, id := range slices.Concat(u.Holders(), u.Retained(), u.Dropped) {
			c.holders[id] = true
		}
	}
}

// noteUnsettled takes a unit before and after a change, and its servers.
func (c *changed) noteUnsettled(was, now *cluster.Unit, servers []cluster.NodeID) {
	if c.unsettled == nil {
		c.unsettled = map[cluster.NodeID]bool{}
	}
	for _, id := range servers {
		deposed := was.Primary == id && now.Primary != id
		if deposed || !was.Current(id) || !now.Current(id) {
			c.unsettled[id] = true
		}
	}
}

// CanWait reports whether some epochs follow since, and all can wait. If so, it returns the few nodes to which they may still be urgent.
func (s *State) CanWait(since cluster.Epoch) (but []cluster.NodeID, can bool) {
	if s.needsFull(since) || since < s.GapEnd() {
		return nil, false
	}
	epochs := s.history.epochsAfter(since)
	for _, c := range epochs {
		if !c.canWait {
			return nil, false
		}
		but = slices.AppendSeq(append(but, c.nodes...), maps.Keys(c.unsettled))
	}
	return but, len(epochs) > 0
}

// Urgency returns the highest of the epochs after since. It may be above NoNews although the delta is empty.
func (s *State) Urgency(n *cluster.Node, since cluster.Epoch) (highest Urgency) {
	if s.needsFull(since) || since < s.GapEnd() {
		return Urgent
	}
	// A secondary has asked for nothing, and must know if it has become current, or stale.
	follows := func(id cluster.UnitID) bool { u := s.Unit(id); return u == nil || u.Primary != n.ID }
	for _, c := range s.history.epochsAfter(since) {
		mustKnow := c.unsettled[n.ID] && slices.ContainsFunc(c.byServer[n.ID], follows)
		switch {
		case s.isStrangersStart(c, n):
			highest = max(highest, Elsewhere)
		case c.canWait && !slices.Contains(c.nodes, n.ID) && !mustKnow:
			highest = CanWait
		case c.settings || c.managers || c.revoked || c.groups || len(c.nodes) > 0 || c.concernsShards(n),
			len(c.volumes) > 0 && (n.Role != cluster.Server || c.holders[n.ID]),
			n.Role == cluster.Server && len(c.byServer[n.ID])+len(c.fences) > 0,
			n.Role != cluster.Server && len(c.units) > 0:
			return Urgent
		case n.Role == cluster.Server && (len(c.owners) > 0 || c.holders[n.ID]):
			highest = max(highest, ForCatalogs)
		case n.Role == cluster.Server && len(c.volumes)+len(c.snapshots) > 0,
			n.Role != cluster.Server && len(c.owners) > 0: // a claim that waits for it says so
			highest = max(highest, Elsewhere)
		}
	}
	return highest
}

// UnitsChanged counts the changes of units after since that a node is to be told of. It is zero for a full delta.
func (s *State) UnitsChanged(n *cluster.Node, since cluster.Epoch) (count int) {
	if s.needsFull(since) {
		return 0
	}
	for _, c := range s.history.epochsAfter(since) {
		if n.Role == cluster.Server {
			count += len(c.byServer[n.ID])
		} else {
			count += len(c.units)
		}
	}
	return count
}

// KnowsItsUnits reports whether a server that has applied an epoch is to be told of no later change of a unit.
// It gets no delta for the others' epochs, so it may stay behind those for good.
func (s *State) KnowsItsUnits(server *cluster.Node, applied cluster.Epoch) bool {
	return !s.needsFull(applied) && applied >= s.GapEnd() && s.UnitsChanged(server, applied) == 0
}

// DeltaUnits returns about how many units a node's Delta has, without making that.
func (s *State) DeltaUnits(n *cluster.Node, since cluster.Epoch) int {
	switch {
	case !s.needsFull(since):
		return s.UnitsChanged(n, since)
	case n.Role == cluster.Server:
		return s.Load(n.ID).Copies
	}
	return s.index.units
}
