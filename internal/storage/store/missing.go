package store

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// Missing names the blocks of a chunk that this copy was never given, because
// its source could not read them. They are unreadable until written or repaired.
type Missing struct {
	Blocks Mask
	// Since is a head after which none of the blocks has been written. So a
	// copy that once reached it has their content, however stale it is otherwise.
	Since cluster.Head
	// Version is one that the chunk has had since the blocks were last written. So
	// a copy whose chunk is at that version has their content too.
	Version Version
	// Earlier has what the source could show of earlier versions, at which a stale copy may be. It is never changed in place.
	// It may name other blocks too: those that this copy could not read for a learner.
	Earlier []Proof
}

// Proofs returns all that is known of the blocks by version.
func (m Missing) Proofs() []Proof {
	return AppendProofs(nil, append([]Proof{{m.Version, m.Blocks}}, m.Earlier...), fullMask)
}

func (m Missing) empty() bool { return m.Blocks.Empty() && len(m.Earlier) == 0 }

func (m Missing) equal(o Missing) bool {
	return m.Blocks == o.Blocks && m.Since == o.Since && m.Version == o.Version && slices.Equal(m.Earlier, o.Earlier)
}

// Shortfall sums up the blocks that a copy is missing.
type Shortfall struct {
	Blocks int64
	// Digest is equal for copies that are missing the same blocks.
	Digest uint64
}

// missingChunks is a unit's Missing, by chunk.
type missingChunks struct {
	chunks map[int64]Missing // none is empty
	Shortfall
	// changed means since the last snapshot.
	changed bool
}

func (m *missingChunks) set(number int64, now Missing) {
	was := m.chunks[number]
	if now.Blocks.Empty() {
		now = Missing{Earlier: now.Earlier}
	}
	if was.equal(now) {
		return
	}
	m.changed = true
	m.Blocks += int64(now.Blocks.Count() - was.Blocks.Count())
	m.Digest ^= was.Blocks.digest(number) ^ now.Blocks.digest(number)
	if now.empty() {
		delete(m.chunks, number)
		return
	}
	if m.chunks == nil {
		m.chunks = map[int64]Missing{}
	}
	m.chunks[number] = now
}

// apply takes a record that changes blocks of a present chunk. same has those that it replaces with the content that they had.
func (m *missingChunks) apply(r *record, same Mask) {
	adds := !r.Bad.Empty() && !r.loses()
	if !adds && len(m.chunks) == 0 {
		return
	}
	was := m.chunks[r.chunk()]
	now, untouched := was, fullMask.Without(r.Changed)
	now.Blocks = was.Blocks.And(untouched)
	now.Earlier = AppendProofs(nil, was.Earlier, untouched)
	if adds {
		now.Earlier = AppendProofs(AppendProofs(nil, was.Proofs(), untouched.Or(same)), r.Proofs, r.Bad)
		if now.Blocks.Empty() || r.Head.Compare(now.Since) > 0 {
			now.Since = r.Head
		}
		now.Blocks, now.Version = now.Blocks.Or(r.Bad), r.Version
	}
	m.set(r.chunk(), now)
}

// prove adds proofs to a chunk's. It lists no block as missing, since one that failed to read may yet be read.
func (m *missingChunks) prove(number int64, proofs []Proof) {
	now := m.chunks[number]
	now.Earlier = AppendProofs(slices.Clone(now.Earlier), proofs, fullMask)
	m.set(number, now)
}

// remove forgets the chunks from first up to end.
func (m *missingChunks) remove(first, end int64) {
	if end-first < int64(len(m.chunks)) {
		for number := first; number < end; number++ {
			m.set(number, Missing{})
		}
		return
	}
	for number := range m.chunks {
		if first <= number && number < end {
			m.set(number, Missing{})
		}
	}
}

// snapshot returns the chunks for the index file, or nil if that is up to date.
func (m *missingChunks) snapshot(whole bool) (chunks map[int64]Missing) {
	if m.changed || whole && len(m.chunks) > 0 {
		chunks = map[int64]Missing{}
		maps.Copy(chunks, m.chunks)
	}
	return chunks
}

func (m Mask) digest(number int64) (d uint64) {
	if m.Empty() {
		return 0
	}
	d = uint64(number) + 1
	for _, word := range m {
		d = mix(mix(d) ^ word)
	}
	return d
}

// markMissingAsBad restores what it can of the chunks' bad blocks, which an index of format 4 lacks.
func (x *index) markMissingAsBad() {
	for _, u := range x.units {
		for number, m := range u.missing.chunks {
			c := u.get(number)
			unmarked := m.Blocks.And(c.backed())
			if !unmarked.Empty() {
				c.bad = c.bad.Or(unmarked)
				x.set(u, number, c)
			}
		}
	}
}

// inspect calls f with a unit, unless that is unknown.
func (x *index) inspect(id cluster.UnitID, f func(*unit)) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if u := x.units[id]; u != nil {
		f(u)
	}
}

// Missing returns what one chunk is missing.
func (s *Store) Missing(id cluster.UnitID, chunk int64) (m Missing) {
	s.index.inspect(id, func(u *unit) { m = u.missing.chunks[chunk] })
	return m
}

// Shortfall returns what a unit is missing in all.
func (s *Store) Shortfall(id cluster.UnitID) (all Shortfall) {
	s.index.inspect(id, func(u *unit) { all = u.missing.Shortfall })
	return all
}

// MissingChunks lists up to limit of the chunks with missing blocks. Each call chooses and orders them anew.
func (s *Store) MissingChunks(id cluster.UnitID, limit int) (chunks []int64) {
	s.index.inspect(id, func(u *unit) {
		for number, m := range u.missing.chunks {
			if len(chunks) == limit {
				return
			}
			if !m.Blocks.Empty() {
				chunks = append(chunks, number)
			}
		}
	})
	return chunks
}

// Reached returns the highest head that a unit has had since it was made.
func (s *Store) Reached(id cluster.UnitID) (head cluster.Head) {
	s.index.inspect(id, func(u *unit) { head = u.reached })
	return head
}
