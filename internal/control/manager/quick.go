package manager

import (
	"context"
	"maps"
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
	"causeway/internal/transport/timing"
)

// A unit drops a late copy without probers, if two copies stay, or one and a deputy. That helps only if its server is the odd one out. So the leader
// pings the asker, the copies that stay and a silent partner together, and the partner must lose by far. An overload
// slows them all, and so raises the bar by itself. Nothing here bears on safety: see change.go.

const (
	// loserTimes is how many times as long as the others a silent partner must take.
	loserTimes = 3
	// leastMargin is the least by which it must lose.
	leastMargin = time.Millisecond
	// promptPing is the time in which the others must answer. Where they all take longer, a drop would only add load.
	promptPing = 2 * timing.Tick
	// quickDropRate is the budget of copies to drop in a second. The burst covers the units with work in a lost rack.
	quickDropRate, quickDropBurst = 1000, entryClaims
)

func newQuickDropBudget() *rate.Limiter { return rate.NewLimiter(quickDropRate, quickDropBurst) }

// quickDrops returns the part of a request that the log should grant.
func (l *leader) quickDrops(ctx context.Context, c placement.Change) placement.Change {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	staying, deputised := l.staying(c)
	partner := l.peer(c.Partner)
	if len(staying) == 0 {
		c.Claims = nil
		return c
	}
	var askerAnswered atomic.Bool
	ping := func(id cluster.NodeID) bool {
		if id != c.From {
			return l.peer(id).Reach(ctx)
		}
		askerAnswered.Store(l.pingAsker(ctx, id))
		return askerAnswered.Load()
	}
	race := pingRace{asker: c.From, staying: staying, deputised: deputised, ping: ping}
	if c.Cause == wire.MissedPing {
		race.silent, race.silentFor = c.Partner, func() time.Duration { return partner.Evidence().Unanswered }
	}
	began := time.Now()
	won := race.run()
	if !askerAnswered.Load() && time.Since(began) >= promptPing {
		l.lateAskers.note(c.From)
	}
	c.Claims = slices.DeleteFunc(slices.Clone(c.Claims), func(claim wire.Claim) bool { return !won[claim.Unit] })
	wakes := func(within time.Duration) bool { return reaches(ctx, partner, within) }
	budget := l.quickBudget
	if len(c.Claims) > 0 && l.lateAskers.showOverload(l.countNodes()) {
		budget = rate.NewLimiter(0, 0)
	}
	if !affords(budget, len(c.Claims), partner.Evidence().Unanswered, wakes) {
		c.Claims = nil
	}
	if len(c.Claims) > 0 && c.Cause == wire.MissedPing {
		go l.timePause(c.Partner)
	}
	return c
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

// affords reports whether to drop so many copies of a server that has been silent for some time.
// Beyond the budget, clients sit a hiccup out: it waits, and says yes only if the server has not woken.
func affords(budget *rate.Limiter, drops int, silent time.Duration, wakes func(within time.Duration) bool) bool {
	return budget.AllowN(time.Now(), min(drops, quickDropBurst)) || silent >= wire.Hiccup || !wakes(wire.Hiccup-silent)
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

// pingRace is one round of pings for a quick drop.
type pingRace struct {
	asker   cluster.NodeID
	staying map[cluster.UnitID][]cluster.NodeID
	// deputised units may go on though nobody who stays has answered, if another unit wins. Otherwise the asker must have beaten them all by far.
	deputised map[cluster.UnitID]bool
	// silent is the partner that must lose, or zero if the request does not call it silent.
	silent cluster.NodeID
	// silentFor is how long it has left the leader's pings unanswered, earlier ones included.
	silentFor func() time.Duration
	// ping waits for a server's answer. It returns false if it is given up.
	ping func(cluster.NodeID) bool
}

// run returns the units that may drop their copy. One that is left out is soon asked for again, so a late server holds up only its own units.
//
// The asker must be prompt. A server that has just gone deaf, or whose own port is full, finds sound partners late.
// It would have one dropped, and then be dropped itself.
func (r pingRace) run() (won map[cluster.UnitID]bool) {
	began, answers, pinged := time.Now(), r.pingAll(), len(r.staying)
	end := time.NewTimer(promptPing)
	defer end.Stop()
	answered := map[cluster.NodeID]bool{}
	var firstWon time.Duration
	var askerWonByFar bool
	for {
		select {
		case <-end.C:
			if len(won) == 0 && askerWonByFar {
				return r.deputised
			}
			return won
		case id := <-answers:
			answered[id] = true
			took := time.Since(began)
			if id == r.silent {
				return nil
			}
			askerWonByFar = askerWonByFar || id == r.asker && loserTimes*took <= promptPing
			wasFirst := len(won) == 0
			if won = r.unitsAmong(answered); len(won) > 0 {
				maps.Copy(won, r.deputised)
			}
			switch {
			case len(won) > 0 && wasFirst:
				firstWon = took
				end.Reset(max(leastMargin, (loserTimes-1)*took))
			case len(won) == 0 && id == r.asker && askerWonByFar && len(r.deputised) == pinged: // earlier races' pings count
				end.Reset(max(leastMargin, (loserTimes-1)*took, promptPing-r.silentFor()))
			}
			if len(won) == pinged && (r.silent == 0 || r.silentFor() >= loserTimes*firstWon+leastMargin) {
				return won
			}
		}
	}
}

// pingAll returns the servers as they answer.
func (r pingRace) pingAll() <-chan cluster.NodeID {
	servers := map[cluster.NodeID]bool{r.asker: true}
	if r.silent != 0 {
		servers[r.silent] = true
	}
	for _, ids := range r.staying {
		for _, id := range ids {
			servers[id] = true
		}
	}
	answers := make(chan cluster.NodeID, len(servers))
	for id := range servers {
		go func() {
			if r.ping(id) {
				answers <- id
			}
		}()
	}
	return answers
}

// unitsAmong returns the units whose asker and staying copies have all answered.
func (r pingRace) unitsAmong(answered map[cluster.NodeID]bool) map[cluster.UnitID]bool {
	units := map[cluster.UnitID]bool{}
	for unit, ids := range r.staying {
		if answered[r.asker] && !slices.ContainsFunc(ids, func(id cluster.NodeID) bool { return !answered[id] }) {
			units[unit] = true
		}
	}
	return units
}
