package gateway

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// One connection keeps one core busy at each end, and so carries about a GiB a second. When the large
// reads from one peer come near that, they take turns on two. Reads need no order, and writes stay where they are.
//
// The Main lane remains the one by which a peer is judged. The second connection is made only after a
// spell of such traffic, so a fault starts none, and a fleet has them only between its busiest pairs.
const (
	spreadWindow = timing.Round
	// spreadBytes in one window is a third of what a connection can carry.
	spreadBytes = 80 << 20
)

// spread is the recent large reads from one peer.
type spread struct {
	since time.Time
	bytes int64
	// busy counts the windows in a row that reached spreadBytes. The connection is made after the first, and used after the second.
	busy int
	// second is set if the last read had its turn on the Bulk lane.
	second bool
}

// spreads is guarded by the dispatcher's lock.
type spreads map[*link.Peer]*spread

// choose returns the lane for a piece that is about to be sent to main's node.
func (ss spreads) choose(p *piece, main *link.Peer) *link.Peer {
	if p.io.Op != wire.Read || p.io.Length <= wire.ParallelLimit || !p.watch.since.IsZero() {
		return main
	}
	s := ss[main]
	if s == nil {
		s = &spread{since: p.began}
		ss[main] = s
	}
	if p.began.Sub(s.since) >= spreadWindow {
		s.endWindow(p.began, main)
	}
	s.bytes += p.io.Length
	if s.busy < 2 || main.Cell() != cluster.Up {
		return main
	}
	s.second = !s.second
	if lane := main.On(link.Bulk); s.second && lane.Cell() == cluster.Up && !suspect(lane) {
		return lane
	}
	return main
}

func (s *spread) endWindow(now time.Time, main *link.Peer) {
	s.busy++
	if s.bytes < spreadBytes || now.Sub(s.since) >= 2*spreadWindow || main.Cell() != cluster.Up {
		s.busy = 0
	}
	s.since, s.bytes = now, 0
	if s.busy == 1 {
		main.On(link.Bulk).Probe()
	}
}

// strayed reports whether a slow piece is on a lane that has failed alone, and so must go back to Main.
// If both have failed, it sees to it that Main finds out.
func (p *piece) strayed() bool {
	if p.lane == p.to.peer || p.lane.Evidence().Unanswered == 0 {
		return false
	}
	alone := suspect(p.lane) && p.to.peer.Evidence().Unanswered < reviewEvery
	p.to.peer.Probe()
	return alone
}
