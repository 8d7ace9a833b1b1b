package link

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// sweeper probes many links in quick batches. In a storm hundreds of nodes sweep at the same
// moment as their calls need detours. So, like TCP, it starts slowly, doubles its batch while
// round trips and timers stay as they were, and halves it when they do not.
type sweeper struct {
	queue   []*trunk
	batch   int
	batchAt time.Duration

	// These are for sweeps of the whole row, which the node starts by itself.
	lastChanged cluster.Address
	changedAt   time.Duration
	wanted      bool
	restUntil   time.Duration
	budget      budget
	// rack, unless empty, is one whose links alone are to be swept, once rackRestUntil has passed.
	rack          string
	rackRestUntil time.Duration
}

// enqueue puts the shorter list first, so that a question about one link does not wait for a whole row.
func (s *sweeper) enqueue(peers []*trunk) {
	first, then := s.queue, peers
	if len(then) < len(first) {
		first, then = then, first
	}
	s.queue = slices.Concat(first, without(then, first))
}

// noteChange takes a change of one link's cell, and reports whether it suggests a wider cause. Changes within one
// rack suggest only that rack. When one is lost, every node would otherwise sweep its row while the failovers run.
func (s *sweeper) noteChange(peer cluster.Address, now time.Duration, amongMany bool) bool {
	last := s.lastChanged
	together := last.Name != "" && last.Name != peer.Name && now-s.changedAt < Together
	s.lastChanged, s.changedAt = peer, now
	switch {
	case !together && !amongMany:
		return false
	case peer.Rack == "" || together && last.Rack != peer.Rack:
		s.wanted = true
	default:
		s.rack = peer.Rack
	}
	return true
}

// begin starts a sweep of the row if one is wanted, and the budget allows it.
func (s *sweeper) begin(now time.Duration, row []*trunk, rate float64) {
	if s.rack != "" && now >= s.rackRestUntil {
		s.enqueue(slices.DeleteFunc(slices.Clone(row), func(p *trunk) bool { return p.address().Rack != s.rack }))
		s.rack, s.rackRestUntil = "", now+time.Duration(len(row))*SweepRest
	}
	links := float64(len(row))
	if s.wanted && now >= s.restUntil && s.budget.take(now, rate, links, SweepBurst*links) {
		s.wanted, s.restUntil = false, now+time.Duration(len(row))*SweepRest
		s.enqueue(row)
	}
}

// nextBatch returns the links to probe now, and when to ask again.
func (s *sweeper) nextBatch(now time.Duration, nodes int, yield float64) (peers []*trunk, wait time.Duration) {
	if len(s.queue) > 0 && now >= s.batchAt {
		if now-s.batchAt > timing.Round {
			s.batch = 0
		}
		s.batch, s.batchAt = SweepBatch(nodes, s.batch, yield > 1), now+time.Duration(yield*float64(SweepPace))
		count := min(s.batch, len(s.queue))
		peers, s.queue = s.queue[:count], s.queue[count:]
	}
	if len(s.queue) == 0 {
		return peers, never
	}
	return peers, s.batchAt - now
}

func (p *trunk) address() cluster.Address {
	a, _ := p.node.lookUp(p.name)
	return a
}
