package store

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// maxChanged bounds the chunks in a ChangeLog. Nothing is known of any beyond it.
const maxChanged = 1 << 18

// ChangeLog lists the blocks of a unit that have been written since some head. A SetState begins or ends it.
// In between, the index adds each record to it, in a replay too. So it outlasts a crash, and is exactly as new as the blocks.
type ChangeLog struct {
	// before ends at the head at which the log began, and Chunks has every later write.
	before recentWrites
	// Chunks is nil for no log.
	Chunks map[int64]Change
}

// LogOp is what a SetState does to its unit's ChangeLog. The values are part of the disk format.
type LogOp uint8

const (
	// BeginLog begins one, which takes over the unit's recent writes.
	BeginLog LogOp = iota + 1
	// EndLog forgets it.
	EndLog
)

// Change says that a chunk differs only in Blocks from its version Base.
type Change struct {
	Base   Version
	Blocks Mask
}

// Note adds a write to a chunk that is at some version, and reports whether the log has changed.
// A removal needs no note: nothing is said of an absent chunk, and the write that ends its absence counts for all its blocks.
func (l *ChangeLog) Note(chunk int64, at Version, blocks Mask) bool {
	was, listed := l.Chunks[chunk]
	now := Change{was.Base, was.Blocks.Or(blocks)}
	switch {
	case l.Chunks == nil || !listed && len(l.Chunks) >= maxChanged:
		return false
	case at == 0:
		now = Change{Blocks: fullMask}
	case !listed:
		now.Base = at
	}
	l.Chunks[chunk] = now
	return now != was
}

// loggedChanges is a unit's ChangeLog, and what the index file lacks of it.
type loggedChanges struct {
	ChangeLog
	// Since the last snapshot, it has been replaced, or these of its chunks have changed.
	replaced bool
	unsaved  []int64
	// noted is for layersWithNotes.
	noted *Mask
}

func (l *loggedChanges) replace(with ChangeLog) {
	*l = loggedChanges{ChangeLog: with, replaced: true}
}

func (l *loggedChanges) note(chunk int64, at Version, blocks Mask) {
	if l.Note(chunk, at, blocks) && !l.replaced {
		l.unsaved = append(l.unsaved, chunk)
	}
}

// noteBlank is note for an absent chunk that becomes blank. It lists no further chunk, or a trim of a clone would fill the log.
// That is safe: of a chunk that is not listed, Of says only that it equals its present version, and no older copy has that one.
func (l *loggedChanges) noteBlank(chunk int64) {
	if _, listed := l.Chunks[chunk]; listed {
		l.note(chunk, 0, fullMask)
	}
}

// changesSnapshot is a ChangeLog for the index file. If it replaces the one before, it is whole.
type changesSnapshot struct {
	ChangeLog
	replaces bool
}

func (l *loggedChanges) snapshot(whole bool) changesSnapshot {
	s := changesSnapshot{l.ChangeLog, l.replaced || whole && l.Chunks != nil}
	if s.replaces {
		s.Chunks = maps.Clone(l.Chunks)
	} else {
		s.Chunks = map[int64]Change{}
		for _, chunk := range l.unsaved {
			s.Chunks[chunk] = l.Chunks[chunk]
		}
	}
	return s
}

// appendLogStart adds all of a log but its chunks.
func appendLogStart(b []byte, l *ChangeLog) []byte {
	return appendNumbers(appendRecent(b, l.before), bit(l.Chunks != nil))
}

func (d *decoder) logStart() ChangeLog {
	l := ChangeLog{before: d.recent()}
	if d.bit() {
		l.Chunks = map[int64]Change{}
	}
	return l
}

func appendChange(b []byte, chunk int64, c Change) []byte {
	return appendMask(appendNumbers(b, uint64(chunk), uint64(c.Base)), c.Blocks)
}

// changeInto reads one chunk's change.
func (d *decoder) changeInto(l *ChangeLog) {
	chunk, c := int64(d.atMost(allChunks-1)), Change{Version(d.number()), d.mask()}
	if d.require(l.Chunks != nil); !d.bad {
		l.Chunks[chunk] = c
	}
}

// LogsChanges reports whether a unit has a ChangeLog.
func (s *Store) LogsChanges(id cluster.UnitID) (logs bool) {
	s.index.inspect(id, func(u *unit) { logs = u.changes.Chunks != nil })
	return logs
}

// Of compares a chunk, which is at some version, with what it was when the log began, and before each recent
// write up to then. It returns nothing if the chunk is absent, or may have had writes that the log does not list.
func (l *ChangeLog) Of(chunk int64, at Version) (all []Change) {
	c, listed := l.Chunks[chunk]
	if at == 0 || l.Chunks == nil || !listed && len(l.Chunks) >= maxChanged {
		return nil
	}
	if !listed {
		c.Base = at
	}
	for _, w := range slices.Backward(l.before.writes) {
		blocks := w.blocksIn(chunk)
		if blocks.Empty() || w.after != c.Base {
			continue
		}
		all = append(all, c)
		if c = (Change{w.before, c.Blocks.Or(blocks)}); c.Base == 0 || c.Blocks == fullMask {
			return all
		}
	}
	return append(all, c)
}

// Changes asks a unit's ChangeLog about a chunk.
func (s *Store) Changes(id cluster.UnitID, chunk int64) (all []Change) {
	s.index.inspect(id, func(u *unit) { all = u.changes.Of(chunk, s.index.get(id, chunk).version) })
	return all
}
