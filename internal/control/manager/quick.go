package manager

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A unit drops a late copy without probers, if two copies stay, or one and a deputy. That helps only if its server is the odd one out,
// which a race of pings shows (ping_race.go). Among busy machines a drop for a hiccup would only add load. So the slower the winners
// were, the more of a hiccup the request sits out here, and from promptPing on all of it. A silence that outlasts a hiccup is decided
// for all the server's partners (silences.go). Nothing here bears on safety: see change.go.

// quickDropRate is the budget of copies to drop in a second. The burst covers the units with work in a lost rack.
const quickDropRate, quickDropBurst = 1000, 8192

func newQuickDropBudget() *rate.Limiter { return rate.NewLimiter(quickDropRate, quickDropBurst) }

// quickDrops returns the part of a request that the log should grant.
func (l *leader) quickDrops(ctx context.Context, c placement.Change, said wire.Silence) placement.Change {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	staying, deputised := l.staying(c)
	if len(staying) == 0 {
		c.Claims = nil
		return c
	}
	partner, silentSince := l.peer(c.Partner), time.Now().Add(-said.For)
	race := pingRace{asker: c.From, staying: staying, deputised: deputised, patient: said.For > 0 || said.Refuses}
	silence := newSilence(nil) // a partner that only lags has none to share
	if c.Cause == wire.MissedPing {
		race.silent, race.silentFor = c.Partner, func() time.Duration { return partner.Evidence().Unanswered }
		race.hasEnded = func() bool { return said.Refuses && partner.Evidence().Refused }
		silence = l.silences.of(c.Partner, partner)
	}
	if race.patient && l.needsOnlyDeputies(c) {
		race.decided = silence.decided
	}
	prepared := l.prepareCommit(ctx)
	outcome := l.runRace(ctx, race)
	c.Claims = slices.DeleteFunc(slices.Clone(c.Claims), func(claim wire.Claim) bool { return !outcome.won[claim.Unit] })
	if len(c.Claims) == 0 {
		return c
	}
	if c.Cause == wire.MissedPing {
		silence.timing.Do(func() { go l.timeSilence(c.Partner, silence, silentSince) })
	}

	hiccup, patience := l.silences.hiccupOf(l.now(), c.Partner), said.Patience
	switch {
	case !l.mayDropForHiccup(len(c.Claims)):
		patience = max(patience, hiccup)
	case race.patient:
		patience = max(patience, hiccup*min(outcome.took, promptPing)/promptPing)
	}
	left := patience - max(time.Since(silentSince), partner.Evidence().Unanswered)
	mustWait := left > 0 && !said.Refuses && !wait.Happened(race.decided)
	if mustWait && wakes(ctx, partner, left, race.decided) || wait.Happened(silence.answered) {
		c.Claims = nil
		return c
	}

	if said.Refuses || time.Since(silentSince) >= hiccup {
		silence.decide()
	}
	if c.Cause == wire.MissedPing {
		go l.timePause(c.Partner)
	}
	prepared()
	return c
}

// mayDropForHiccup spends the budget, unless the races show an overload.
func (l *leader) mayDropForHiccup(drops int) bool {
	return !l.lateAskers.showOverload(l.countNodes()) && affords(l.quickBudget, drops)
}

// wakes reports whether a server answers within some time, and before its silence is decided. It does if ctx ends first.
func wakes(ctx context.Context, server *link.Peer, within time.Duration, decided <-chan struct{}) bool {
	answered := make(chan bool, 1)
	go func() { answered <- reaches(ctx, server, within) }()
	select {
	case yes := <-answered:
		return yes || ctx.Err() != nil
	case <-decided:
		return false
	}
}

// runRace gives a race its pings, and notes an asker that is late.
func (l *leader) runRace(ctx context.Context, race pingRace) raceOutcome {
	var askerWasPrompt atomic.Bool
	began := time.Now()
	race.ping = func(id cluster.NodeID) bool {
		if id != race.asker {
			return l.peer(id).Reach(ctx)
		}
		answered := l.pingAsker(ctx, id)
		askerWasPrompt.Store(answered && time.Since(began) < promptPing)
		return answered
	}
	outcome := race.run(ctx)
	if !askerWasPrompt.Load() && time.Since(began) >= promptPing {
		l.lateAskers.note(race.asker)
	}
	return outcome
}

