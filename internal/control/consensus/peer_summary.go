package consensus

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// peerSummary sums up the answers to hello: what this manager and those that it has heard from hold.
type peerSummary struct {
	log    cluster.Nonce
	roster roster // the newest
	term   Term   // the highest
	// last is the end of the best log among voters: nobody else could ever deliver it.
	last position
	// Names of the members that are unheard, hold another cluster's log, found
	// rot, have nothing, or were told of other founders.
	missing, foreign, damaged, empty, dissenting []string
}

func (n *Node) peerSummary() peerSummary {
	self := n.standing()
	all := maps.Clone(n.recovery.heard)
	all[n.cfg.Self.Name] = &self
	c := peerSummary{log: n.logID, roster: self.Roster}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		s := all[name]
		if c.log = cmp.Or(c.log, s.Log); s.Log == c.log && s.Roster.Index > c.roster.Index {
			c.roster = s.Roster
		}
	}
	// The newest roster in reach may still be old, and the managers that were added since may be all that have the
	// log's end. So those in the settings must answer too, unless the roster knows that they were removed.
	members := slices.Clone(c.roster.Members)
	for _, a := range n.cfg.Managers {
		if c.roster.find(a.Name) < 0 && !slices.Contains(c.roster.Former, a.Name) {
			members = append(members, Member{Address: a})
		}
	}
	for _, m := range members {
		s := all[m.Name]
		switch {
		case s == nil:
			n.learn(m.Address)
			c.missing = append(c.missing, m.Name)
			continue
		case s.Log != 0 && s.Log != c.log:
			c.foreign = append(c.foreign, m.Name)
			continue
		case s.Damaged:
			c.damaged = append(c.damaged, m.Name)
		case s.Last.Index == 0:
			c.empty = append(c.empty, m.Name)
			if !slices.Equal(s.Roster.voters(), c.roster.voters()) {
				c.dissenting = append(c.dissenting, m.Name)
			}
		}
		c.term = max(c.term, s.Term)
		if !m.Learner && c.last.less(s.Last) {
			c.last = s.Last
		}
	}
	return c
}
