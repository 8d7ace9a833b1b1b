package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
	"causeway/internal/storage/replica"
)

// Why a log never takes the last good copy of a write with it.
//
// The end of a deputy's term only closes its log, whether that is a rejoin, a dismissal, a relief, a restore or an accepted loss.
// The log stays, also across restarts, since whatever a start finds and no record names is closed. Its keeper shows it to the
// leader, who passes it on to the unit's primary. The primary repairs from it meanwhile, and says when it may go (deputy_keepers.go).
// Otherwise only the destruction of its volume deletes it. If the primary is gone, the leader offers the log to the stale copy.
//
// A restarted primary takes its deputy's log before it leads, unless an operator has given the deputy up. That log is then *bypassed*.
// If the primary's disk was reverted, the log may be all that knows of some acknowledged writes. So the primary
// first weighs the log's end, as it would a returned copy's head (replica/returned.go), and stops if it lacks writes.
//
// Below ClosedLogsLevel no primary can be asked, and none repairs from a log. A log then goes once its unit's record has two current copies.

const (
	// showGather lets the logs that one event closes share a request.
	showGather = 50 * time.Millisecond
	// All closed logs are shown again after showPause, and showPauseEach more for each. That stays well below keeperLapses.
	showPause, showPauseEach, longestShowPause = 2 * time.Second, time.Millisecond, keeperLapses / 3
)

// closedLog is a log whose term is over.
type closedLog struct {
	*deputylog.Log
	bypassed bool
	// primary is the last that is known of its unit, or zero. shown is set once the leader has been told of the log.
	primary cluster.NodeID
	shown   bool
}

// keep closes a log. ds.mu is held.
func (ds *deputies) keep(c *closedLog) {
	c.Close()
	if _, begun := c.End(); !begun {
		c.Drop()
		return
	}
	ds.closed[c.Name()] = c
	ds.showing.Wake()
}

// claim returns the log for a term that a record names. That is a closed one if it has been offered, or the managers' log has lost the term's end. ds.mu is held.
func (ds *deputies) claim(name deputylog.Name) *deputylog.Log {
	c := ds.closed[name]
	if c == nil {
		return ds.files.Claim(name)
	}
	delete(ds.closed, name)
	c.SetYields(false)
	return c.Log
}

// drop deletes a closed log, if there is one of that name. ds.mu is held.
func (ds *deputies) drop(name deputylog.Name) {
	if c := ds.closed[name]; c != nil {
		delete(ds.closed, name)
		c.Drop()
	}
}

// showSoon has every closed log shown without showPause, since a server has gone or returned. ds.mu is held.
func (ds *deputies) showSoon() {
	if len(ds.closed) > 0 {
		ds.showAllAt = ds.soonestAt
		ds.showing.Wake()
	}
}

func (s *Server) showClosedLogs() {
	ds := &s.deputies
	logs, yielded := ds.dueToBeShown()
	if yielded > 0 {
		s.counts.yieldedLogs.Add(uint64(yielded))
		s.log.Warn("logs of units that no restore found have given their space to live ones", "units", yielded)
	}
	for some := range slices.Chunk(logs, straysTogether) {
		ds.settle(some, s.askFates(some))
	}
}

// askFates returns none if the leader does not answer. The logs are shown again.
func (s *Server) askFates(logs []wire.ClosedLog) (fates []wire.LogFate) {
	ctx, cancel := context.WithTimeout(s.ctx, wire.ChangeWait)
	defer cancel()
	if s.member.View().Level >= cluster.ClosedLogsLevel {
		fates, _ = s.member.ShowLogs(ctx, logs)
		return fates
	}
	// The leader answers a claim of no epoch with its unit's record, and changes nothing.
	claims, named := []wire.Claim{}, map[cluster.UnitID][]cluster.Epoch{}
	for _, log := range logs {
		claims, named[log.Unit] = append(claims, wire.Claim{Unit: log.Unit}), append(named[log.Unit], log.Named)
	}
	answer, _ := s.member.Change(ctx, wire.Change{Kind: wire.Renew, Claims: claims})
	for _, u := range answer.Units {
		for _, epoch := range named[u.ID] {
			fates = append(fates, wire.LogFate{Unit: u.ID, Named: epoch, Need: needByRecord(replica.RecordOf(u, nil), epoch)})
		}
	}
	return fates
}

func needByRecord(rec *replica.Record, named cluster.Epoch) wire.LogNeed {
	if !hasEnded(rec, named) || rec.Lost || rec.Lacking || rec.Alone() {
		return wire.LogNeeded
	}
	return wire.LogNeedless
}

// dueToBeShown lists the logs that have just closed, or all after each pause, oldest first. It forgets those that have yielded.
func (ds *deputies) dueToBeShown() (logs []wire.ClosedLog, yielded int) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	all := !time.Now().Before(ds.showAllAt)
	for name, c := range ds.closed {
		switch end, begun := c.End(); {
		case !begun:
			delete(ds.closed, name)
			yielded++
		case all || !c.shown:
			c.shown = true
			logs = append(logs, wire.ClosedLog{LogEnd: wire.LogEnd{Unit: name.Unit, Named: name.Named, End: end}, Bypassed: c.bypassed})
		}
	}
	if all {
		ds.soonestAt = time.Now().Add(min(time.Duration(len(ds.closed))*showPauseEach, longestShowPause-showPause))
		ds.showAllAt = ds.soonestAt.Add(showPause)
	}
	if len(ds.closed) > 0 {
		ds.showing.WakeIn(time.Until(ds.showAllAt))
	}
	slices.SortFunc(logs, func(a, b wire.ClosedLog) int {
		return cmp.Or(cmp.Compare(a.Named, b.Named), cmp.Compare(a.Unit, b.Unit))
	})
	return logs, yielded
}

// settle takes the answer about some logs. One that it leaves out no longer yields, since a restore may have found its unit.
func (ds *deputies) settle(shown []wire.ClosedLog, answer []wire.LogFate) {
	fates := map[deputylog.Name]wire.LogFate{}
	for _, fate := range answer {
		fates[deputylog.Name{Unit: fate.Unit, Named: fate.Named}] = fate
	}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, log := range shown {
		name := deputylog.Name{Unit: log.Unit, Named: log.Named}
		switch c, fate := ds.closed[name], fates[name]; {
		case c == nil:
		case fate.Need == wire.LogNeedless:
			ds.drop(name)
		default:
			c.primary = cmp.Or(fate.Primary, c.primary)
			c.SetYields(fate.Need == wire.LogYields)
		}
	}
}
