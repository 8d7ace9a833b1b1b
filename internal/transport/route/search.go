package route

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// Need is why a path is wanted, and so how much may be spent on finding it.
type Need uint8

// The needs.
const (
	// Stalled: calls wait, and the present route is silent.
	Stalled Need = iota
	// Sought is Stalled, but what waits is only the question whether the peer lives. Most likely it does not.
	Sought
	// Probing is Stalled, but nobody waits just now, or the log has the peer down. Hundreds of nodes may be looking for it.
	Probing
	// Late is Stalled, but the peer's kernel has all that we sent. Either its answers
	// are lost or, more likely, its process is slow and no path leads to it sooner.
	Late
	// Queued: the present route has lately had a queue, so its answers are most likely on their way. Every probe adds to that queue.
	Queued
	// Routine: the present route is silent, and no I/O waits, so the whole fleet may be missing the same peer.
	Routine
	// Optional: the present route works, but is lossy or out of favour.
	Optional
)

const (
	// The first waves, of 2, 4 and 8 probes, find nearly every detour. After them
	// the peer is most likely dead and sought by many, so a wave is the node's share of fleetWave.
	firstWaves, fleetWave = 3, 1024
	minWave, maxWave      = 2, 16
	// A node may waste probeBurst probes at once, and its share of fleetProbes a second.
	// Those of a search that finds a path are given back.
	probeBurst, fleetProbes = 256, 20_000
	maxOffers               = 8
	// Each later wave has a free probe, so a slow node spaces them out, by up to maxWaveYield.
	maxWaveYield = 8
	// A node may have earlyBurst searches that began early and have found nothing, and its share of fleetEarly more a second.
	earlyBurst, fleetEarly = 8, 200
	// Of its wasted probes, up to lateBurst, or less in a large fleet, and its share of fleetLate a second may be for peers that seem
	// only late. In a fleet that is short of CPU every peer does, and each probe is four more frames for processes that are behind.
	lateBurst, fleetLate = 64, 640
)

// Probe is to be sent along a path to the search's target, which echoes it.
type Probe struct {
	ID   uint64
	Path Path
	Kind ProbeKind
	// Scout is set if its padding could not be paid for, so that it goes without. If it echoes, its path is probed in full.
	Scout bool
}

// ProbeKind is what a probe asks of its relays.
type ProbeKind uint8

// The kinds. Each of the last three is passed on even over links that the relays doubt.
const (
	Plain ProbeKind = iota
	Insisting
	// Bare has no padding. A last relay with no link to the target echoes it itself, if it could make one.
	Bare
	// Dialling has that relay make the link.
	Dialling
)

// Search looks for a path to one node. It must be ended.
type Search struct {
	// Early has the first waves spaced as if nothing were crowded.
	Early bool
	// Pay, unless nil, is asked to pay for a probe's padding, and told whether its path is among the likely ones.
	Pay func(likely bool) bool

	router *Router
	target string
	need   Need

	began, wavesBegan, nextAt time.Duration
	waves, rounds             int
	guesses                   []Path // those left in this round
	offers                    []Path
	broadcast                 broadcast
	sent                      int
	echoed, prompt            bool // prompt is of its first echo
	scouted                   bool // a scout has echoed since the last wave
}

// Search returns a search whose first wave is due at the time given, or a random while later if the whole fleet may have that need.
func (r *Router) Search(at time.Duration, target string, need Need) *Search {
	if need == Routine || need == Probing {
		at += time.Duration(r.random.Int64N(int64(r.fleet.Spread())))
	}
	return &Search{router: r, target: target, need: need, began: at, wavesBegan: at, nextAt: at}
}

// MayStartEarly reports whether a search may begin as if nothing were crowded. One hiccup makes the last few
// round trips long, and a cut just then would be found late. The search must be marked Early if it does begin.
//
// If the fleet really is crowded, such searches find nothing, and soon none is allowed.
func (r *Router) MayStartEarly(now time.Duration) bool {
	return r.early.Take(now, fleetEarly/float64(max(r.fleet.Size(), 40)), 1, earlyBurst)
}

