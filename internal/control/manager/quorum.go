package manager

import (
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// answerLatest is this manager's part in the quorum of replica/quorum.go. Requests wait for it, so it touches no disk.
//
// It looks for a later process again once it has the receipts. So if it agrees, it had them before its log had that process.
func (m *Manager) answerLatest(_ context.Context, from cluster.Identity, q wire.Latest) (wire.Granted, wire.Code) {
	granted, code := m.agreeToLatest(from, q)
	if code != wire.OK || len(q.Receipts) == 0 {
		return granted, code
	}
	var floors []wire.Floor
	for id, receipt := range q.Receipts {
		floors = append(floors, wire.Floor{Unit: id, Epoch: receipt.Head.Epoch, Seq: receipt.Head.Seq})
	}
	m.View(func(s *placement.State) {
		if server := s.Named(from.Name); server != nil {
			m.takeFloors(s, server.ID, floors)
		}
	})
	return m.agreeToLatest(from, q)
}

// agreeToLatest agrees unless a later process is in this manager's state, or may be in the rest of its log.
// A Join is committed only once most managers' logs have it, so most agree to no question that was sent after that.
func (m *Manager) agreeToLatest(from cluster.Identity, q wire.Latest) (_ wire.Granted, code wire.Code) {
	quorum, settled := m.log.Settled(from.Name)
	m.View(func(s *placement.State) {
		_, code = caller(s, from)
		if code != wire.OK || !settled || s.Restoring() || s.Cluster() != q.Cluster || superseded(s, from, q.Joined) {
			code = wire.Busy
		}
	})
	return wire.Granted{Roster: quorum.Roster, Voters: quorum.Voters}, code
}

// mayHaveWrittenAlone reports whether a server that has just joined has an only copy, and an earlier process that may
// still run. The managers may then have agreed to that one's writes since they last gave their floors.
func mayHaveWrittenAlone(s *placement.State, server cluster.Identity) bool {
	n := s.Named(server.Name)
	if n == nil || n.Overlap < n.Joined && !n.Contests {
		return false
	}
	return slices.ContainsFunc(s.Held(n.ID), func(u *placement.Unit) bool { return u.Degraded && u.Primary == n.ID })
}
