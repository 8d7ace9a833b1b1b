package manager

import (
	"context"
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

// AnotherRevokes reports whether some manager in reach knows a credential to be revoked. It needs no leader.
func (m *Manager) AnotherRevokes(ctx context.Context, c cluster.Credential) bool {
	var level cluster.Level
	m.View(func(s *placement.State) { level = s.Level() })
	if level < 9 {
		return false
	}
	_, replies := m.askAll(ctx, peerCall{Judge: &c})
	return slices.ContainsFunc(replies, func(r *peerReply) bool { return r != nil && r.Revokes })
}

// KnowsRevocations reports whether Revokes has every revocation. A restored log lacks those since its backup, and any one
// server may have been away for them. So the leader must have heard all the servers that the backup and the catalogs name.
func (m *Manager) KnowsRevocations() (knows bool) {
	l := m.leader.Load()
	if !m.restoring() || l == nil {
		return !m.restoring()
	}
	heard := slices.Concat(l.inventoriesHeard(0))
	silent := func(name string) bool {
		return !slices.ContainsFunc(heard, func(in placement.Inventory) bool { return in.From.Name == name })
	}
	m.View(func(s *placement.State) {
		awaited, err := s.Awaited(heard, nil)
		if err != nil { // the catalogs are of rival histories
			awaited = s.Names(s.Unheard(heard))
		}
		knows = !slices.ContainsFunc(awaited, silent)
	})
	return knows && len(heard) > 0
}
