package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
)

// Why a log never takes the last good copy of a write with it.
//
// The end of a deputy's term only closes its log, whether that is a rejoin, a dismissal, a relief, a restore or an accepted loss.
// The log stays, also across restarts, since whatever a start finds and no record names is closed. Its keeper shows it to the
// leader, who passes it on to the unit's primary. The primary repairs from it meanwhile, and says when it may go (deputy_keepers.go).
// Otherwise only the destruction of its volume deletes it.
//
// A restarted primary takes its deputy's log before it leads, unless an operator has given the deputy up. That log is then *bypassed*.
// If the primary's disk was reverted, the log may be all that knows of some acknowledged writes. So the primary
// first weighs the log's end, as it would a returned copy's head (replica/returned.go), and stops if it lacks writes.
//
// Below ClosedLogsLevel nobody can be asked. A log then goes if the record that closes it has two current copies.
// Any other yields to live ones, and is shown once the level has risen.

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
	c.SetYields(ds.level < cluster.ClosedLogsLevel)
	ds.showing.Wake()
}

// claim returns the log for a term that a record names. That is a closed one if the managers' log has lost the term's end. ds.mu is held.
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

func (s *Server) showClosedLogs() {
	ds := &s.deputies
	logs, yielded := ds.dueToBeShown()
	if yielded > 0 {
		s.counts.yieldedLogs.Add(uint64(yielded))
		s.log.Warn("closed logs have given their space to live ones, so their units' recent writes are on one disk", "units", yielded)
	}
	for some := range slices.Chunk(logs, straysTogether) {
		ctx, cancel := context.WithTimeout(s.ctx, wire.ChangeWait)
		fates, _ := s.member.ShowLogs(ctx, some) // they are shown again
		cancel()
		ds.settle(some, fates)
	}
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
		case ds.level >= cluster.ClosedLogsLevel && (all || !c.shown):
			c.shown = true
			logs = append(logs, wire.ClosedLog{LogEnd: wire.LogEnd{Unit: name.Unit, Named: name.Named, End: end}, Bypassed: c.bypassed})
		}
	}
	if all {
		ds.showAllAt = time.Now().Add(min(showPause+time.Duration(len(ds.closed))*showPauseEach, longestShowPause))
	}
	if len(ds.closed) > 0 {
		ds.showing.WakeIn(time.Until(ds.showAllAt))
	}
	slices.SortFunc(logs, func(a, b wire.ClosedLog) int {
		return cmp.Or(cmp.Compare(a.Named, b.Named), cmp.Compare(a.Unit, b.Unit))
	})
	return logs, yielded
}

// settle takes the answer about some logs. One that it leaves out no longer yields, since its primary may have died.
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
