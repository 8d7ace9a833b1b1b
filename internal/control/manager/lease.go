package manager

import (
	"context"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// answerLease is this manager's part in the quorum of replica/lease.go.
// A renewal is a quorum read, so most managers grant none that was sent after a later process's Join had committed.
func (m *Manager) answerLease(ctx context.Context, from cluster.Identity, q wire.Lease) (wire.Granted, wire.Code) {
	if len(q.Receipts) > 0 {
		return wire.Granted{}, m.keepReceipts(from, q)
	}
	stood, code := m.answerStanding(ctx, from, wire.Stands{Cluster: q.Cluster, Joined: q.Joined})
	return wire.Granted{Roster: stood.Roster, Voters: stood.Voters}, code
}

// keepReceipts takes them as floors. It does not wait for the log, since writes wait for it.
func (m *Manager) keepReceipts(from cluster.Identity, q wire.Lease) wire.Code {
	var floors []wire.Floor
	for id, receipt := range q.Receipts {
		floors = append(floors, wire.Floor{Unit: id, Epoch: receipt.Head.Epoch, Seq: receipt.Head.Seq})
	}
	m.stateMu.RLock()
	defer m.stateMu.RUnlock()
	s := m.state
	n, code := caller(s, from)
	behind := slices.ContainsFunc(floors, func(f wire.Floor) bool { return !s.Knows(f.Epoch) })
	if code != wire.OK || behind || s.Restoring() || s.Cluster() != q.Cluster || superseded(s, from, q.Joined) {
		return wire.Busy
	}
	m.takeFloors(s, n.ID, floors)
	return wire.OK
}

// lapses has, for the epoch of each contest, when this manager first knew that every gateway had heard of it.
// It outlasts a term, so that leaders which take turns still end the wait. The evidence's lock guards it.
type lapses map[cluster.Epoch]time.Time

// lapsed takes an epoch that every gateway has applied, and returns placement.Heard.Lapsed.
func (ls lapses) lapsed(s *placement.State, heard cluster.Epoch) (lapsed cluster.Epoch) {
	standing := map[cluster.Epoch]bool{}
	for _, n := range s.Nodes() {
		if !n.Contests || n.Overlap > heard {
			continue
		}
		standing[n.Overlap] = true
		since, timed := ls[n.Overlap]
		if !timed {
			ls[n.Overlap] = time.Now()
		} else if time.Since(since) >= wire.LeaseWait {
			lapsed = max(lapsed, n.Overlap)
		}
	}
	maps.DeleteFunc(ls, func(contest cluster.Epoch, _ time.Time) bool { return contest <= heard && !standing[contest] })
	return lapsed
}
