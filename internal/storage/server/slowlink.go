package server

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
)

// A slow link between two nodes is gone round. This file is for a server whose every link is slow.
// If its port has one long queue, it cannot say so in time, and the leader finds that from outside.

const (
	// A doubt is looked at linkLooks times before the partners are asked.
	linkLooks = 8
	// linkCheckEvery is the pause after a check that found the link quick.
	linkCheckEvery = 200 * time.Millisecond
	// loadedEcho is the size of an echo after a page of a log has crawled. One page at a time makes no queue for an empty echo to find.
	loadedEcho = 32 << 10
	// fleetLinkChecks is the fleet's budget of checks in a second. Each is up to 24 echoes.
	fleetLinkChecks = 100
)

// linkChecks is what one check of the link leaves for the next.
type linkChecks struct {
	backoff
	share   member.Share
	meter   func() link.Traffic
	metered time.Time // when that was started
}

// tellAwaited casts doubt on the link of a partner for which writers wait. It looks from inside, and the leader from outside.
func (s *Server) tellAwaited(id cluster.NodeID) {
	peer := s.partner(id).main
	call := peer.Call(wire.KindAwaited, wire.Marshal(id), buf.Buf{}, nil)
	time.AfterFunc(answerWait, func() { peer.Cancel(call) })
	ctx, cancel := context.WithTimeout(s.ctx, linkCheckEvery)
	defer cancel()
	_ = s.member.TellAwaited(ctx, id) // it is said again for as long as they wait
}

func (s *Server) handleAwaited(call *link.Request) {
	s.speed.doubt(&s.speed.ofLink)
	call.Reply(wire.OK, nil, buf.Buf{})
}

// checkLink runs when a follower is late, or when writers wait for a learner here. An outage makes them late too.
// But little arrives during one, and the link is well by the time that the trial is over.
func (s *Server) checkLink(c *linkChecks) *wire.Slowness {
	if !s.member.View().Spend(&c.share, fleetLinkChecks) {
		return nil
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	panel, trips := s.panel(0), new(pauses)
	var body buf.Buf
	if s.speed.pageCrawled.Swap(false) {
		body.B = make([]byte, loadedEcho)
	}
	defer s.holdReturns()() // any port can be filled with those
	late := func() bool { return s.echoesAreLate(ctx, panel, body, trips) }
	var work wire.Work
	lossy := s.wasLossy(c)
	if lossy {
		work = s.withNeighbours(ctx, func() wire.Work { return s.fillLink(ctx) })
	} else if late() {
		work = s.withNeighbours(ctx, func() wire.Work { return s.watchLink(late, trips) })
	}
	if work.Took == 0 && !lossy {
		c.until = time.Now().Add(linkCheckEvery)
		return nil
	}
	s.log.Debug("doubted its link", "lossy", lossy, "steps", work.Steps, "bytes", work.Bytes, "took", work.Took)
	if work.Took <= wire.Allowance(work, s.settings().StallAfter) {
		c.rest()
		return nil
	}
	found := s.compare(wire.Slowness{Link: true, Work: work}, panel, &c.backoff)
	if found == nil || !lossy && !late() {
		return nil
	}
	return found
}

// withNeighbours adds to a measurement what the machine's other servers carry meanwhile. By its own share, each of
// a dozen would take a port that is merely full for a slow one. It returns nothing if one of them does not say.
func (s *Server) withNeighbours(ctx context.Context, measure func() wire.Work) wire.Work {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	var rate float64
	asked := make(chan error, 1)
	go func() {
		var err error
		rate, err = s.member.NeighboursRate(ctx, doubtAfter(s.settings().StallAfter)*3/4)
		asked <- err
	}()
	work := measure()
	if work.Took == 0 || <-asked != nil {
		return wire.Work{}
	}
	work.Bytes += int64(rate * work.Took.Seconds())
	return work
}

// watchLink returns what a link carries while its echoes are late at every look. That is nothing if it recovers, or is mostly silent.
func (s *Server) watchLink(late func() bool, trips *pauses) (work wire.Work) {
	var carried link.Traffic
	began, meter, silentLooks := time.Now(), s.link.Meter(""), 0
	for range linkLooks - 1 {
		if !late() {
			return work
		}
		last := carried
		if carried = meter(); carried == last {
			silentLooks++
		}
	}
	took := time.Since(began)
	s.watchdog.followerPauses.note(took) // it is this server that is late, so its followers deserve patience
	if 2*silentLooks > linkLooks {
		return work
	}
	if trip := trips.worst(); trip > 0 {
		work.Steps = int64(took / trip)
	}
	return wire.Work{Steps: work.Steps, Bytes: carried.Busier(), Took: took}
}

// losesEverywhere reports whether most links that were in use lost packets. No detour helps then, and small echoes still get through.
func losesEverywhere(t link.Traffic) bool { return t.Lossy >= panelSize && 2*t.Lossy > t.Peers }

// wasLossy reports whether the link has lost packets everywhere since the last check, and has carried little.
func (s *Server) wasLossy(c *linkChecks) bool {
	meter, took := c.meter, time.Since(c.metered)
	c.meter, c.metered = s.link.Meter(""), time.Now()
	if meter == nil || took > 2*lastTrialPause {
		return false
	}
	carried := meter()
	return losesEverywhere(carried) && took > wire.Allowance(wire.Work{Bytes: carried.Busier()}, s.settings().StallAfter)
}

// fillLink returns all that a link carries during a burst, which is all that it can. That is nothing if it no longer loses packets everywhere.
func (s *Server) fillLink(ctx context.Context) wire.Work {
	began, meter := time.Now(), s.link.Meter("")
	done, _ := s.burst(ctx, s.longestTrial(true), 0) // one that does not end in time has shown enough
	if carried := meter(); losesEverywhere(carried) {
		return wire.Work{Steps: done.Steps, Bytes: carried.Busier(), Took: time.Since(began)}
	}
	return wire.Work{}
}

// laneFor returns the lane on which to speak of a doubt. Behind a slow link the main one has a backlog of writes.
func laneFor(ofLink bool) link.Lane {
	if ofLink {
		return link.Bulk
	}
	return link.Main
}

// echoesAreLate is one look, with an echo that needs no disk to each of the panel. One quick answer clears the link.
// It notes the round trips, also those that end after it.
func (s *Server) echoesAreLate(ctx context.Context, panel []*cluster.Node, body buf.Buf, trips *pauses) bool {
	stallAfter, sent := s.settings().StallAfter, time.Now()
	quick := make(chan struct{}, 1)
	for _, n := range panel {
		go func() {
			if member.Echo(ctx, s.link.Peer(n.Name, link.Main), body, len(body.B) > 0) != nil {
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
func (s *Server) echoes(ctx context.Context, data buf.Buf, back bool, except cluster.NodeID) (step func() error, err error) {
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
			go func() { ended <- member.Echo(ctx, peer, data, back) }()
		}
		underWay--
		return <-ended
	}, member.Echo(ctx, peer, buf.Buf{}, false) // which makes the connection
}

func handleEcho(call *link.Request) {
	var back bool
	switch {
	case wire.Unmarshal(call.Header, &back) != nil:
		call.Reply(wire.Invalid, nil, buf.Buf{})
	case back:
		call.Reply(wire.OK, nil, call.Body)
	default:
		call.Reply(wire.OK, nil, buf.Buf{})
	}
}
