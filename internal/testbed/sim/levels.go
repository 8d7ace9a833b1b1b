package sim

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// AtLevel returns the shape of a cluster that the release of an earlier level began.
// Its processes run this code, but claim no later level, so they send and store only what that one allows.
func (s Shape) AtLevel(level cluster.Level) Shape {
	s.Level = level
	return s
}

// release returns what a process that starts now claims to run.
func (c *Cluster) release() cluster.Release {
	r := cluster.ThisRelease("")
	if c.shape.Level != 0 && !c.upgraded.Load() {
		r.Oldest, r.Newest = max(cluster.FirstLevel, c.shape.Level-1), c.shape.Level
	}
	return r
}

// Level returns the cluster's level.
func (c *Cluster) Level() (level cluster.Level) {
	c.View(func(s *placement.State) { level = s.Level() })
	return level
}

// Roll restarts each node in turn on this release. The level stays, and an attach that runs already keeps its release.
func (s *Story) Roll() {
	s.Helper()
	s.upgraded.Store(true)
	for _, name := range s.Names {
		s.Must(s.Stop(name, false))
		s.Must(s.Start(name))
		time.Sleep(rollPause)
	}
}

// rollPause lets a node that has restarted join, and its copies catch up.
const rollPause = 10 * time.Second

// Upgrade rolls the cluster, and raises it to the newest level.
func (s *Story) Upgrade() {
	s.Helper()
	s.Roll()
	_, err := s.Admin().FinishUpgrade(s.Context())
	s.Must(err)
	time.Sleep(time.Second) // the nodes learn of it
}
