package server

import (
	"context"
	"sync"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// disownWithin ends the wait for a disk that hangs or has failed.
const disownWithin = 10 * time.Second

// DisownUnwitnessed is the last act of a server whose links have found it reverted. It stops every copy, and those that
// have changed since its last round with the managers give up their heads. replica/disown.go has the argument.
func (s *Server) DisownUnwitnessed() {
	ctx, cancel := context.WithTimeout(s.ctx, disownWithin)
	defer cancel()
	var disowning sync.WaitGroup
	for _, u := range s.allUnits() {
		disowning.Go(func() {
			if u.await(ctx, u.disownUnlessWitnessed) == nil {
				s.log.Error("this copy changed as its process was reverted, so it counts as an old one", "unit", u.id)
			}
		})
	}
	disowning.Wait()
}

func (u *unit) disownUnlessWitnessed(r *replica.Replica, waiter any) wire.Code {
	if u.s.countRounds.Answered(u.changedBefore) {
		r.Stop()
		return wire.NotFound
	}
	return r.Disown(waiter)
}
