// Package hedge decides which of a gateway's reads go to a secondary. It has no locks, clocks or I/O.
//
// A read is late once it has taken several times as long as the gateway's median. It is then hedged: sent to a secondary
// too, within a budget. A primary that loses such a race is slow, and its reads are diverted: sent only to the
// secondary, which adds no work and needs no budget. That lasts until the primary has passed a trial.
//
// No right answer rests on any of this: a secondary refuses what it may not answer.
package hedge

import (
	"time"

	"causeway/internal/base/median"
	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

const (
	// readsPerHedge reads earn one hedge. So does each earnEvery, or a lone viewer would have too few.
	readsPerHedge, earnEvery = 32, 100 * time.Millisecond
	// burst hedges can be saved up: enough for the reads that one server holds as it stops.
	burst = 256
	// See MayRace.
	firstRaces, firstRaceBytes = 4, cluster.ChunkSize
	// A server is crowded while its last crowdedAfter reads have all been late, until it has had no late one for crowdedFor.
	crowdedAfter, crowdedFor = 4, timing.Recent
	// A slow server's trial comes after a rest. That doubles between these while it fails them, or soon relapses.
	leastRest, mostRest = timing.Stall, timing.Retry
)

// Policy is one gateway's. The zero Policy is ready.
type Policy struct {
	usual median.Running
	// spent is what the budget lacks, in reads, as of earnedAt.
	spent    int
	earnedAt time.Time
	servers  []server // by NodeID
}

type server struct {
	// lateRun counts its late reads since the last prompt one. One was last seen at lateAt.
	lateRun int
	lateAt  time.Time

	// front is the longest waiting of the reads that it has lately answered.
	front struct{ sentAt, answeredAt time.Time }

	slow, onTrial bool
	rest          time.Duration
	trialAt       time.Time
	// prompt counts its prompt reads since it was last slow.
	prompt int
}

func (p *Policy) server(id cluster.NodeID) *server {
	if short := int(id) + 1 - len(p.servers); short > 0 {
		p.servers = append(p.servers, make([]server, short)...)
	}
	return &p.servers[id]
}

// Patience is how long a read may take before it is late. Where all are slow, none is.
func (p *Policy) Patience() time.Duration {
	return max(timing.LateRead, timing.LateTimes*p.usual.Value())
}

// Answered takes a server's good answer to a read. One that was Late is not prompt, however the Patience has grown since.
func (p *Policy) Answered(id cluster.NodeID, took time.Duration, wasLate bool) {
	if took < p.Patience() && !wasLate {
		s := p.server(id)
		s.lateRun = 0
		s.prompt++
	}
	p.usual.Add(took)
	p.spent = max(p.spent-1, 0)
}

// LeftQueue takes the times of a read that its primary has answered.
func (p *Policy) LeftQueue(id cluster.NodeID, sentAt, now time.Time) {
	if front := &p.server(id).front; now.Sub(sentAt) >= front.answeredAt.Sub(front.sentAt) || now.Sub(front.answeredAt) >= timing.MaxPatience {
		front.sentAt, front.answeredAt = sentAt, now
	}
}

// MovedUp returns when a waiting read was sent, or when it last moved up in its server's queue. Reads that overtake it do not count.
func (p *Policy) MovedUp(id cluster.NodeID, sentAt time.Time) time.Time {
	if front := p.server(id).front; !front.sentAt.After(sentAt) && front.answeredAt.After(sentAt) {
		return front.answeredAt
	}
	return sentAt
}

// Late says that a read has outlasted the Patience, and whether that is news. Tell of all such reads before asking to hedge any.
func (p *Policy) Late(id cluster.NodeID, news bool, now time.Time) {
	s := p.server(id)
	if news {
		s.lateRun++
	}
	s.lateAt = now
}

// Fit reports whether a server is likely to answer another's read promptly. In an overload of them all, none is.
func (p *Policy) Fit(id cluster.NodeID, now time.Time) bool {
	s := p.server(id)
	crowded := s.lateRun >= crowdedAfter && now.Sub(s.lateAt) < crowdedFor
	return !s.slow && !crowded
}

// Races counts the hedges that are in flight against one server.
type Races struct {
	reads int
	bytes int64
}

// Add counts one more.
func (r *Races) Add(bytes int64) { r.reads, r.bytes = r.reads+1, r.bytes+bytes }

// MayRace reports whether there is room for one more. Until a server has lost a race, only a few of its
// reads are hedged at a time. So little is wasted if hedges cannot help, as when the gateway's own port is full.
func (p *Policy) MayRace(id cluster.NodeID, running Races) bool {
	return p.Slow(id) || running.reads < firstRaces && running.bytes < firstRaceBytes
}

// Spend takes one hedge from the budget, and reports whether there was one.
func (p *Policy) Spend(now time.Time) bool {
	if earned := now.Sub(p.earnedAt) / earnEvery; earned > 0 {
		p.spent, p.earnedAt = max(p.spent-int(min(earned, burst))*readsPerHedge, 0), now
	}
	if p.spent+readsPerHedge > burst*readsPerHedge {
		return false
	}
	p.spent += readsPerHedge
	return true
}

// Beaten says that a read was late at a server, and has been answered without it.
func (p *Policy) Beaten(id cluster.NodeID, now time.Time) {
	s := p.server(id)
	if s.slow {
		return
	}
	if s.prompt >= readsPerHedge || now.Sub(s.trialAt) >= timing.Memory { // the budget can pay for so few
		s.rest = 0
	}
	s.slow = true
	s.restLonger(now)
}

func (s *server) restLonger(now time.Time) {
	s.rest = min(max(2*s.rest, leastRest), mostRest)
	s.trialAt = now.Add(s.rest)
}

// Slow reports whether reads should do without a server from the start.
func (p *Policy) Slow(id cluster.NodeID) bool { return int(id) < len(p.servers) && p.servers[id].slow }

// BeginTrial reports whether to send a slow server a read that no client waits for. If so, the caller calls EndTrial.
func (p *Policy) BeginTrial(id cluster.NodeID, now time.Time) bool {
	s := p.server(id)
	if !s.slow || s.onTrial || now.Before(s.trialAt) {
		return false
	}
	s.onTrial = true
	return true
}

// EndTrial takes the outcome of that read, which began at began.
func (p *Policy) EndTrial(id cluster.NodeID, served bool, began, now time.Time) {
	s := p.server(id)
	s.onTrial = false
	if served && now.Sub(began) < p.Patience() {
		s.slow, s.lateRun, s.prompt = false, 0, 0
	} else {
		s.restLonger(now)
	}
}
