package server

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A slow link between two nodes is gone round. This file is for a server whose every link is slow.

const (
	// leastRounds is how many slow round trips in a row make a link doubtful. An outage delays only one.
	leastRounds = 4
	// linkCheckEvery is the pause after a check that found the link quick.
	linkCheckEvery = 200 * time.Millisecond
)

// checkLink runs when a follower is late. It times round trips to the panel, which need no disk.
func (s *Server) checkLink(b *backoff) *wire.Slowness {
	stallAfter, panel := s.settings().StallAfter, s.panel(0)
	before, began := s.link.Stats(), time.Now()
	var trips []time.Duration
	for len(trips) < leastRounds || time.Since(began) < doubtAfter(stallAfter) {
		trip, answered := s.roundTrip(panel, stallAfter)
		if !answered || trip < stallAfter/stepShare {
			b.until = time.Now().Add(linkCheckEvery)
			return nil
		}
		trips = append(trips, trip)
	}
	after, rounds := s.link.Stats(), len(trips)
	slices.Sort(trips)
	work := wire.Work{Steps: int64(rounds), Took: trips[(rounds-1)/2] * time.Duration(rounds)}
	work.Bytes = int64(max(after.BytesSent-before.BytesSent, after.BytesReceived-before.BytesReceived))
	if work.Took <= allowance(work, stallAfter) {
		b.rest()
		return nil
	}
	return s.compare(wire.Slowness{Link: true, Work: work}, panel, b)
}

// roundTrip returns how long the quickest of the panel takes to answer.
func (s *Server) roundTrip(panel []*cluster.Node, limit time.Duration) (trip time.Duration, answered bool) {
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	began, answers := time.Now(), make(chan error, len(panel))
	for _, n := range panel {
		go func() { answers <- echo(ctx, s.link.Peer(n.Name, link.Bulk), buf.Buf{}) }()
	}
	answered = len(panel) > 0 && <-answers == nil
	return time.Since(began), answered
}

// echoes returns the step of a link's burst.
func (s *Server) echoes(ctx context.Context, data buf.Buf, except cluster.NodeID) (step func() error, err error) {
	panel := s.panel(except)
	if len(panel) == 0 {
		return nil, wire.Busy
	}
	peer := s.link.Peer(panel[len(panel)-1].Name, link.Bulk)
	return func() error { return echo(ctx, peer, data) }, nil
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
