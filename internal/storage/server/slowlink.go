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
	began, before := time.Now(), s.link.Stats()
	last, silentLooks := before, 0
	for range linkLooks {
		if !s.echoesAreLate(ctx, panel, &trips) {
			b.until = time.Now().Add(linkCheckEvery)
			return nil
		}
		now := s.link.Stats()
		if now.Frames == last.Frames {
			silentLooks++
		}
		last = now
	}
	work := wire.Work{Took: time.Since(began), Bytes: int64(max(last.BytesSent-before.BytesSent, last.BytesReceived-before.BytesReceived))}
	if trip := trips.worst(); trip > 0 {
		work.Steps = int64(work.Took / trip)
	}
	s.watchdog.followerPauses.note(work.Took) // it is this server that is late, so its followers deserve patience
	if 2*silentLooks > linkLooks || work.Took <= allowance(work, stallAfter) {
		b.rest()
		return nil
	}
	return s.compare(wire.Slowness{Link: true, Work: work}, panel, b)
}

// witnessSlowLink follows a trial that this server has passed, and reports whether the asker's link is still late.
// If so, it does not wait for the asker's word, which may be seconds away in the queue of a full port.
func (s *Server) witnessSlowLink(ctx context.Context, asker *cluster.Node) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for range linkLooks / 4 {
		if !s.echoesAreLate(ctx, []*cluster.Node{asker}, new(pauses)) {
			return false
		}
	}
	s.takeWord(asker.ID, true)
	return true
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
			if trip < stallAfter/stepShare {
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
