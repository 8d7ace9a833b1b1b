package store

import (
	"errors"
	"maps"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// Space that is merely free may be gone a moment later, if another program fills the disk. An op that was accepted
// then waits, and holds up the others. A claim takes the space first, and is refused where an op would wait.
// It changes no content, and a restart forgets it. Space that is never written goes with its slot.

// claim is holes of one chunk that have their space already.
type claim struct {
	place
	blocks Mask
}

// Claim takes the space for a later write to some holes of a chunk, or returns ErrNoSpace. For a chunk with no slot it only checks.
func (s *Store) Claim(id cluster.UnitID, number int64, blocks Mask) error {
	c, _, err := s.beginRead(id, number*chunkSize, chunkSize) // which keeps the files open
	if err != nil {
		return err
	}
	defer s.readers.Done()
	key, q := chunkKey{id, number}, &s.queue
	q.mu.Lock()
	claimed := q.useClaim(key, c, blocks)
	q.mu.Unlock()
	blocks = blocks.Without(c.backed())
	s.space.expire()
	if !s.space.admits(s.index.used(), int64(blocks.Count())*blockSize, claimed, true) {
		return ErrNoSpace
	}
	if !c.hasSlot() {
		return nil
	}
	for home, holes := range homes(c.place, c.split, blocks) {
		if err := s.space.withoutWaiting(func() error { return s.blocks.allocate(home.slot, holes) }); err != nil {
			return err
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	maps.DeleteFunc(q.claims, func(key chunkKey, old claim) bool { return s.index.lookup(key.unit, key.number).place != old.place })
	if q.claims == nil {
		q.claims = map[chunkKey]claim{}
	}
	q.claims[key] = claim{c.place, blocks}
	return nil
}

// claimed returns how many bytes of some holes of chunk c its claim covers.
func (q *queue) claimed(key chunkKey, c chunk, blocks Mask) int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.claims[key].covers(c, blocks)
}

func (had claim) covers(c chunk, blocks Mask) int64 {
	if had.place != c.place {
		return 0
	}
	return int64(had.blocks.And(blocks).Without(c.backed()).Count()) * blockSize
}

// useClaim is claimed, and takes those blocks out of the claim. The caller holds the queue's lock.
func (q *queue) useClaim(key chunkKey, c chunk, blocks Mask) int64 {
	had, found := q.claims[key]
	if !found || had.place != c.place {
		return 0
	}
	if rest := had.blocks.Without(blocks); rest.Empty() {
		delete(q.claims, key)
	} else {
		q.claims[key] = claim{c.place, rest}
	}
	return had.covers(c, blocks)
}

func (b *blockFiles) allocate(s slot, blocks Mask) error {
	if err := b.cover(s); err != nil {
		return err
	}
	for first, n := range blocks.Runs() {
		if err := b.data[s%stripes].Allocate(s.offset(first), int64(n)*blockSize); err != nil {
			return err
		}
	}
	return nil
}

// withoutWaiting is withSpace for a step that may be given up. It leaves the ballast that overwrites and checkpoints need.
func (sp *space) withoutWaiting(step func() error) error {
	const kept = 2 * lastSpace
	defer sp.expire()
	for {
		if err := step(); !errors.Is(err, disk.ErrFull) {
			return err
		}
		was, err := sp.resizeBallast(func(size int64) int64 { return max(size-ballastStep, min(size, kept)) })
		if err != nil || was <= kept {
			return errors.Join(ErrNoSpace, err)
		}
	}
}