// needsOnlyDeputies reports whether no unit of a request has another current copy, of which its asker could not speak.
func (l *leader) needsOnlyDeputies(c placement.Change) (only bool) {
	l.View(func(s *placement.State) {
		only = !slices.ContainsFunc(c.Claims, func(claim wire.Claim) bool { u := s.Unit(claim.Unit); return u != nil && u.CanSpareOne() })
	})
	return only
}

// askerPadding is more than an ordinary packet holds. Nothing writes to it.
var askerPadding = make([]byte, 2<<10)

// paddedPingLevel is the first at which servers echo a manager's body.
const paddedPingLevel cluster.Level = 9

// pingAsker needs large packets to pass both ways. A server that gets only small ones finds its partners silent, and could take no write.
func (l *leader) pingAsker(ctx context.Context, id cluster.NodeID) (answered bool) {
	var level cluster.Level
	l.View(func(s *placement.State) { level = s.Level() })
	if level < paddedPingLevel {
		return l.peer(id).Reach(ctx)
	}
	return member.Echo(ctx, l.peer(id), buf.Buf{B: askerPadding}, true) == nil
}

// timePause learns how long a server stays silent after a quick drop. If that has served all its clients, no round of
// probers will time it, and the next, longer pause would pass for a death. The race's ping is still under way.
func (l *leader) timePause(id cluster.NodeID) {
	if _, running := l.timedPauses.LoadOrStore(id, nil); running {
		return
	}
	defer l.timedPauses.Delete(id)
	ctx, cancel := context.WithTimeout(l.ctx, processHiccups.most)
	defer cancel()
	peer := l.peer(id)
	answered, began, process := peer.NextAnswer(), l.now(), peer.Process()
	if !peer.Owes() || !wait.Sleep(ctx, 2*timing.DelayedAck+timing.Tick) || wait.Happened(answered) || peer.Evidence().Mute {
		return
	}
	if wait.Happens(ctx, answered) && process == peer.Process() {
		l.noise.note(l.now(), id, wire.MachineAccepts, l.now()-began, true)
	}
}

func (l *leader) countNodes() (n int) {
	l.View(func(s *placement.State) { n = len(s.Nodes()) })
	return n
}

// affords reports whether the budget has so many drops left. Beyond it, clients sit a hiccup out.
func affords(budget *rate.Limiter, drops int) bool {
	return budget.AllowN(time.Now(), min(drops, quickDropBurst))
}

// staying returns the servers, other than the asker, that must be alive for each drop to leave two disks for the writes.
// If no other copy is current, that is the deputy. A unit that would have neither is left out.
//
// The deputised units have three current copies, and a deputy could take the place of the one that stays, if that is silent too.
func (l *leader) staying(c placement.Change) (staying map[cluster.UnitID][]cluster.NodeID, deputised map[cluster.UnitID]bool) {
	staying, deputised = map[cluster.UnitID][]cluster.NodeID{}, map[cluster.UnitID]bool{}
	l.View(func(s *placement.State) {
		settings := s.Settings()
		hasDeputies := settings.DeputyLogSize() > 0
		for _, claim := range c.Claims {
			switch u := s.Unit(claim.Unit); {
			case u == nil:
			case u.CanSpareOne():
				staying[u.ID] = slices.DeleteFunc(u.OtherCurrent(c.From), func(id cluster.NodeID) bool { return id == c.Partner })
				if hasDeputies && c.Cause == wire.MissedPing {
					deputised[u.ID] = true
				}
			case s.NamesDeputy(u, &c, &claim):
				staying[u.ID] = []cluster.NodeID{claim.Deputy}
			}
		}
	})
	return staying, deputised
}
