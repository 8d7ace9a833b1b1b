package server

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/cluster"
	"causeway/internal/storage/deputylog"
	"causeway/internal/storage/replica"
)

// The logs of all the units that a server is the deputy of take at most what the setting allows, and a logsShare of its capacity.
// Closed logs may take as much again.
const logsShare = 16

// deputies is this server's part in the units whose records name it as their deputy. replica/deputy.go has the rules.
type deputies struct {
	files *deputylog.Files
	// upkeep is the last that a delta had, for the choice of this server's own deputies.
	upkeep atomic.Pointer[cluster.Upkeep]

	mu     sync.Mutex // taken before a deputy's
	byUnit map[cluster.UnitID]*deputy
	// Without these three, a late call could bring a deputy back that had forgotten whom it shut out: see isNews.
	// applied is the epoch of the last delta, and appliedFull that of the last full one.
	applied, appliedFull cluster.Epoch
	// ended has each unit's last record that ended a term here, or named none.
	ended map[cluster.UnitID]cluster.Epoch
	// closed has the logs whose terms are over. showing asks about them, and about them all at showAllAt: see deputy_closed.go.
	closed               map[deputylog.Name]*closedLog
	showing              chores.Chore
	showAllAt, soonestAt time.Time
}

// deputy runs a replica.Deputy.
type deputy struct {
	log *deputylog.Log

	mu sync.Mutex
	// rules is nil once the term is over. epoch is that of its record.
	rules *replica.Deputy
	epoch cluster.Epoch
}

func (ds *deputies) init() {
	ds.byUnit, ds.ended = map[cluster.UnitID]*deputy{}, map[cluster.UnitID]cluster.Epoch{}
	ds.closed = map[deputylog.Name]*closedLog{}
}

func (s *Server) openDeputyLogs() (err error) {
	ds := &s.deputies
	ds.init()
	ds.files, err = deputylog.Open(deputylog.Config{FS: s.fs, Log: s.log, Room: s.roomForLogs, Resized: s.store.CountBeside})
	if err == nil {
		s.spawn(func() { ds.files.Run(s.ctx) })
	}
	return err
}

// roomForLogs keeps a margin's distance from a full disk, so that the logs cost the server's own units no write.
func (s *Server) roomForLogs(more int64) (limit int64, onDisk bool) {
	u := s.store.Usage()
	return min(s.settings().DeputyLogSize(), u.Capacity/logsShare), !u.Failed && !u.Full && u.Used+more+2*u.Margin <= u.Capacity
}

// adoptAsDeputy takes a record that is known to come from the log.
func (s *Server) adoptAsDeputy(rec *replica.Record) {
	ds := &s.deputies
	ds.mu.Lock()
	defer ds.mu.Unlock()
	d, named := ds.byUnit[rec.ID], rec.DeputyIs(s.id)
	switch {
	case d == nil && !named:
		ds.ended[rec.ID] = max(ds.ended[rec.ID], rec.Epoch)
		return
	case d == nil && !ds.isNews(rec):
		return
	case d == nil:
	case rec.Epoch <= d.epoch:
		return
	case named && rec.Deputy.Named == d.log.Name().Named:
		d.mu.Lock()
		defer d.mu.Unlock()
		d.epoch = rec.Epoch
		d.rules.Adopt(rec)
		return
	default:
		ds.end(rec.ID, rec.Primary)
		ds.ended[rec.ID] = rec.Epoch
	}
	if named {
		log := ds.claim(deputylog.Name{Unit: rec.ID, Named: rec.Deputy.Named})
		ds.byUnit[rec.ID] = &deputy{log: log, rules: replica.NewDeputy(s.joined, host{s}.Node, log, rec), epoch: rec.Epoch}
	}
}

// isNews reports whether a record that names this server cannot be of a term that has ended. The deltas tell of all records but
// a lent one. They do tell of any record that follows it, unless a full delta has taken their place. ds.mu is held.
func (ds *deputies) isNews(rec *replica.Record) bool {
	toldUpTo := ds.applied
	if rec.Lent {
		toldUpTo = ds.appliedFull
	}
	return rec.Epoch > max(toldUpTo, ds.ended[rec.ID])
}

// end closes a log that the managers' log no longer counts on. primary is zero if it is not known. ds.mu is held.
func (ds *deputies) end(id cluster.UnitID, primary cluster.NodeID) {
	d := ds.byUnit[id]
	delete(ds.byUnit, id)
	d.mu.Lock()
	bypassed := d.rules.Bypassed()
	d.mu.Unlock()
	d.stop()
	ds.keep(&closedLog{Log: d.log, bypassed: bypassed, primary: primary})
}

func (d *deputy) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rules = nil
}

// apply takes a delta whose records have been adopted.
func (ds *deputies) apply(delta *cluster.Delta) {
	if delta.Upkeep != nil {
		ds.upkeep.Store(delta.Upkeep)
	}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.applied = max(ds.applied, delta.Epoch)
	if delta.Full {
		ds.appliedFull = max(ds.appliedFull, delta.Epoch)
	}
	if len(delta.Nodes) > 0 {
		ds.showSoon()
	}
	if !delta.Full && len(delta.DeletedVolumes) == 0 {
		return
	}
	listed, deleted := map[cluster.UnitID]bool{}, map[cluster.VolumeID]bool{}
	for _, rec := range delta.Units {
		listed[rec.ID] = true
	}
	for _, id := range delta.DeletedVolumes {
		deleted[id] = true
	}
	maps.DeleteFunc(ds.ended, func(id cluster.UnitID, e cluster.Epoch) bool { return e <= ds.appliedFull || deleted[id.Volume()] })
	for id, d := range ds.byUnit {
		if deleted[id.Volume()] || delta.Full && !listed[id] && d.epoch <= delta.Epoch {
			ds.end(id, 0)
		}
	}
	for _, log := range ds.files.ClaimRest() {
		ds.keep(&closedLog{Log: log, bypassed: true}) // only the leader can tell
	}
	for name := range ds.closed {
		if volume := name.Unit.Volume(); deleted[volume] || delta.Destroyed != nil && delta.Destroyed.Has(volume) {
			ds.drop(name)
		}
	}
}

// retire ends every session, and leaves the logs as they are.
func (ds *deputies) retire() {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, d := range ds.byUnit {
		d.stop()
	}
	clear(ds.byUnit)
	clear(ds.closed)
	ds.applied, ds.appliedFull = math.MaxUint64, math.MaxUint64
}

// with calls f, which must not wait, with a unit's deputy locked. It reports false if this server is not that.
func (ds *deputies) with(id cluster.UnitID, f func(*deputy)) bool {
	ds.mu.Lock()
	d := ds.byUnit[id]
	ds.mu.Unlock()
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rules != nil {
		f(d)
	}
	return d.rules != nil
}

// appliedEpoch returns that of the last delta.
func (ds *deputies) appliedEpoch() cluster.Epoch {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.applied
}