// Sent returns how many probes the search has made.
func (s *Search) Sent() int { return s.sent }

// Offer has a path probed in the next step.
func (s *Search) Offer(path Path) {
	if len(s.offers) < maxOffers {
		s.offers = append(s.offers, path)
	}
}

// Won gives the search's probes back to the budget, and ends it.
func (s *Search) Won() {
	s.router.budget.Earn(float64(s.sent))
	if s.prompt {
		s.router.late.Earn(float64(s.sent))
	}
	if s.Early && s.prompt {
		s.router.early.Earn(1)
	}
	s.End()
}

// End stops the path search's work for this search.
func (s *Search) End() {
	s.router.pathSearch.leave(s)
	s.router.soundPathSearch.leave(s)
}

// Prefer has a path probed first, and holds the guesses back. A lossy path is shorter than a sound one, and may echo sooner.
// But the path may have been cut since. So the first waves still leave before TCP would have repaired a loss.
func (s *Search) Prefer(path Path) {
	s.Offer(path)
	s.nextAt += timing.Cut / 2
	s.began, s.wavesBegan = s.nextAt, s.nextAt
}

// SeekSound returns a search for a path of sound links. It takes no steps, and only waits until a path search has Found one.
func (r *Router) SeekSound(now time.Duration, target string) *Search {
	s := r.Search(now, target, Sought)
	r.soundPathSearch.join(now, s)
	return s
}

// Found returns the first path that a path search has offered, or nil.
func (s *Search) Found() Path {
	if len(s.offers) == 0 {
		return nil
	}
	return s.offers[0]
}

// Step returns the probes that are due, and how long the next step may wait.
func (s *Search) Step(now time.Duration, need Need) (probes []Probe, wait time.Duration) {
	r := s.router
	unbegun := s.need == Probing && s.waves == 0
	if (s.need >= Queued || unbegun) && need < s.need { // a slow search's waves say nothing of the present trouble
		s.wavesBegan, s.nextAt, s.waves, s.rounds, s.guesses, s.echoed = now, now, 0, 0, nil, false
		if s.need == Optional || now < s.began {
			s.began = now
		}
	}
	s.need = need
	for _, path := range s.offers {
		if r.mayProbe(now, probeBurst) {
			s.pay(true) // an offer is not made twice, so it goes in any case
			probes = append(probes, s.probe(now, path, true))
		}
	}
	s.offers = nil
	if now >= s.nextAt {
		probes = append(probes, s.wave(now)...)
		s.nextAt = now + s.gap(now)
	}
	wait = s.nextAt - now
	if need == Stalled && !s.echoed {
		bare, next := s.broadcastStep(now)
		probes, wait = append(probes, bare...), min(wait, next)
	}
	// A path search is dear in a large fleet, and needless for a peer that turns out to be dead.
	// In a crowded fleet the echoes may merely be late, and a path search would crowd it more.
	pathSearchAt := s.began + 10*r.Trips(now).Patience(2) + 2*r.fleet.Spread()
	// While a leader answers, nothing is lost if another manager, or a node that is down, is not found.
	led := s.began < r.ledAt && r.Led(now)
	switch {
	case need == Late || need == Optional || need == Routine && led:
		r.pathSearch.leave(s)
	case now >= pathSearchAt:
		r.pathSearch.join(now, s)
	default:
		wait = min(wait, pathSearchAt-now)
	}
	return probes, wait
}

