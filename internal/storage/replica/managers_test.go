package replica_test

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// managers is the log's side of the protocol, for a list of copies. Its records
// leave Secondary and Degraded unset, so a rule that used them would go wrong.
type managers struct {
	w       *world
	epoch   cluster.Epoch
	record  *replica.Record
	history []*replica.Record
	signed  map[*wire.Signed]*replica.Record
	nodes   [gateway + 1]*cluster.Node
	fence   cluster.Fence
}

// commit changes the record, and sends it to every server.
func (m *managers) commit(why string, change func(*replica.Record)) {
	r := *m.record
	r.InSync, r.Stale = slices.Clone(r.InSync), slices.Clone(r.Stale)
	change(&r)
	if !r.Alone() || r.Accepted != m.record.Accepted {
		r.Deputy = nil
	}
	m.epoch++
	r.Epoch, r.Primary, r.Signed = m.epoch, r.InSync[0], &wire.Signed{}
	m.record, m.signed[r.Signed], m.history = &r, &r, append(m.history, &r)
	m.w.printf("log: %s. Epoch %d: current%s%s%s%s%s", why, r.Epoch, listText(r.InSync), unless(len(r.Stale) == 0, ", stale"+listText(r.Stale)),
		unless(r.Target == 0, ", target "+names[r.Target]), unless(!r.Lacking, ", lacking "+headText(r.Floor)), deputyText(&r))
	m.tell()
}

// tell sends every server the record and the fence as they are now.
func (m *managers) tell() {
	record, fence := m.record, m.fence
	for _, s := range m.w.servers[1:] {
		m.w.send(theLog, s.id, "", func() {
			if fence.Horizon > s.process.fence.Horizon {
				s.process.fence = fence
			}
			s.process.adopt(record)
		})
	}
}

// changeNode changes the log's word about a node, which every server knows at once.
func (m *managers) changeNode(id cluster.NodeID, change func(*cluster.Node)) {
	node := *m.nodes[id]
	change(&node)
	m.nodes[id] = &node
	m.tell()
}

func without(ids []cluster.NodeID, id cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(o cluster.NodeID) bool { return o == id })
}

func lead(r *replica.Record, id cluster.NodeID) {
	r.InSync = slices.Insert(without(r.InSync, id), 0, id)
}

// decide grants or refuses a server's request.
func (m *managers) decide(from *process, p replica.Propose) {
	r, name, partner := m.record, names[from.id], names[p.Partner]
	// Only an only copy's own head is known to be every current copy's.
	raiseFloor := func(r *replica.Record) {
		if r.Alone() {
			r.Floor = cluster.MaxHead(r.Floor, p.Claim.Head)
		}
	}
	switch primary, spare := from.id == r.Primary, len(r.InSync) > 2; {
	case p.Claim.Epoch != r.Epoch || from.joined != m.nodes[from.id].Joined:
		m.w.printf("log: %s's request from epoch %d is too late", name, p.Claim.Epoch)
	case m.decideForDeputy(from.id, p):
	case p.Kind == wire.Lead && r.Current(from.id) && len(r.InSync)+len(r.Stale) > cluster.MinCopies:
		m.commit(name+" asks to lead", func(r *replica.Record) { lead(r, from.id) })
	case p.Kind == wire.Degrade && r.Current(from.id) && p.Partner == from.id && spare:
		m.commit(name+" resigns", func(r *replica.Record) {
			r.InSync, r.Stale = without(r.InSync, from.id), slices.Insert(r.Stale, 0, from.id)
		})
	case p.Kind == wire.Degrade && r.Current(from.id) && r.Current(p.Partner) && p.Partner != from.id && (spare || p.Cause != wire.Overdue):
		cause := []string{wire.Unreachable: "is unreachable", wire.Stalled: "has stalled", wire.Differs: "cannot go on", wire.Slow: "is slow", wire.Overdue: "is overdue", wire.MissedPing: "has missed a ping", wire.NoRoom: "sent more than it has room for"}[p.Cause]
		m.commit(fmt.Sprintf("%s says that %s %s", name, partner, cause), func(r *replica.Record) {
			r.InSync, r.Stale = without(r.InSync, p.Partner), slices.Insert(r.Stale, 0, p.Partner)
			lead(r, from.id)
			if m.nameDeputy(r, p.Claim); !r.HasDeputy() {
				raiseFloor(r)
			}
		})
	case p.Kind == wire.Rejoin && primary && slices.Contains(r.Stale, p.Partner):
		m.commit(fmt.Sprintf("%s has caught up, with %d blocks copied", partner, p.Claim.Bytes/cluster.BlockSize), func(r *replica.Record) {
			raiseFloor(r)
			r.InSync, r.Stale = append(r.InSync, p.Partner), without(r.Stale, p.Partner)
		})
	case p.Kind == wire.FinishMove && primary && r.Target == p.Partner:
		m.commit(fmt.Sprintf("%s replaces %s", partner, names[r.Leaving]), func(r *replica.Record) {
			raiseFloor(r)
			r.InSync, r.Stale = append(without(r.InSync, r.Leaving), r.Target), without(r.Stale, r.Leaving)
			if r.Leaving == r.Primary {
				lead(r, r.Target)
			}
			r.Target, r.Leaving, r.Deputy = 0, 0, nil
		})
	case p.Kind == wire.Renew && primary:
		m.commit(name+" renews", func(r *replica.Record) {
			raiseFloor(r)
			r.Lacking = r.Alone() && p.Cause == wire.Differs
		})
	default:
		panic(fmt.Sprintf("%s has no right to ask for %+v under %+v", name, p, r))
	}
}

// takeFloors is a report from each server that reaches the log.
func (m *managers) takeFloors() {
	for _, s := range m.w.servers[1:] {
		if _, out := m.w.outage(theLog, s.id); out {
			continue
		}
		s.process.do(func(r *replica.Replica) {
			var status wire.Status
			r.Report(&status)
			for _, floor := range status.Floors {
				m.w.printf("log: %s reports the floor %s", names[s.id], headText(floor.Head()))
				if raised := *m.record; raised.Raises(floor.Head()) {
					raised.Floor = floor.Head()
					m.record = &raised
				}
				r.Logged(floor.Head())
			}
		})
	}
}
