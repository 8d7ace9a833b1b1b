package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// This file is a primary's part in its units' closed logs (deputy_closed.go).
//
// Why two current copies that list no block as missing need no log: the later of them got each logged block from the log, from the primary's
// memory or from a read of the primary's disk. Where that read failed, it lists the block as missing, until a repair has fetched it.
// Copies that do list some may never get them. So the log is then vetted as a replaced copy is (needless.go), and goes after that.

// keeperLapses is how long a primary goes on asking for a log that is no longer shown. The next showing brings it back.
const keeperLapses = vettingLapses

// keptLog names a unit's log, live or closed.
type keptLog struct {
	on    cluster.NodeID
	named cluster.Epoch
}

// keepers has the closed logs that this server has been shown as a primary, and when each last was.
type keepers struct {
	forgetting chores.Chore

	mu     sync.Mutex
	byUnit map[cluster.UnitID]map[keptLog]time.Time
}

func (k *keepers) init() { k.byUnit = map[cluster.UnitID]map[keptLog]time.Time{} }

func (k *keepers) note(id cluster.UnitID, log keptLog, needed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !needed {
		if delete(k.byUnit[id], log); len(k.byUnit[id]) == 0 {
			delete(k.byUnit, id)
		}
		return
	}
	if k.byUnit[id] == nil {
		k.byUnit[id] = map[keptLog]time.Time{}
	}
	k.byUnit[id][log] = time.Now()
	k.forgetting.WakeIn(keeperLapses)
}

func (k *keepers) forgetLapsed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.byUnit, func(_ cluster.UnitID, logs map[keptLog]time.Time) bool {
		maps.DeleteFunc(logs, func(_ keptLog, shown time.Time) bool { return time.Since(shown) >= keeperLapses })
		return len(logs) == 0
	})
	if len(k.byUnit) > 0 {
		k.forgetting.WakeIn(keeperLapses)
	}
}

// logsOf lists a unit's logs, newest first.
func (k *keepers) logsOf(rec *replica.Record) []keptLog {
	k.mu.Lock()
	logs := slices.Collect(maps.Keys(k.byUnit[rec.ID]))
	k.mu.Unlock()
	if d := rec.Deputy; d != nil {
		logs = append(logs, keptLog{d.Server, d.Named})
	}
	slices.SortFunc(logs, func(a, b keptLog) int { return cmp.Or(cmp.Compare(b.named, a.named), cmp.Compare(a.on, b.on)) })
	return slices.Compact(logs)
}

// weighLogs says what this server's units need of some closed logs.
func (s *Server) weighLogs(_ context.Context, _ cluster.Identity, q wire.WeighLogs) (fates []wire.LogFate, _ wire.Code) {
	for _, log := range q.Logs {
		if u := s.unit(log.Unit); u != nil && u.ledBy(s.id) {
			need := u.needOf(q.Keeper, &log)
			s.keepers.note(u.id, keptLog{q.Keeper, log.Named}, need != wire.LogNeedless)
			fates = append(fates, wire.LogFate{Unit: log.Unit, Named: log.Named, Primary: s.id, Need: need})
		}
	}
	return fates, wire.OK
}

func (u *unit) needOf(keeper cluster.NodeID, log *wire.ClosedLog) wire.LogNeed {
	var serves, alone, lacks bool
	u.do(func(r *replica.Replica) {
		if log.Bypassed {
			r.WeighLog(time.Now(), log.End)
		}
		serves, alone, lacks = r.Serving() && hasEnded(r.Record(), log.Named), r.Record().Alone(), r.LacksBlocks()
	})
	switch {
	case !serves || u.s.Healthy() != nil || alone:
		return wire.LogNeeded
	case lacks:
		u.s.keepers.note(u.id, keptLog{keeper, log.Named}, true) // before the vetting's first read
		if !u.s.vettings.ask(replacedCopy{unit: u.id, on: keeper, covered: log.Named, isLog: true}) {
			return wire.LogNeeded
		}
	}
	return wire.LogNeedless
}

// hasEnded reports whether a record is from after the term of the deputy that some epoch named.
func hasEnded(rec *replica.Record, named cluster.Epoch) bool {
	return rec.Epoch > named && (rec.Deputy == nil || rec.Deputy.Named != named)
}
