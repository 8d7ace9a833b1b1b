package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// upkeep returns the switches and the servers' marks, for the catalogs.
func (s *State) upkeep() *cluster.Upkeep {
	on := s.p.Switches
	u := &cluster.Upkeep{Maintenance: on.Maintenance, MovesPaused: on.MovesPaused, Rebalancing: on.Rebalancing}
	for _, n := range s.servers() {
		if n.Maintenance {
			u.InMaintenance = append(u.InMaintenance, n.Name)
		}
		if n.KeptFiles {
			u.WithKeptFiles = append(u.WithKeptFiles, n.Name)
		}
		if n.LogsCramped {
			u.WithCrampedLogs = append(u.WithCrampedLogs, n.Name)
		}
	}
	return u
}

// touchUpkeep takes an epoch, in which the servers are sent those.
func (t *txn) touchUpkeep() { t.epoch().settings = true }

// noteKeptFiles takes the servers' word on whether they have any.
func (t *txn) noteKeptFiles(reports []Switch) {
	for _, kept := range reports { // no entry before format 5 has any
		n := t.named[kept.Name]
		if n == nil || n.KeptFiles == kept.On {
			continue
		}
		n.KeptFiles = kept.On
		if !t.before(7) {
			t.touchUpkeep()
		}
	}
	t.close()
}

// noteCrampedLogs takes the servers' word on the room for their logs, and tells those that choose deputies.
func (t *txn) noteCrampedLogs(reports []Switch) {
	for _, cramped := range reports {
		if n := t.named[cramped.Name]; n != nil && n.LogsCramped != cramped.On {
			n.LogsCramped = cramped.On
			t.touchUpkeep()
		}
	}
	t.close()
}

// restoreUpkeep takes a catalog's in place of the backup's, if it has any.
func (r *restoration) restoreUpkeep(u *cluster.Upkeep) {
	if u == nil {
		return
	}
	on := &r.p.Switches
	on.Maintenance, on.MovesPaused, on.Rebalancing = u.Maintenance, u.MovesPaused, u.Rebalancing
	for _, n := range r.servers() {
		n.Maintenance, n.KeptFiles = slices.Contains(u.InMaintenance, n.Name), slices.Contains(u.WithKeptFiles, n.Name)
	}
	// One that joined after the backup has no record, so only this note tells of its files.
	gone := slices.DeleteFunc(slices.Clone(u.WithKeptFiles), func(name string) bool { return !r.isGone(name) })
	if len(gone) > 0 {
		r.note(fact.Fact{Kind: fact.GoneWithKeptFiles, Names: gone})
	}
}

// noteSwitches tells of what holds rebuilds back. Before level 7 that is as the backup had it.
func (r *restoration) noteSwitches() {
	if r.p.Switches.Maintenance || slices.ContainsFunc(r.servers(), func(n *Node) bool { return n.Maintenance }) {
		r.note(fact.Fact{Kind: fact.MaintenanceInBackup})
	}
	if r.p.Switches.MovesPaused {
		r.note(fact.Fact{Kind: fact.MovesPausedInBackup})
	}
}
