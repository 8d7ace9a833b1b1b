package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/timing"
)

const (
	leaseLevel cluster.Level = 7
	// renewEvery leaves most of wire.LeaseTerm for finding a detour.
	renewEvery = time.Second
	// gapPerGateway paces the questions that go to every gateway, so that a server makes under 5,000 such calls a second.
	gapPerGateway = 200 * time.Microsecond
)

// lease is what the server's only copies have from a quorum, and want of it. See replica/lease.go.
type lease struct {
	// askedAt is when the last renewal that was granted was sent.
	askedAt atomic.Pointer[time.Time]
	// wanted asks for a renewal, and owing says that owed has receipts.
	wanted, owing chan struct{}

	mu   sync.Mutex
	owed wire.Receipts
}

func (l *lease) init() {
	l.askedAt.Store(new(time.Time))
	l.wanted, l.owing, l.owed = make(chan struct{}, 1), make(chan struct{}, 1), wire.Receipts{}
}

// held goes by the wall clock too, since the other stands still while a machine is suspended.
func (l *lease) held() bool {
	now, askedAt := time.Now(), *l.askedAt.Load()
	return max(now.Sub(askedAt), now.Round(0).Sub(askedAt)) < wire.LeaseTerm
}

func (l *lease) want() { wait.Signal(l.wanted) }

func (l *lease) owe(id cluster.UnitID, receipt wire.Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owed.Raise(id, receipt)
	wait.Signal(l.owing)
}

func (l *lease) take() (owed wire.Receipts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	owed, l.owed = l.owed, wire.Receipts{}
	return owed
}

func (h host) Lease() replica.Lease {
	switch {
	case h.Level() < leaseLevel:
		return replica.NoLease
	case h.s.lease.held():
		return replica.LeaseHeld
	}
	h.s.lease.want()
	return replica.LeaseLapsed
}

// renewLease asks nobody while the server has no only copy, and expects none.
func (s *Server) renewLease() {
	pace := time.NewTicker(renewEvery)
	defer pace.Stop()
	for refused := false; ; {
		select {
		case <-s.ctx.Done():
			return
		case <-s.lease.wanted:
			if time.Since(*s.lease.askedAt.Load()) < renewEvery && s.lease.held() {
				continue
			}
		case <-pace.C:
			if s.census.onlyCopies.Load() == 0 {
				continue
			}
		}
		if s.member.View().Level < leaseLevel {
			continue
		}
		askedAt := time.Now()
		granted, _ := s.askQuorum(nil)
		if granted {
			s.lease.askedAt.Store(&askedAt)
		} else if !refused && s.ctx.Err() == nil {
			s.log.Warn("this server has no lease, so it serves no unit of which it has the only current copy: it needs most gateways, or most managers that vote and can store their log. " +
				"Start those, mend its links to them, or follow `causeway status`")
		}
		refused = !granted
	}
}

// tellQuorum has one question in flight for all units, while the next gathers.
func (s *Server) tellQuorum() {
	for wait.Happens(s.ctx, s.lease.owing) {
		began, receipts := time.Now(), s.lease.take()
		if len(receipts) == 0 {
			continue
		}
		kept, gatewaysAsked := s.askQuorum(receipts)
		for id, receipt := range receipts {
			if kept {
				s.withUnit(id, func(r *replica.Replica) { r.QuorumKeeps(receipt.Head) })
			} else {
				s.lease.owe(id, receipt)
			}
		}
		nodes := len(s.member.View().Nodes())
		gap := max(timing.QuorumGapPerNode*time.Duration(nodes), gapPerGateway*time.Duration(gatewaysAsked))
		wait.Sleep(s.ctx, gap-time.Since(began))
	}
}

// askQuorum gives up once an answer would renew nothing. The next try goes by the nodes that there are then.
func (s *Server) askQuorum(receipts wire.Receipts) (granted bool, gatewaysAsked int) {
	ctx, cancel := context.WithTimeout(s.ctx, wire.LeaseTerm)
	defer cancel()
	return s.member.AskQuorum(ctx, receipts)
}
