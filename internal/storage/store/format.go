package store

import (
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

// formats has the format that each supported level allows. Whatever a later format
// adds may be written only once the committer's manifest has that version.
var formats = map[cluster.Level]uint32{6: 4, 7: 5, 8: 5, 9: 5}

// runsFormat is the first in which blank chunks are saved as runs, and are copied without taking a slot.
const runsFormat = 5

func (s *Store) hasRuns() bool { return s.format.Load() >= runsFormat }

// mayConvert comes before Open's first write to a store that it finds.
func (c *committer) mayConvert(ask func() error) error {
	if ask == nil || c.manifest.version >= formats[cluster.FirstLevel] {
		return nil
	}
	return ask()
}

// Allow tells the store the cluster's level. It soon takes that level's format, unless it has a later one.
func (s *Store) Allow(level cluster.Level) {
	if format := formats[level]; s.allowed.Swap(format) != format {
		wait.Signal(s.work)
	}
}

// raise records the allowed format. No checkpoint is running.
func (c *committer) raise() error {
	allowed := max(c.allowed.Load(), formats[cluster.FirstLevel])
	if allowed > c.manifest.version {
		c.manifest.version = allowed
		if err := c.saveManifest(c.manifest); err != nil {
			return err
		}
	}
	if c.format.Swap(c.manifest.version) != c.manifest.version {
		c.noteIndexSize()
	}
	return nil
}
