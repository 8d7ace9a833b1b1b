package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// Why two processes in one server's name do not both serve a unit, as long as each gateway has only one.
//
// An only copy asks nobody before it answers. If a second process joins in its
// server's name, say from a clone of the machine, the first goes on answering
// any gateway that is cut off with it. So unless the first is known to have
// ended, the unit is contested: nobody else serves it until every gateway has
// heard of the second process. A gateway then takes no more answers from the
// first, and names the second in its requests, which the first refuses. Only
// then does the second ask the gateways for writes that it lacks.
//
// Only the first process's own record of its stop shows that it has ended. A clone can have
// the same address, directory, machine ID and firmware UUID, so none of those tells it from a reboot.
//
// A copy of a pair needs its partner's consent, which the partner gives to one process at a time, and never
// to one that it knows to be replaced. So a pair is contested only if both servers may have two processes,
// and the earlier of this server's is not known to have heard of the later of its partner's.
// Of three copies, any two such are enough: the two earlier processes may still go by a record in which they are a pair.

// Heard is what the leader has learnt from the nodes' reports.
type Heard struct {
	// Servers have applied the epoch GapEnd, and so hold nothing from a lost end of the log.
	Servers []cluster.NodeID `cbor:",omitempty"`
	GapEnd  cluster.Epoch    `cbor:"Leap,omitempty"`
	// Gateways is an epoch that every gateway has applied.
	Gateways cluster.Epoch `cbor:",omitempty"`
	// Informed servers have applied the epoch Overlap. Entries before format 5 have neither.
	Informed []cluster.NodeID `cbor:",omitempty"`
	Overlap  cluster.Epoch    `cbor:",omitempty"`
}

func (t *txn) heard(h *Heard) error {
	for _, id := range h.Servers {
		if n := t.Node(id); n != nil && h.GapEnd == t.GapEnd() {
			n.Unheard = false
			t.setMayBeAhead(n, false)
		}
	}
	if !t.before(6) {
		t.close()
	}
	for _, id := range h.Informed {
		if n := t.Node(id); n != nil {
			n.Informed = max(n.Informed, h.Overlap)
		}
	}
	for _, n := range t.p.Nodes {
		if n.Contests && n.Overlap <= h.Gateways {
			t.endContest(n, h.Gateways)
		}
	}
	return nil
}

// mayOverlap reports whether the server's last process may still run beside the one that joins.
func (t *txn) mayOverlap(n *Node, j *wire.Join) bool {
	if n.Role != cluster.Server || n.Boot == 0 || j.Stopped == n.Boot {
		return false
	}
	if t.before(5) { // the same directory, machine and address passed for a reboot
		return j.Directory != 0 && (j.Addr != n.Addr || n.Directory != 0 && n.Directory != j.Directory)
	}
	return true
}

// Knows returns an epoch that the node's process is known to have applied.
func (n *Node) Knows() cluster.Epoch { return max(n.Joined, n.Informed) }

// contest holds back the units that the server's last process may go on
// serving, and returns how many. That process had applied the epoch known.
func (t *txn) contest(n *Node, known cluster.Epoch) (contested int) {
	n.Overlap = t.p.Epoch
	overlapsSince := func(id cluster.NodeID) bool { return t.Node(id).Overlap > known }
	for _, u := range t.Held(n.ID) {
		switch {
		case u.Degraded && u.Primary == n.ID, u.Current(n.ID) && slices.ContainsFunc(u.OtherCurrent(n.ID), overlapsSince):
			t.edit(u, func() { u.Rival = t.p.Epoch })
			n.Contests = true
			contested++
		case u.Target == n.ID:
			t.edit(u, func() {}) // no request that is on its way may make the last process's copy the only one
		}
	}
	return contested
}

func (t *txn) endContest(n *Node, heard cluster.Epoch) {
	n.Contests = false
	for _, u := range t.Held(n.ID) {
		if u.Contested() && u.Rival <= heard {
			t.edit(u, func() { u.Rival = 0 })
		}
	}
	t.decideAbout(n, ActionJoin, fact.Fact{Kind: fact.HeardByAll, Count: len(t.touched)})
}

// Gateways returns the gateways that are not removed.
func (s *State) Gateways() []*Node {
	return slices.DeleteFunc(slices.Clone(s.p.Nodes), func(n *Node) bool { return n.Role != cluster.Gateway || n.Removed })
}

// doubt says what accepting a server's current copy may lose, if the unit
// waits for a node that has not been heard. Otherwise it returns "".
func (s *State) doubt(u *Unit, server cluster.NodeID) fact.Kind {
	switch {
	case !u.Current(server):
	case u.Contested():
		return fact.RisksEarlierProcess
	case slices.ContainsFunc(u.OtherCurrent(server), s.isUnheard):
		return fact.RisksOldManagers
	}
	return ""
}

// learnerAhead returns a stale copy or a move's target that may have been counted in a lost end of the log, or zero.
func (s *State) learnerAhead(u *Unit) cluster.NodeID {
	for _, id := range u.Holders() {
		if !u.Current(id) && s.Node(id).MayBeAhead {
			return id
		}
	}
	return 0
}

func (s *State) isUnheard(id cluster.NodeID) bool { return s.Node(id).Unheard }