func (s *Search) wave(now time.Duration) (probes []Probe) {
	r := s.router
	size, likely := s.waveSize(now), s.waves < firstWaves && s.need <= Probing
	if len(s.guesses) == 0 {
		s.nextRound(now)
	} else if s.rounds == 1 {
		s.hoistProven(now)
	}
	// The budget slows a search and never stops it: a later wave's first probe is free.
	free := s.waves > 0 && (s.need != Late || now-s.wavesBegan >= timing.Retry)
	for len(probes) < size && len(s.guesses) > 0 && (s.mayGuess(now, likely) || len(probes) == 0 && free) {
		probe := s.probe(now, s.guesses[0], s.rounds > 1 && s.need != Optional)
		if !s.pay(likely) && len(probes) > 0 {
			probe.Scout, r.probes.last().scout = true, true
		}
		probes, s.guesses = append(probes, probe), s.guesses[1:]
	}
	s.scouted = false
	// Everybody reaches the managers, so they would win most searches in a wide fault, and then carry its traffic.
	if s.waves >= firstWaves && s.need <= Probing && now-s.wavesBegan >= r.fleet.Spread()/4 {
		managers := r.ranked(now, slices.Clone(r.fleet.rings[cluster.Manager]), s.target, suspect)
		if len(managers) > 0 {
			probes = append(probes, s.probe(now, Path{managers[0]}, true))
		}
	}
	s.waves++
	return probes
}

// mayGuess spends the budgets on one probe of a wave. Half of each is kept for the likelier guesses.
func (s *Search) mayGuess(now time.Duration, likely bool) bool {
	r := s.router
	if s.need == Late {
		limit := max(lateBurst*40/float64(max(r.fleet.Size(), 40)), 2*minWave)
		if s.waves >= firstWaves {
			limit /= 2
		}
		if !r.late.Take(now, fleetLate/float64(max(r.fleet.Size(), 40)), 1, limit) {
			return false
		}
	}
	if likely {
		return r.mayProbe(now, probeBurst)
	}
	return r.mayProbe(now, probeBurst/2)
}

func (s *Search) pay(likely bool) bool { return s.Pay == nil || s.Pay(likely) }

func (s *Search) waveSize(now time.Duration) int {
	share := min(max(fleetWave/s.router.fleet.Size(), minWave), maxWave)
	switch {
	case s.need >= Queued:
		return minWave
	case s.need == Late && s.router.Trips(now).Crowding() > 1: // every probe adds to the late process's work
		return minWave
	case s.waves >= firstWaves:
		return share
	case s.need == Late:
		return min(minWave<<s.waves, share)
	}
	return minWave << s.waves
}

// hoistProven puts first a relay that another search has proven meanwhile. One fault stalls many links at once.
func (s *Search) hoistProven(now time.Duration) {
	if i := slices.IndexFunc(s.guesses, func(p Path) bool { return s.router.rank(now, p[0]) == proven }); i > 0 {
		s.guesses[0], s.guesses[i] = s.guesses[i], s.guesses[0]
	}
}

// nextRound lists more guesses. The first round has only likely relays. Each later one has longer paths, and then every relay again.
func (s *Search) nextRound(now time.Duration) {
	r := s.router
	if s.rounds == 0 {
		s.rounds, s.guesses = 1, r.oneRelay(now, s.target, silent)
		if len(s.guesses) == 0 {
			s.guesses = r.oneRelay(now, s.target, failed)
		}
	}
	if len(s.guesses) == 0 {
		s.rounds, s.guesses = s.rounds+1, append(r.twoRelays(now, s.target), r.oneRelay(now, s.target, suspect)...)
	}
}

