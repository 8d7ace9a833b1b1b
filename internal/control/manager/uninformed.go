package manager

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// GatewaysHave reports whether every gateway is known to have applied an epoch.
// One that is down or removed counts: it may only be cut off.
func (m *Manager) GatewaysHave(epoch cluster.Epoch) (all bool) {
	m.View(func(s *placement.State) { all = len(m.lacking(s, cluster.Gateway, epoch)) == 0 })
	return all
}

// UninformedServers names, in order, the servers that may answer for a unit and are not known to have applied an epoch.
// The unit is one of a volume's, or with an ID of zero, any. Any server may have been one of a destroyed volume's.
func (m *Manager) UninformedServers(id cluster.VolumeID, epoch cluster.Epoch) (names []string) {
	m.View(func(s *placement.State) {
		destroyed := id != 0 && s.Volume(id) == nil
		for _, n := range m.lacking(s, cluster.Server, epoch) {
			answers := func(u *placement.Unit) bool { return u.MayAnswer(n) }
			units := s.UnitsOf(id)
			if id == 0 {
				units = s.Held(n.ID)
			}
			if destroyed && !n.Removed || slices.ContainsFunc(units, answers) {
				names = append(names, n.Name)
			}
		}
	})
	slices.Sort(names)
	return names
}

// UninformedKeepers names, in order, the servers that may serve a volume's archives, or with an ID of zero any, and are not known to
// have applied an epoch. A shard answers by itself, so one that was placed elsewhere meanwhile counts too. That may be on any server.
// Such a server is often dead for good, so this takes an operator's word that a node is removed, or its disk lost.
func (m *Manager) UninformedKeepers(id cluster.VolumeID, epoch cluster.Epoch) (names []string) {
	m.View(func(s *placement.State) {
		if v := s.Volume(id); len(s.ShardSets()) == 0 || id != 0 && (v == nil || len(v.Archives) == 0) {
			return
		}
		for _, n := range m.lacking(s, cluster.Server, epoch) {
			if !n.Removed && !n.DiskLost {
				names = append(names, n.Name)
			}
		}
	})
	slices.Sort(names)
	return names
}

// MemberGatewaysHave is GatewaysHave, but takes an operator's word that a gateway is removed.
func (m *Manager) MemberGatewaysHave(epoch cluster.Epoch) (all bool) {
	m.View(func(s *placement.State) { all = m.memberGatewaysHave(s, epoch) })
	return all
}

func (m *Manager) memberGatewaysHave(s *placement.State, epoch cluster.Epoch) bool {
	return !slices.ContainsFunc(m.lacking(s, cluster.Gateway, epoch), func(n *placement.Node) bool { return !n.Removed })
}

// UninformedQuarantined names the servers that may not know that their copies of some units were set aside by an epoch,
// if a gateway may not know either. Together they would go on serving those copies.
// Such a server is often dead for good, so this takes an operator's word that a node is removed, or its disk lost.
func (m *Manager) UninformedQuarantined(units []cluster.UnitID, epoch cluster.Epoch) (names []string) {
	m.View(func(s *placement.State) {
		if m.memberGatewaysHave(s, epoch) {
			return
		}
		for _, n := range m.lacking(s, cluster.Server, epoch) {
			served := func(a cluster.QuarantinedCopy) bool { return a.Server == n.ID && !a.NotServing }
			keeps := func(id cluster.UnitID) bool {
				u := s.Unit(id)
				return u != nil && slices.ContainsFunc(u.Quarantined, served)
			}
			if !n.Removed && !n.DiskLost && slices.ContainsFunc(units, keeps) {
				names = append(names, n.Name)
			}
		}
	})
	return names
}

func (m *Manager) lacking(s *placement.State, role cluster.Role, epoch cluster.Epoch) (nodes []*placement.Node) {
	for _, n := range s.Nodes() {
		if n.Role == role && m.applied.lacks(n.ID, epoch) != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
