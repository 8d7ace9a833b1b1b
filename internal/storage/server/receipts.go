package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

// A restarted copy for which no trusted copy vouches may be on a disk that was reverted, and any one gateway may be
// the last node that knows of the later writes. Silence shows nothing: that gateway may be paused or cut off, and a
// firewall can refuse a connection as a dead process does. So the copy waits until each gateway has answered or
// an operator has removed it. The durations here only pace the asking.
const (
	// The time that a call gets doubles between these, so that a long answer over a slow link arrives in the end.
	firstReceiptsCall, lastReceiptsCall = 2 * time.Second, 16 * time.Second
	// So does the pause before a gateway is asked again.
	firstReceiptsPause, lastReceiptsPause = 20 * time.Millisecond, time.Second
)

// unanswered counts, for each gateway, the questions about receipts that it has yet to answer.
type unanswered struct {
	mu   sync.Mutex
	open map[cluster.NodeID]int
}

func (a *unanswered) add(gateway cluster.NodeID, change int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open = map[cluster.NodeID]int{}
	}
	a.open[gateway] += change
	if a.open[gateway] == 0 {
		delete(a.open, gateway)
	}
}

func (a *unanswered) gateways() []cluster.NodeID {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.open))
}

// gatherReceipts asks the gateways about the copies that are in doubt, many at a time.
func (s *Server) gatherReceipts() {
	doubted := map[*unit]int{}
	for _, u := range s.allUnits() {
		u.mu.Lock()
		if u.doubt != 0 {
			doubted[u], u.doubt = u.doubt, 0
		}
		u.mu.Unlock()
	}
	if len(doubted) > 0 {
		s.spawn(func() { s.askGateways(doubted) })
	}
}

// askGateways ends the copies' rounds once every gateway has answered or been removed, and no manager is awaited.
func (s *Server) askGateways(doubted map[*unit]int) {
	var q wire.Seen
	for u := range doubted {
		q.Units = append(q.Units, u.id)
	}
	var asking sync.WaitGroup
	spread := s.ownReturnSpread()
	for _, node := range s.member.View().Nodes() {
		if node.Role == cluster.Gateway {
			asking.Go(func() {
				s.awaitTurnToAsk(spread)
				s.askGateway(node.ID, &q)
			})
		}
	}
	asking.Go(func() { s.weighManagersReceipts(q.Units) }) // for the salts, which floors lack
	floors := s.awaitFloors()
	asking.Wait()
	if s.ctx.Err() != nil {
		return
	}
	for u, round := range doubted {
		u.do(func(r *replica.Replica) {
			r.Floor(floors[u.id])
			r.GatewaysHeard(time.Now(), round)
		})
	}
}

// askGateway returns once the gateway has answered or been removed, or the server stops. One that has started again may have an attach's receipts.
// Its answer counts even for copies that no longer wait for it. If none does, it is not called while the log has it down.
func (s *Server) askGateway(id cluster.NodeID, q *wire.Seen) {
	s.unanswered.add(id, 1)
	defer s.unanswered.add(id, -1)
	waiting, patience := q.Units, firstReceiptsCall
	for pause := firstReceiptsPause; ; pause = min(2*pause, lastReceiptsPause) {
		gateway := s.member.View().Node(id)
		if gateway == nil || gateway.Removed {
			return
		}
		for len(waiting) > 0 && !s.awaitsGateways(waiting[0]) {
			waiting = waiting[1:]
		}
		if !gateway.Down || len(waiting) > 0 {
			if s.takeReceipts(gateway, q, patience) {
				return
			}
			patience = min(2*patience, lastReceiptsCall)
		}
		if !wait.Sleep(s.ctx, pause) {
			return
		}
	}
}

func (s *Server) awaitsGateways(id cluster.UnitID) bool {
	u := s.unit(id)
	return u != nil && get(u, (*replica.Replica).AwaitsGateways)
}

// takeReceipts makes one call, and reports whether it was answered. It gives up as soon as the gateway is removed or starts again.
func (s *Server) takeReceipts(gateway *cluster.Node, q *wire.Seen, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.spawn(func() {
		defer cancel()
		s.awaitEnd(ctx, gateway)
	})
	receipts, err := link.Ask[*wire.Seen, map[cluster.UnitID]wire.Receipt](ctx, s.link.Peer(gateway.Name, link.Main), wire.KindSeen, q)
	if err != nil {
		return false
	}
	for id, receipt := range receipts {
		s.withUnit(id, func(r *replica.Replica) { r.Receipt(time.Now(), receipt) })
	}
	return true
}

// awaitEnd returns when the log has removed or replaced a node's process, or the context ends.
func (s *Server) awaitEnd(ctx context.Context, was *cluster.Node) {
	for {
		next := s.adopted.Next()
		if n := s.member.View().Node(was.ID); n == nil || n.Removed || n.Joined != was.Joined {
			return
		}
		select {
		case <-next:
		case <-ctx.Done():
			return
		}
	}
}
