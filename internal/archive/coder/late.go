package coder

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/gateway/hedge"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// This file decides when a client's read is decoded, by the rules of package hedge. Decoding reads k shards for one, so it costs k hedges,
// and is done only while k others are prompt. In an overload they are not, and so it adds no load. A server that is silent is always done without.

// avoidsWanted reports whether to decode from the start. If so, it may send the server a trial. f.mu is held.
func (f *fetch) avoidsWanted(ctx context.Context) bool {
	s, now := f.serverOf(f.wanted), f.began
	if s.Node == nil {
		return true
	}
	slow := f.policy.Slow(s.ID) || s.Slow
	if avoids := s.gone() || s.silent() || slow && f.othersAreFit(now); !avoids {
		return false
	}
	if !s.gone() && f.policy.BeginTrial(s.ID, now) {
		go f.trial(ctx, s, f.request(f.wanted))
	}
	return true
}

// trial makes a read that no client waits for. It stays out long enough for the link to find a detour.
func (c *Coder) trial(ctx context.Context, s server, q wire.ShardRead) {
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	began := time.Now()
	o := call(ctx, s, timing.Retry, wire.KindShardRead, q.Append(nil), noBody)
	o.body.Release()
	served := o.code != wire.NoRoute
	c.mu.Lock()
	defer c.mu.Unlock()
	c.policy.EndTrial(s.ID, served, began, time.Now())
}

// unfitness ranks a shard's server as a source. It is zero for one that should answer promptly. f.mu is held.
func (f *fetch) unfitness(shard int, now time.Time) int {
	switch s := f.serverOf(shard); {
	case s.gone():
		return 3
	case s.silent():
		return 2
	case s.Slow || !f.policy.Fit(s.ID, now):
		return 1
	}
	return 0
}

func (f *fetch) othersAreFit(now time.Time) bool {
	fit := 0
	for i := range f.set.Servers {
		if i != f.wanted && f.unfitness(i, now) == 0 {
			fit++
		}
	}
	return fit >= f.set.Code().Data()
}

// unaskedSources has the fittest first. Of those, the ones that its party has asked come first, unless they are late. Then come those
// outside the wanted shard's rack, since its fault may be the rack's. The rest take turns by row, so that none carries all the decoding. f.mu is held.
func (f *fetch) unaskedSources() (shards []int) {
	n, now, wanted := len(f.set.Servers), time.Now(), f.serverOf(f.wanted)
	ranks := make([]int, n)
	for turn := range n {
		i := (turn + int(f.offset/cluster.ChunkSize)) % n
		if i == f.wanted || f.asks[i].stage != unasked {
			continue
		}
		unfitness, cost := f.unfitness(i, now), 1
		asked, waited := f.party.progress(i, now)
		switch s := f.serverOf(i); {
		case asked && waited == 0:
			unfitness, cost = 0, 0
		case waited >= f.policy.Patience():
			unfitness = max(unfitness, 1)
		case s.Node != nil && wanted.Node != nil && s.Rack == wanted.Rack:
			cost = 2
		case asked:
			cost = 0
		}
		shards, ranks[i] = append(shards, i), 3*unfitness+cost
	}
	slices.SortStableFunc(shards, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	return shards
}

// judgeLate reports whether to ask more shards. f.mu is held.
func (f *fetch) judgeLate(now time.Time) (widens bool) {
	if f.row != nil {
		return f.noteStragglers(now)
	}
	a := &f.asks[f.wanted]
	if a.stage != asked {
		return true
	}
	f.policy.Late(a.ID, !a.late, now)
	a.late = true
	if s := f.server(f.view, a.ID, link.Main); s.gone() || s.silent() || now.Sub(a.sentAt) >= f.view.Settings.StallAfter {
		return true
	}
	if !f.othersAreFit(now) {
		return false
	}
	return f.policy.Slow(a.ID) || f.beginRace(now)
}

func (f *fetch) beginRace(now time.Time) bool {
	id := f.set.Servers[f.wanted]
	var races hedge.Races
	for _, other := range f.racing[id] {
		races.Add(other.length)
	}
	if !f.policy.MayRace(id, races) || !f.policy.Spend(now) {
		return false
	}
	for range f.set.Code().Data() - 1 {
		f.policy.Spend(now)
	}
	f.racing[id] = append(f.racing[id], f)
	return true
}

// noteStragglers marks the sources that are late, if the spare shards could stand in for them all.
// Where more are late, the queue is most likely at this gateway's own port.
func (f *fetch) noteStragglers(now time.Time) (marked bool) {
	var waiting []*ask
	spare := 0
	for i := range f.set.Servers {
		switch a := &f.asks[i]; {
		case i == f.wanted:
		case a.stage == unasked:
			spare++
		case a.stage == asked && !a.late:
			waiting = append(waiting, a)
		}
	}
	for _, a := range waiting {
		if a.silent() || len(waiting) <= max(spare, 1) && now.Sub(a.sentAt) >= f.policy.Patience() {
			a.late, marked = true, true
		}
	}
	return marked
}

// noteAnswered takes the wanted shard's own answer.
func (f *fetch) noteAnswered(a *ask) {
	took := time.Since(a.sentAt)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.policy.Answered(a.ID, took, a.late)
}

// noteOutrun follows a decoding. A late server has lost if a shard that was asked after it has answered.
func (f *fetch) noteOutrun(lastAsked time.Time) {
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.decodedAt = now
	for i := range f.set.Servers {
		if a := &f.asks[i]; a.stage == asked && a.late && a.sentAt.Before(lastAsked) {
			f.policy.Beaten(a.ID, now)
		}
	}
}
