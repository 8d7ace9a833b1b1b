package server

import (
	"errors"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
	"causeway/internal/storage/store"
)

// A block that was written while a deputy stands in has its second copy in that deputy's log, so a repair asks there.
// The log lasts until a second copy is counted, and a refill reads each such block before that.
//
// # Why the log gives no old data
//
// It gives a block's last write, and none if the block has been zeroed since. The log may be short: its end may be in flight, or its
// deputy on an old disk. So that write counts only as a stale copy's block does, in one of two cases:
//
//   - It fits the primary's checksum.
//   - The log's last change to the chunk has the version that the primary's chunk has. A version names one change, and a log
//     has no gaps, so the log has every change to the chunk since that write. The primary's Hold keeps later ones from the block.
//
// journal/design/repair-from-the-deputy.md has the choices.

// askDeputy puts into p what the log of the unit's deputy has of the bad blocks.
func (m *readRepair) askDeputy() {
	s, named, want := m.u.s, m.u.record().Deputy, m.bad.Blocks
	if named == nil || want.Empty() || s.away(named.Server) {
		return
	}
	version, _, _ := s.store.Chunk(m.u.id, m.chunk()) // the index outlives a failed disk
	q := wire.Inspect{Session: wire.Session{Unit: m.u.id}, Op: wire.InspectLog, Index: m.chunk(), Want: want}
	theirs, given, err := m.fetch(s.ctx, s.partner(named.Server), q)
	if err != nil {
		m.bad.Failed = m.bad.Failed.Or(want)
		return
	}
	if version != 0 && theirs.Stored[m.chunk()] == uint64(version) {
		for _, b := range given {
			m.take(b.number, b.data)
		}
	} else {
		m.unproven = append(m.unproven, given...)
		m.takeWhatFits(given)
	}
}

// inspectLog answers askDeputy.
func (s *Server) inspectLog(from cluster.Identity, q *wire.Inspect) (a wire.Inspected, _ wire.Code) {
	var log *deputylog.Log
	caller := s.member.View().Named(from.Name)
	s.deputies.with(q.Session.Unit, func(d *deputy) {
		if caller != nil && d.rules.StandsBy(caller.ID) {
			log = d.log
		}
	})
	if log == nil { // one of the two has yet to hear of a record
		return a, wire.Busy
	}
	written, err := log.LastWritten(q.Index, q.Want)
	var given store.Mask
	for block, data := range written.Blocks {
		if data != nil {
			given, a.Data = given.Or(store.Span(block, 1)), append(a.Data, data...)
		}
	}
	a.Bad, a.Stored = store.Mask(q.Want).Without(given), map[int64]uint64{q.Index: written.Version}
	if err != nil {
		s.log.Warn("cannot read some blocks from a deputy's log", "unit", q.Session.Unit, "error", err)
		if !errors.Is(err, deputylog.ErrDamaged) {
			a.Failed = a.Bad
		}
	}
	return a, wire.OK
}
