package manager

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Revokes reports whether this manager knows a credential to be revoked. Only the leader knows of them all.
// While it restores, its log is old, so it also goes by the catalogs of the servers that it has heard.
func (m *Manager) Revokes(c cluster.Credential) (revoked bool) {
	m.View(func(s *placement.State) { revoked = s.Revoked().Covers(c) })
	l := m.leader.Load()
	if revoked || l == nil || !m.restoring() {
		return revoked
	}
	return slices.ContainsFunc(slices.Concat(l.inventoriesHeard(0)), func(in placement.Inventory) bool { return in.Catalog != nil && in.Catalog.Revoked.Covers(c) })
}

// KnowsRevocations reports whether Revokes goes by more than a restored log, which lacks those since its backup.
func (m *Manager) KnowsRevocations() bool {
	if !m.restoring() {
		return true
	}
	l := m.leader.Load()
	return l != nil && slices.ContainsFunc(slices.Concat(l.inventoriesHeard(0)), func(in placement.Inventory) bool { return in.Catalog != nil })
}

// KnowsAllRevocations is like KnowsRevocations, but allows for servers that were away when a credential was revoked.
func (m *Manager) KnowsAllRevocations() (knows bool) {
	l := m.leader.Load()
	if !m.restoring() || l == nil {
		return !m.restoring()
	}
	reported := map[string]bool{}
	for _, in := range slices.Concat(l.inventoriesHeard(0)) {
		reported[in.From.Name] = true
	}
	m.View(func(s *placement.State) {
		knows = !slices.ContainsFunc(s.Nodes(), func(n *placement.Node) bool { return n.Role == cluster.Server && !n.Removed && !reported[n.Name] })
	})
	return knows
}
