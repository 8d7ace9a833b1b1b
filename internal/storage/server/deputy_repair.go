package server

import (
	"cmp"
	"errors"
	"math"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
	"causeway/internal/storage/store"
)

// A block that was written while a deputy stands in has its second copy in that deputy's log, so a repair asks there.
// It asks closed logs too: a refill reads each such block before any log goes (deputy_keepers.go).
//
// # Why the log gives no old data
//
// It gives a block's last write, and none if the block has been zeroed since. The log may be short: its end may be in flight, its term
// over, or its deputy on an old disk. So that write counts only as a stale copy's block does, in one of two cases:
//
//   - It fits the primary's checksum.
//   - The log's last change to the chunk has the version that the primary's chunk has. A version names one change, and a log
//     has no gaps, so the log has every change to the chunk since that write. The primary's Hold keeps later ones from the block.
//
// A closed log misses later merges, as a stale copy does. So it is asked in its other layers too, where only a checksum counts.
//
// journal/design/repair-from-the-deputy.md has the choices.

// askLogs puts into p what the unit's logs have of the bad blocks.
func (m *readRepair) askLogs() {
	s, rec := m.u.s, m.u.record()
	if m.bad.Blocks.Empty() || s.member.View().Level < cluster.ClosedLogsLevel {
		return
	}
	for _, log := range s.keepers.logsOf(rec) {
		want, isClosed := m.bad.Blocks, hasEnded(rec, log.named)
		switch {
		case want.Empty():
			return
		case s.away(log.on):
		case m.askLog(log, isClosed) == nil:
			continue
		default:
			m.bad.Failed = m.bad.Failed.Or(want)
		}
		m.unasked = m.unasked || isClosed
	}
}

func (m *readRepair) askLog(log keptLog, isClosed bool) error {
	s := m.u.s
	version, _, _ := s.store.Chunk(m.u.id, m.chunk()) // the index outlives a failed disk
	q := wire.Inspect{Session: wire.Session{Unit: m.u.id}, Op: wire.InspectLog, Named: log.named, Index: m.chunk(), Want: m.bad.Blocks, EveryLayer: true}
	theirs, given, err := m.fetch(s.ctx, s.partner(log.on), q)
	if err != nil {
		return err
	}
	if version != 0 && theirs.Stored[m.chunk()] == uint64(version) {
		for _, b := range given {
			m.take(b.number, b.data)
		}
		given = nil
	}
	others := len(m.unproven)
	m.unproven = append(m.unproven, given...)
	m.takeWhatFits(given)
	failed, err := m.askOtherLayers(s.ctx, s.partner(log.on), q, theirs.Stored)
	if isClosed {
		m.logged = append(m.logged, m.unproven[others:]...)
		m.unasked = m.unasked || !failed.Or(theirs.Failed).And(m.bad.Blocks).Empty()
	}
	return err
}

// logFor returns a log if a server is its unit's primary, as far as this one knows. isKept is false if it has no such log.
func (ds *deputies) logFor(reader cluster.NodeID, name deputylog.Name) (log *deputylog.Log, isKept bool) {
	ds.with(name.Unit, func(d *deputy) {
		if isKept = d.log.Name() == name; isKept && d.rules.StandsBy(reader) {
			log = d.log
		}
	})
	ds.mu.Lock()
	defer ds.mu.Unlock()
	c := ds.closed[name]
	if c != nil && c.primary == reader {
		log = c.Log
	}
	return log, isKept || c != nil || name.Named > ds.applied
}

// unknownVersion is that of no chunk, not even of an absent one, so the primary asks for the blocks.
const unknownVersion = math.MaxUint64

// inspectLog answers askLog.
func (s *Server) inspectLog(from cluster.Identity, q *wire.Inspect) (a wire.Inspected, _ wire.Code) {
	caller := s.member.View().Named(from.Name)
	if caller == nil {
		return a, wire.Busy
	}
	log, isKept := s.deputies.logFor(caller.ID, deputylog.Name{Unit: q.Session.Unit, Named: q.Named})
	if !isKept {
		return wire.Inspected{Bad: q.Want}, wire.OK
	} else if log == nil { // one of the two has yet to hear of a record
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
	if q.EveryLayer {
		for _, chunk := range log.InAnyLayer(q.Index) {
			if chunk != q.Index {
				last, _ := log.LastWritten(chunk, wire.Blocks{}) // the request for its blocks meets the same error
				a.Stored[chunk] = cmp.Or(last.Version, unknownVersion)
			}
		}
	}
	if err != nil {
		s.log.Warn("cannot read some blocks from a deputy's log", "unit", q.Session.Unit, "error", err)
		if !errors.Is(err, deputylog.ErrDamaged) {
			a.Failed = a.Bad
		}
	}
	return a, wire.OK
}
