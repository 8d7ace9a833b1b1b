package manager

import (
	"context"
	"slices"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/timing"
)

// outwaitHiccups holds back the end of some moves while a copy that was dropped for a hiccup may be about to return.
//
// A move off an only copy replaces the stale one instead (placement/lastcopy.go). The unit would then stay on the server
// that it was to leave, for a whole cooldown. A return outdates the claims, and the primary asks again.
func (l *leader) outwaitHiccups(ctx context.Context, claims []wire.Claim) {
	const patience = wire.ChangeWait / 2 // the rest is for the commit
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		var wouldMiss bool
		l.View(func(s *placement.State) {
			wouldMiss = slices.ContainsFunc(claims, func(c wire.Claim) bool {
				u := s.Unit(c.Unit)
				return u != nil && u.Epoch == c.Epoch && u.HasDeputy() && u.Leaving == u.Primary && u.Cause.Automatic() && !s.MoveAwaitsDeputy(u)
			})
		})
		if !wouldMiss || !wait.Sleep(ctx, timing.Tick) {
			return
		}
	}
}
