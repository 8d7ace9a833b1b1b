package store

import "sync/atomic"

// UpkeepSyncs counts the finished syncs of checkpoints, and of the journal's growth. A batch can wait behind
// several of them. They soon run out if no batch ends, so they cannot hide a journal that hangs.
func (s *Store) UpkeepSyncs() uint64 { return s.blocks.upkeep.syncs.Load() }

type upkeep struct{ syncs atomic.Uint64 }

// count takes the outcome of a sync, and returns it.
func (u *upkeep) count(err error) error {
	if err == nil {
		u.syncs.Add(1)
	}
	return err
}

func (s *Store) syncDir() error { return s.blocks.upkeep.count(s.fs.SyncDir()) }
