package manager

import (
	"errors"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// abandonedAfter ends a verification that nobody has asked about for so long.
const abandonedAfter = 30 * time.Second

// verification is an operator's request to read all of an archive. The archivist's mu guards it.
type verification struct {
	run     cluster.Nonce
	askedAt time.Duration
	passes  map[cluster.SetID]*pass
	// unread has the sets that were given up, and why.
	unread map[cluster.SetID]error
}

// Verification is how far one has come, and what it has found.
type Verification struct {
	Done bool
	// Read counts bytes of data.
	Read int64
	// Unread counts the shards that could not be read, BadBlocks the blocks that failed their checksums, Lost the rows
	// that could not be decoded, and Wrong those whose parity does not fit. Unreadable counts the sets that were given up, for Cause.
	Unread, BadBlocks, Lost, Wrong, Unreadable int
	Cause                                      error
}

// verificationOf returns nil if nobody waits for one. k.mu is held.
func (k *archivist) verificationOf(archive cluster.VolumeID) *verification {
	if v := k.verifications[archive]; v != nil && k.l.now()-v.askedAt > abandonedAfter {
		delete(k.verifications, archive)
	}
	return k.verifications[archive]
}

func (v *verification) wants(set *cluster.ShardSet) bool {
	return v != nil && set.Checked && v.unread[set.ID] == nil && (v.passes[set.ID] == nil || v.passes[set.ID].next < cluster.SetRows)
}

// Verify starts a run, or reports on it. Each new run begins again, unless an earlier one is still at work and being watched.
func (m *Manager) Verify(archive cluster.VolumeID, sets []*cluster.ShardSet, run cluster.Nonce) (found Verification, err error) {
	err = m.asLeader(func(l *leader) error {
		k := l.archivist
		k.mu.Lock()
		defer k.mu.Unlock()
		v := k.verificationOf(archive)
		if v != nil && v.run != run && !v.sum(sets).Done && l.now()-v.askedAt < abandonedAfter/6 {
			return errors.New("that archive is being verified already: wait for that to end")
		}
		if v == nil || v.run != run {
			v = &verification{run: run, passes: map[cluster.SetID]*pass{}, unread: map[cluster.SetID]error{}}
			k.verifications[archive] = v
			k.reviewSoon()
		}
		v.askedAt, found = l.now(), v.sum(sets)
		return nil
	})
	return found, err
}

var errSetUnknown = errors.New("a restore found none of its shards")

func (v *verification) sum(sets []*cluster.ShardSet) Verification {
	all := Verification{Done: true}
	for _, set := range sets {
		all.Done = all.Done && !v.wants(set)
		if p := v.passes[set.ID]; p != nil {
			s := &p.sums
			all.Read, all.Unread = all.Read+min(s.Data, set.Data), all.Unread+len(s.Failed)
			all.BadBlocks, all.Lost, all.Wrong = all.BadBlocks+s.BadBlocks, all.Lost+s.Lost, all.Wrong+s.Wrong
		}
		if cause := v.unread[set.ID]; cause != nil {
			all.Unreadable, all.Cause = all.Unreadable+1, cause
		} else if !set.Checked {
			all.Unreadable, all.Cause = all.Unreadable+1, errSetUnknown
		}
	}
	return all
}

// verify reports all that it finds, and goes on. The servers note the bad blocks that it meets, so those are mended.
func (j *job) verify() {
	j.mu.Lock()
	v := j.verificationOf(j.archive.ID)
	if v == nil {
		j.mu.Unlock()
		return
	}
	if v.passes[j.Set.ID] == nil {
		v.passes[j.Set.ID] = &pass{}
	}
	p := v.passes[j.Set.ID]
	j.mu.Unlock()
	err := j.walk(p, wire.ArchiveStep{}, func(r wire.ArchiveStepped) error {
		if len(r.Failed) > cluster.Parity {
			return errors.New("too few of its shards are in reach")
		}
		return nil
	})
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil && j.ctx.Err() == nil {
		v.unread[j.Set.ID] = err
	}
}
