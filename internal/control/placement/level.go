package placement

import (
	"fmt"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Level returns the level at which the next entry is to be written. A new cluster starts at the newest.
//
// A log that is below this release's oldest is raised by that entry. The changelog then has the whole cluster stop.
func (s *State) Level() cluster.Level {
	if s.p.Cluster == 0 {
		return cluster.NewestLevel
	}
	return max(cluster.Level(s.p.Format), cluster.OldestLevel)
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
	if err := t.CheckDemotions(); err != nil {
		return err
	}
	t.cmd.format = byte(to)
	t.upgrade()
	t.epoch().settings = true // so that every node is sent a delta
	t.decide(Decision{Action: ActionUpgrade, Fact: fact.Fact{Kind: fact.LevelRaised, Count: int(to)}})
	return nil
}

// levelAfterRestore returns the highest level that the backup or any disk has known, since that disk may be in its format.
func (s *State) levelAfterRestore(disks []Inventory) (cluster.Level, error) {
	level := s.Level()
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
func (t *txn) checkLevel(j *Join) error {
	if j.Release == (cluster.Release{}) {
		return nil
	}
	return j.Release.CheckLevel(j.From.Name, cluster.Level(t.p.Format))
}
