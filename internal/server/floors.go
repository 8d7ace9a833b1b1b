package server

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/wait"
	"causeway/internal/wire"
)

const (
	// floorEvery is the least time between a server's requests, for each floorNodes nodes in the cluster.
	floorEvery, floorNodes = time.Second, 100
	// pairedFloorEvery is how many times less often a unit with two current copies is listed.
	pairedFloorEvery = 10
)

// floor keeps the log told of how far a unit's acknowledged writes have come.
//
// A disk that was put back to a state from this same start looks whole. If the
// other copy is stale or was put back too, and no gateway remembers, the log is
// the only witness left. Telling it before each acknowledgement would put the
// managers on the path of every write, so it is told just after.
type floor struct {
	acknowledged cluster.Head
	unlogged     bool
}

func (u *unit) noteAcknowledged(head cluster.Head) {
	if u.acknowledged = head; !u.unlogged {
		u.unlogged = true
		wait.Signal(u.s.unlogged)
	}
}

// raiseFloors sleeps while nothing is written.
func (s *Server) raiseFloors() {
	for pairedAt := time.Now(); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.unlogged:
		}
		pause := floorEvery * time.Duration(1+len(s.member.View().Nodes())/floorNodes)
		paired := !time.Now().Before(pairedAt)
		if paired {
			pairedAt = time.Now().Add(pairedFloorEvery * pause)
		}
		if claims := s.floorClaims(paired); len(claims) > 0 && !s.logFloors(claims) {
			pause *= pairedFloorEvery // managers that are in trouble have more urgent callers
		}
		wait.Sleep(s.ctx, pause)
	}
}

func (s *Server) floorClaims(paired bool) (claims []wire.Claim) {
	for _, u := range s.allUnits() {
		u.mu.Lock()
		// Once the unit has another primary, or an operator has accepted less, the head is not for this copy to claim.
		u.unlogged = u.unlogged && u.rec.Primary == s.id && !u.rec.Lost && u.acknowledged.Epoch >= u.rec.Accepted
		if u.unlogged {
			wait.Signal(s.unlogged)
			if paired || u.rec.Degraded {
				claims = append(claims, wire.Claim{Unit: u.id, Epoch: u.rec.Epoch, Head: u.acknowledged})
			}
		}
		u.unlock()
	}
	return claims
}

func (s *Server) logFloors(claims []wire.Claim) bool {
	ctx, cancel := context.WithTimeout(s.ctx, askFor)
	defer cancel()
	changed, err := s.member.Change(ctx, wire.Change{Kind: wire.Advance, Claims: claims})
	for _, rec := range changed.Units {
		if u := s.unit(rec.ID); u != nil {
			u.mu.Lock()
			u.unlogged = u.unlogged && rec.Floor.Compare(u.acknowledged) < 0
			u.unlock()
		}
	}
	return err == nil
}
