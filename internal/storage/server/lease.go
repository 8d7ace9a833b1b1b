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
	// askedAt is when the latest renewal that was granted was sent. It changes under mu.
	askedAt atomic.Pointer[time.Time]
	// warned is set once a lapse has been logged.
	warned atomic.Bool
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

// extend takes the time at which a renewal that was granted was sent. An earlier one may be answered later.
func (l *lease) extend(askedAt time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if askedAt.After(*l.askedAt.Load()) {
		l.askedAt.Store(&askedAt)
	}
	l.warned.Store(false)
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
// No renewal waits for the last, or two slow answers in a row would leave a gap.
func (s *Server) renewLease() {
	pace := time.NewTicker(renewEvery)
	defer pace.Stop()
	var last time.Time
	for {
		var due bool
		select {
		case <-s.ctx.Done():
			return
		case <-s.lease.wanted:
			due = time.Since(last) >= renewEvery
		case <-pace.C:
			due = s.census.onlyCopies.Load() > 0
		}
		if due && s.member.View().Level >= leaseLevel {
			last = time.Now()
			s.spawn(s.renewOnce)
		}
	}
}

func (s *Server) renewOnce() {
	askedAt := time.Now()
	granted, _ := s.askQuorum(nil)
	if granted {
		s.lease.extend(askedAt)
		return
	}
	if s.lease.held() || s.ctx.Err() != nil {
		return
	}
	warned := s.lease.warned.Swap(true)
	if !warned {
		s.log.Warn("this server has no lease, so it serves no unit of which it has the only current copy: it needs most gateways, or most managers that vote and can store their log. " +
			"Start those, mend its links to them, or follow `causeway status`")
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
