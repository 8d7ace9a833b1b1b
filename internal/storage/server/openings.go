package server

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/transport/timing"
)

// A new volume, or a server's return, has thousands of units open sessions at once. Clients' requests would wait behind
// those on the link, and at both ends. So units that no client waits for take turns. That is as safe as a slow network.

const (
	// openingTogether bounds such sessions that are being opened on one connection. A fleet's pairs share fewer units.
	openingTogether = 32
	// Beside clients, a turn is followed by a rest openingRest times as long, up to timing.Recent.
	openingRest = 3
)

// openings has the turns of one connection.
type openings struct {
	turns   *semaphore.Weighted
	clients *clientLoad
}

func newOpenings(clients *clientLoad) openings {
	return openings{semaphore.NewWeighted(openingTogether), clients}
}

// await returns the function that ends the turn.
func (o openings) await(ctx context.Context) (end func(), _ error) {
	if err := o.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	began := time.Now()
	return func() {
		var rest time.Duration
		if o.clients.load().Serves {
			rest = min(openingRest*time.Since(began), timing.Recent)
		}
		time.AfterFunc(rest, func() { o.turns.Release(1) })
	}, nil
}

// onlyOpens reports whether idle units' Opens may be all that the server has left unanswered. Its silence is then no
// cause for suspicion. A new volume has thousands of pairs shake hands at once, and probers would only make them later.
func (p *partner) onlyOpens() bool {
	return p.idleOpens.Load() > 0 && time.Since(p.origin)-time.Duration(p.awaitedAt.Load()) >= timing.Recent
}

// noteAwaited says that somebody waits to hear from the server.
func (p *partner) noteAwaited() { p.awaitedAt.Store(int64(time.Since(p.origin))) }