// gap is the time from one wave to the next. It grows with the search's age, so a long search costs little more than a short one.
func (s *Search) gap(now time.Duration) time.Duration {
	trips := s.router.Trips(now)
	if s.need == Stalled && s.waves < firstWaves { // these waves are worth more than the wait for a distant echo
		if s.Early {
			trips = trips.Uncrowded()
		}
		return max(trips.Patience(2)-2*trips.Floor, timing.MinPatience)
	}
	gap := max((now-s.wavesBegan)/2, trips.Patience(2))
	yield, queue := min(s.router.yield(now), maxWaveYield), s.router.queue
	switch s.need {
	case Queued, Routine:
		return time.Duration(float64(min(max(gap, timing.Routine), max(2*timing.Retry, queue))) * yield)
	case Optional:
		return min(2*gap, 2*timing.Retry)
	}
	if s.need == Probing {
		gap = max(gap, s.router.fleet.Spread()/2)
	}
	gap = min(gap, max(timing.Retry/2, queue))
	if s.need == Late && s.waves >= firstWaves {
		yield = max(yield, trips.Crowding())
	}
	return time.Duration(float64(gap) * yield)
}

func (r *Router) mayProbe(now time.Duration, limit float64) bool {
	return r.budget.Take(now, fleetProbes/float64(max(r.fleet.Size(), 40))/r.Trips(now).Crowding()/r.yield(now), 1, limit)
}

func (s *Search) probe(now time.Duration, path Path, insist bool) Probe {
	s.sent++
	s.router.relays.probed(now, path[0])
	probe := Probe{ID: s.router.probes.add(sentProbe{search: s, path: path, at: now, afterEcho: s.echoed}), Path: path}
	if insist {
		probe.Kind = Insisting
	}
	return probe
}

// Echo is a probe that has come back.
type Echo struct {
	Search *Search // which may have ended
	Path   Path
	Trip   time.Duration
	// First is set for the search's first echo, and Confirms for one whose probe left after that had come.
	First, Confirms bool
	// Bare says that it proves nothing yet, since the path may drop large packets or lack its last link. The search goes on to probe it in full.
	Bare bool
}

// Echoed takes note of an echo, and reports whether it is to a recent probe.
func (r *Router) Echoed(now time.Duration, id uint64) (Echo, bool) {
	sent, recent := r.probes.find(id)
	if !recent {
		return Echo{}, false
	}
	if sent.bare {
		sent.search.broadcast.found(now, sent.path)
		return Echo{Search: sent.search, Path: sent.path, Bare: true}, true
	}
	if s := sent.search; sent.scout {
		if !s.scouted {
			s.scouted = true
			s.Offer(sent.path)
		}
		return Echo{Search: s, Path: sent.path, Bare: true}, true
	}
	trip := now - sent.at
	r.relays.echoed(now, sent.path[0])
	// When a cut heals, all the probes that it held come back together. Their trips say nothing of crowding.
	if trip < timing.Recent && !sent.search.echoed {
		r.NoteTrip(now, trip/time.Duration(len(sent.path)+1))
	}
	first := !sent.search.echoed
	if first { // more waves would only queue behind a slow one
		sent.search.prompt = trip <= 2*r.Trips(now).Uncrowded().Patience(len(sent.path)+1)
		sent.search.nextAt = max(sent.search.nextAt, now+min(trip, timing.Retry/2))
	}
	sent.search.echoed = true
	return Echo{Search: sent.search, Path: sent.path, Trip: trip, First: first, Confirms: sent.afterEcho}, true
}

type sentProbe struct {
	search                 *Search
	path                   Path
	at                     time.Duration
	afterEcho, bare, scout bool
}

// probeLog holds the probes of the last timing.Memory, which are numbered in turn.
type probeLog struct {
	sent    []sentProbe
	firstID uint64
}

func (l *probeLog) add(p sentProbe) (id uint64) {
	for len(l.sent) > 0 && p.at-l.sent[0].at > timing.Memory {
		l.sent, l.firstID = l.sent[1:], l.firstID+1
	}
	l.sent = append(l.sent, p)
	return l.firstID + uint64(len(l.sent)) - 1
}

func (l *probeLog) last() *sentProbe { return &l.sent[len(l.sent)-1] }

func (l *probeLog) find(id uint64) (sentProbe, bool) {
	if id-l.firstID >= uint64(len(l.sent)) {
		return sentProbe{}, false
	}
	return l.sent[id-l.firstID], true
}
