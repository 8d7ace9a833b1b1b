package manager

import (
	"context"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// weighWait is how long a primary has to weigh some logs. The deputy waits twice as long.
const weighWait = wire.ChangeWait / 2

// showLogs passes a former deputy's closed logs on to their units' primaries, and returns what those need of them.
// server/deputy_closed.go has the argument.
func (l *leader) showLogs(ctx context.Context, from cluster.Identity, logs []wire.ClosedLog) ([]wire.LogFate, error) {
	if slices.ContainsFunc(logs, func(log wire.ClosedLog) bool { return log.Bypassed }) {
		if err := l.awaitCommit(ctx); err != nil { // a deposed leader may not know that the deputy was given up
			return nil, err
		}
	}
	l.listLogs(ctx, from, logs)
	questions, fates, err := l.sortLogs(from, logs)
	ctx, cancel := context.WithTimeout(ctx, weighWait)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for primary, q := range questions {
		asking.Go(func() {
			answer, _ := link.Ask[wire.WeighLogs, []wire.LogFate](ctx, l.cfg.Link.Peer(primary, link.Main), wire.KindWeighLogs, q) // the deputy asks again
			mu.Lock()
			defer mu.Unlock()
			fates = append(fates, answer...)
		})
	}
	asking.Wait()
	return fates, err
}

// listTries bounds the entries for one showing. A correction misses a unit that has changed meanwhile, as units do just after a dismissal.
const listTries = 3

// listLogs corrects the units' lists of closed logs. By the next showing a log with nothing in it may have been offered, and could then not be unlisted.
func (l *leader) listLogs(ctx context.Context, from cluster.Identity, logs []wire.ClosedLog) {
	for range listTries {
		shown := l.newsOfLogs(from, logs)
		if len(shown) == 0 {
			return
		}
		if _, err := l.propose(ctx, &placement.Command{Reactions: []placement.Reaction{{LogsShown: shown}}}); err != nil {
			return // the logs are shown again
		}
	}
}

func (l *leader) newsOfLogs(from cluster.Identity, logs []wire.ClosedLog) (shown []placement.UnitLog) {
	l.View(func(s *placement.State) {
		keeper, code := caller(s, from)
		if code != wire.OK || s.Restoring() || s.Level() < cluster.ClosedLogsLevel {
			return
		}
		for _, log := range logs {
			hasNoNews := log.End.Head.Epoch < log.Named // it begins with changes that were ordered before the drop
			kept := placement.KeptLog{Server: keeper.ID, Named: log.Named, OnlyRepairs: hasNoNews}
			if u := s.Unit(log.Unit); u != nil && s.IsNewsOfLog(u, kept) {
				shown = append(shown, placement.UnitLog{Ref: u.Ref(), KeptLog: kept})
			}
		}
	})
	return shown
}

// sortLogs returns a question for each primary that is not down, by name, and the fates of the logs whose units are unknown.
func (l *leader) sortLogs(from cluster.Identity, logs []wire.ClosedLog) (questions map[string]wire.WeighLogs, fates []wire.LogFate, err error) {
	questions = map[string]wire.WeighLogs{}
	l.View(func(s *placement.State) {
		keeper, code := caller(s, from)
		if code != wire.OK || s.Restoring() {
			err = wire.Busy
			return
		}
		for _, log := range logs {
			u := s.Unit(log.Unit)
			if u == nil { // a restore has found no trace of it
				fates = append(fates, wire.LogFate{Unit: log.Unit, Named: log.Named, Need: wire.LogYields})
				continue
			}
			// A bypassed log can stop its unit, so only a server that an operator gave up while it was the deputy may show one.
			log.Bypassed = log.Bypassed && max(log.Named, log.End.Head.Epoch) < keeper.Declared
			if primary := s.Node(u.Primary); !primary.Down && !primary.Removed {
				questions[primary.Name] = wire.WeighLogs{Keeper: keeper.ID, Logs: append(questions[primary.Name].Logs, log)}
			}
		}
	})
	return questions, fates, err
}
