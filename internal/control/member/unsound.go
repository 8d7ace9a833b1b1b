package member

import "causeway/internal/cluster"

// UnsoundShare returns the share of this node's direct links to servers that are cut or lose packets. Those that are down do not count.
func (m *Member) UnsoundShare() float64 {
	if share := m.unsound.Load(); share != nil {
		return *share
	}
	return 0
}

func (m *Member) noteUnsound(r *row) {
	var unsound, all float64
	v := m.View()
	for i, p := range r.peers {
		n := v.Node(r.ids[i])
		if n == nil || n.Down || n.Role != cluster.Server {
			continue
		}
		all++
		if !p.Sound() {
			unsound++
		}
	}
	m.unsound.Store(new(unsound / max(all, 1)))
}
