package server

import (
	"context"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

const (
	// receiptsWait is how long restarted copies wait for gateways that do not answer.
	receiptsWait = 2 * time.Second
	// The pause before such a gateway is asked again doubles between these.
	firstReceiptsPause, lastReceiptsPause = 20 * time.Millisecond, 5 * time.Second
)

// gatherReceipts asks the gateways about the copies that are in doubt, many at a time.
func (s *Server) gatherReceipts() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.doubts:
		}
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
}

// askGateways waits for receiptsWait at most. A gateway that answers later still counts.
func (s *Server) askGateways(doubted map[*unit]int) {
	var q wire.Seen
	for u := range doubted {
		q.Units = append(q.Units, u.id)
	}
	patience, cancel := context.WithTimeout(s.ctx, receiptsWait)
	defer cancel()
	var answers []chan struct{}
	for _, node := range s.member.View().Nodes() {
		if node.Role == cluster.Gateway {
			answered := make(chan struct{})
			answers = append(answers, answered)
			s.spawn(func() {
				defer close(answered)
				s.askGateway(patience, node.ID, &q)
			})
		}
	}
	for _, answered := range answers {
		select {
		case <-answered:
		case <-patience.Done():
		}
	}
	if s.ctx.Err() != nil {
		return
	}
	for u, round := range doubted {
		u.do(func(r *replica.Replica) { r.GatewaysHeard(time.Now(), round) })
	}
}

// askGateway returns once the gateway has answered. One that has started again may have an attach's receipts.
// After patience has ended, it makes no call while the log has the gateway down.
func (s *Server) askGateway(patience context.Context, id cluster.NodeID, q *wire.Seen) {
	for pause := firstReceiptsPause; ; pause = min(2*pause, lastReceiptsPause) {
		gateway := s.member.View().Node(id)
		if gateway == nil || gateway.Removed {
			return
		}
		if !gateway.Down || patience.Err() == nil {
			ctx, cancel := context.WithTimeout(s.ctx, receiptsWait)
			receipts, err := link.Ask[*wire.Seen, map[cluster.UnitID]wire.Receipt](ctx, s.link.Peer(gateway.Name, link.Main), wire.KindSeen, q)
			cancel()
			if err == nil {
				for id, receipt := range receipts {
					s.withUnit(id, func(r *replica.Replica) { r.Receipt(time.Now(), receipt) })
				}
				return
			}
		}
		if !wait.Sleep(s.ctx, pause) {
			return
		}
	}
}
