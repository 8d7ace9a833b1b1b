package manager

import (
	"context"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// weighWait is how long a primary has to weigh some logs. The deputy waits twice as long.
const weighWait = wire.ChangeWait / 2

// showLogs returns those of a former deputy's logs that may go. server/bypassed_logs.go has the argument.
// An end can stop its unit, so it is passed on only for a server that an operator gave up while it may have been the deputy.
func (l *leader) showLogs(ctx context.Context, from cluster.Identity, ends []wire.LogEnd) (needless []wire.LogEnd, _ error) {
	if err := l.awaitCommit(ctx); err != nil { // a deposed leader may not know of the declaration
		return nil, err
	}
	byPrimary := map[string][]wire.LogEnd{}
	l.View(func(s *placement.State) {
		deputy := s.Named(from.Name)
		for _, e := range ends {
			givenUp := deputy != nil && max(e.Named, e.End.Head.Epoch) < deputy.Declared
			if u := s.Unit(e.Unit); u != nil && givenUp {
				primary := s.Node(u.Primary).Name
				byPrimary[primary] = append(byPrimary[primary], e)
			} else {
				needless = append(needless, e)
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, weighWait)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for primary, some := range byPrimary {
		asking.Go(func() {
			answer, _ := link.Ask[[]wire.LogEnd, []wire.LogEnd](ctx, l.cfg.Link.Peer(primary, link.Main), wire.KindWeighLogs, some) // the deputy asks again
			mu.Lock()
			defer mu.Unlock()
			needless = append(needless, answer...)
		})
	}
	asking.Wait()
	return needless, nil
}
