package placement

import (
	"fmt"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Level returns the level that the state has reached: every migration up to it has run. A new cluster starts at the newest.
//
// It depends on the log alone, so a rule may test it and still replay unchanged in every later release.
// It can be below cluster.OldestLevel while an old log is replayed, or an old backup waits for its restore.
func (s *State) Level() cluster.Level {
	if s.p.Cluster == 0 && s.p.Format == 0 {
		return cluster.NewestLevel
	}
	return max(cluster.Level(s.p.Format), cluster.FirstLevel)
}

// ServingLevel returns the level at which this release would serve the state, and which its nodes must support.
// A log that is below this release's oldest is raised to that by its next entry, or by the end of its restore.
func (s *State) ServingLevel() cluster.Level { return max(s.Level(), cluster.OldestLevel) }

// EntryLevel returns the level at which the next entry is to be written.
//
// A state that waits for a restore keeps its level, since its migrations cannot run yet: an epoch taken now would pass
// for the lost log's next, and the volumes that need them may be only on the disks. PlanRestore runs them.
func (s *State) EntryLevel() cluster.Level {
	if s.p.Restoring {
		return s.Level()
	}
	return s.ServingLevel()
}

// raiseLevel ends an upgrade. The leader has asked the managers what they run. For the other nodes
// this check and that of each Join are both in the log, so no node that lacks the level is ever a member at it.
func (t *txn) raiseLevel(to cluster.Level) error {
	if to <= cluster.Level(t.p.Format) {
		return nil
	}
	var behind []cluster.NodeID
	for _, n := range t.p.Nodes {
		if !n.Removed && !n.Release.Supports(to) {
			behind = append(behind, n.ID)
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf("the release on %s (%s) has no level %d: see `causeway upgrade status`", words.Count(len(behind), "node"), t.List(behind), to)
	}
	if t.before(7) {
		if err := t.checkDemotions(); err != nil {
			return err
		}
	}
	t.cmd.format = byte(to)
	t.upgrade()
	t.epoch().settings = true // so that every node is sent a delta
	t.decide(Decision{Action: ActionUpgrade, Fact: fact.Fact{Kind: fact.LevelRaised, Count: int(to)}})
	return nil
}

// levelAfterRestore returns the highest level that the backup or any disk has known, since that disk may be in its format.
func (s *State) levelAfterRestore(disks []Inventory) (cluster.Level, error) {
	level := s.ServingLevel()
	for _, in := range s.ownDisks(disks) {
		if in.Catalog != nil {
			level = max(level, in.Catalog.Level)
		}
		if level > cluster.NewestLevel {
			return 0, fmt.Errorf("%s has been at level %d, which the managers' release lacks: "+
				"install the release that the servers run on them too", in.From.Name, level)
		}
	}
	return level, nil
}

// checkLevel refuses a node that cannot run at the level of its Join. Those from before levels name no release.
func (s *State) checkLevel(j *Join) error {
	if j.Release == (cluster.Release{}) {
		return nil
	}
	return j.Release.CheckLevel(j.From.Name, cluster.Level(s.p.Format))
}
