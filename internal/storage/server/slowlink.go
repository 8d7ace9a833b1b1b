package server

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A slow link between two nodes is gone round. This file is for a server whose every link is slow.
// If its port has one long queue, it cannot say so in time, and the leader finds that from outside.

const (
	// A doubt is looked at linkLooks times before the partners are asked.
	linkLooks = 8
	// linkCheckEvery is the pause after a check that found the link quick.
	linkCheckEvery = 200 * time.Millisecond
)

// checkLink runs when a follower is late. At each look it sends the panel an echo, which needs no disk. One quick answer
// clears the link. An outage delays echoes too. But little arrives during one, and the link is quick by the time that the trial is over.
func (s *Server) checkLink(b *backoff) *wire.Slowness {
	stallAfter, panel := s.settings().StallAfter, s.panel(0)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var trips pauses
	cleared := func() bool {
		quick := !s.echoesAreLate(ctx, panel, &trips)
		if quick {
			b.until = time.Now().Add(linkCheckEvery)
		}
		return quick
	}
	if cleared() {
		return nil
	}
	var carried link.Traffic
	began, meter, silentLooks := time.Now(), s.link.Meter(""), 0
	for range linkLooks - 1 {
		if cleared() {
			return nil
		}
		last := carried
		if carried = meter(); carried == last {
			silentLooks++
		}
	}
	work := wire.Work{Took: time.Since(began), Bytes: int64(max(carried.In, carried.Out))}
	if trip := trips.worst(); trip > 0 {
		work.Steps = int64(work.Took / trip)
	}
	s.watchdog.followerPauses.note(work.Took) // it is this server that is late, so its followers deserve patience
	s.log.Debug("doubted its link", "bytes", work.Bytes, "took", work.Took, "trips", work.Steps, "silent_looks", silentLooks)
	if 2*silentLooks > linkLooks || work.Took <= wire.Allowance(work, stallAfter) {
		b.rest()
		return nil
	}
	found := s.compare(wire.Slowness{Link: true, Work: work}, panel, b)
	if found == nil || cleared() {
		return nil
	}
	return found
}

// laneFor returns the lane on which to speak of a doubt. Behind a slow link the main one has a backlog of writes.
func laneFor(ofLink bool) link.Lane {
	if ofLink {
		return link.Bulk
	}
	return link.Main
}

// echoesAreLate is one look. It notes the round trips, also those that end after it.
func (s *Server) echoesAreLate(ctx context.Context, panel []*cluster.Node, trips *pauses) bool {
	stallAfter, sent := s.settings().StallAfter, time.Now()
	quick := make(chan struct{}, 1)
	for _, n := range panel {
		go func() {
			if echo(ctx, s.link.Peer(n.Name, link.Main), buf.Buf{}) != nil {
				return
			}
			trip := time.Since(sent)
			trips.note(trip)
			if trip < wire.Allowance(wire.Work{Steps: 1}, stallAfter) {
				wait.Signal(quick)
			}
		}()
	}
	select {
	case <-ctx.Done():
		return false
	case <-quick:
		return false
	case <-time.After(doubtAfter(stallAfter) / linkLooks):
		return len(panel) > 0
	}
}

// echoes returns the step of a link's burst.
func (s *Server) echoes(ctx context.Context, data buf.Buf, except cluster.NodeID) (step func() error, err error) {
	panel := s.panel(except)
	if len(panel) == 0 {
		return nil, wire.Busy
	}
	peer := s.link.Peer(panel[len(panel)-1].Name, link.Bulk)
	ended := make(chan error, wire.TrialDepth)
	underWay, depth := 0, 0
	return func() error {
		// The depth grows step by step, so that a slow link is not left with a long queue.
		for depth = min(depth+1, wire.TrialDepth); underWay < depth; underWay++ {
			go func() { ended <- echo(ctx, peer, data) }()
		}
		underWay--
		return <-ended
	}, echo(ctx, peer, buf.Buf{}) // which makes the connection
}

func echo(ctx context.Context, peer *link.Peer, body buf.Buf) error {
	answer := make(chan wire.Code, 1)
	id := peer.Call(wire.KindEcho, nil, body, func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
	select {
	case <-ctx.Done():
		peer.Cancel(id)
		return ctx.Err()
	case code := <-answer:
		if code != wire.OK {
			return code
		}
		return nil
	}
}

func handleEcho(call *link.Request) { call.Reply(wire.OK, nil, call.Body) }
