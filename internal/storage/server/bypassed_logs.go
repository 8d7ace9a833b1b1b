package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
	"causeway/internal/storage/replica"
)

// A restarted primary takes its deputy's log before it leads, unless an operator has given the deputy up. That log is then *bypassed*.
// If the primary's disk was reverted, it may be all that knows of some acknowledged writes.
//
// So a deputy that turns up keeps such a log, and shows its end to the leader. If the deputy was indeed given up, the unit's primary
// weighs that end as it would a returned copy's head (replica/returned.go). The log then goes once the primary has shown that it has
// the writes, or an operator has accepted their loss.

// bypassedPause is the time between two showings of a log.
const bypassedPause = 2 * time.Second

// keepBypassed takes a log whose term is over. ds.mu is held.
func (ds *deputies) keepBypassed(log *deputylog.Log) {
	ds.bypassed = append(ds.bypassed, log)
	ds.showing.Wake()
}

func (s *Server) showBypassedLogs() {
	ds := &s.deputies
	ds.mu.Lock()
	logs := ds.bypassed
	ds.bypassed = nil
	ds.mu.Unlock()
	for some := range slices.Chunk(logs, straysTogether) {
		left := s.showLogs(some)
		ds.mu.Lock()
		for _, log := range left {
			ds.keepBypassed(log)
		}
		ds.mu.Unlock()
	}
}

// showLogs drops the logs that are no longer needed, and returns the others.
func (s *Server) showLogs(logs []*deputylog.Log) (left []*deputylog.Log) {
	var ends []wire.LogEnd
	for _, log := range logs {
		ends = append(ends, endOf(log))
	}
	ctx, cancel := context.WithTimeout(s.ctx, wire.ChangeWait)
	defer cancel()
	answer, _ := s.member.ShowLogs(ctx, ends) // it is asked again
	needless := map[wire.LogEnd]bool{}
	for _, end := range answer {
		needless[end] = true
	}
	for _, log := range logs {
		if needless[endOf(log)] {
			log.Drop()
		} else {
			left = append(left, log)
		}
	}
	return left
}

func endOf(log *deputylog.Log) wire.LogEnd {
	end, _ := log.End()
	return wire.LogEnd{Unit: log.Name().Unit, Named: log.Name().Named, End: end}
}

// weighLogs returns the ends of the logs that may go.
func (s *Server) weighLogs(_ context.Context, _ cluster.Identity, ends []wire.LogEnd) ([]wire.LogEnd, wire.Code) {
	return slices.DeleteFunc(ends, func(e wire.LogEnd) bool {
		needless := false
		if u := s.unit(e.Unit); u != nil {
			u.do(func(r *replica.Replica) { needless = r.WeighLog(time.Now(), e.End) })
		}
		return !needless
	}), wire.OK
}
