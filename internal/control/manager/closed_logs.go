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
	l.offerLogs(ctx, from, logs)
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

// offerLogs gives stale copies the logs of the units whose only current copies are gone.
func (l *leader) offerLogs(ctx context.Context, from cluster.Identity, logs []wire.ClosedLog) {
	var offer placement.Change
	l.View(func(s *placement.State) {
		keeper, code := caller(s, from)
		if code != wire.OK || s.Restoring() {
			return
		}
		offer = placement.Change{From: keeper.ID, Change: wire.Change{Joined: keeper.Joined, Kind: wire.OfferLog}}
		for _, log := range slices.Backward(logs) { // a unit's newest wins its epoch
			if u := s.Unit(log.Unit); u != nil && log.End.Head.Epoch >= log.Named && s.MayOfferLog(u, keeper.ID, log.Named) {
				offer.Claims = append(offer.Claims, wire.Claim{Unit: u.ID, Epoch: u.Epoch, Since: log.Named})
			}
		}
	})
	if len(offer.Claims) > 0 {
		_, _ = l.commit(ctx, admitted{Change: offer}) // the logs are shown again
	}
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
