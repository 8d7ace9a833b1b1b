package manager

import (
	"context"
	"maps"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// The leader pings the asker, the copies that stay and a silent partner together, and the partner must lose by far.
// An overload slows them all, and so raises the bar by itself.

const (
	// loserTimes is how many times as long as the others a silent partner must take.
	loserTimes = 3
	// leastMargin is the least by which it must lose.
	leastMargin = time.Millisecond
	// promptPing is the time in which the others answer on machines that are not busy.
	promptPing = 2 * timing.Tick
)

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
	// hasEnded, if not nil, reports whether its port refuses both the asker and the leader. It has then lost by far.
	hasEnded func() bool
	// patient races wait for the asker, and for the others in proportion. Any other is lost unless they are all prompt.
	patient bool
	// decided, if not nil, is closed once another race has shown that the partner is lost. Every unit has then won.
	decided <-chan struct{}
	// ping waits for a server's answer. It returns false if it is given up.
	ping func(cluster.NodeID) bool
}

type raceOutcome struct {
	// won has the units that may drop their copy. One that is left out is soon asked for again, so a late server holds up only its own units.
	won map[cluster.UnitID]bool
	// took is how long the asker and the servers that stay took to answer, for the first of those.
	took time.Duration
}

// run needs the asker to beat the partner too. A server that has just gone deaf, or whose own port is full, finds sound partners late.
// It would have one dropped, and then be dropped itself.
func (r pingRace) run(ctx context.Context) (o raceOutcome) {
	if wait.Happened(r.decided) {
		return r.wonByAll()
	}
	began, answers, pinged := time.Now(), r.pingAll(), len(r.staying)
	end := time.NewTimer(promptPing)
	defer end.Stop()
	if r.patient {
		end.Stop()
	}
	answered := map[cluster.NodeID]bool{}
	var askerWonByFar bool
	for {
		select {
		case <-ctx.Done():
			return raceOutcome{}
		case <-r.decided:
			return r.wonByAll()
		case <-end.C:
			if len(o.won) == 0 && askerWonByFar {
				return raceOutcome{won: r.deputised}
			}
			return o
		case id := <-answers:
			answered[id] = true
			took := time.Since(began)
			if id == r.silent {
				return raceOutcome{}
			}
			askerWonByFar = askerWonByFar || id == r.asker && loserTimes*took <= promptPing
			wasFirst := len(o.won) == 0
			if o.won = r.unitsAmong(answered); len(o.won) > 0 {
				maps.Copy(o.won, r.deputised)
			}
			switch awaitsOthers := len(o.won) == 0 && id == r.asker; {
			case len(o.won) > 0 && wasFirst:
				o.took = took
				end.Reset(max(leastMargin, (loserTimes-1)*took))
			case awaitsOthers && askerWonByFar && len(r.deputised) == pinged: // earlier races' pings count
				end.Reset(max(leastMargin, (loserTimes-1)*took, promptPing-r.silentFor()))
			case awaitsOthers && r.patient:
				end.Reset(max(promptPing, loserTimes*took) - took)
			}
			if len(o.won) == pinged && r.hasLostBy(loserTimes*o.took+leastMargin) {
				return o
			}
		}
	}
}

func (r pingRace) hasLostBy(silence time.Duration) bool {
	return r.silent == 0 || r.silentFor() >= silence || r.hasEnded != nil && r.hasEnded()
}

func (r pingRace) wonByAll() raceOutcome {
	won := map[cluster.UnitID]bool{}
	for unit := range r.staying {
		won[unit] = true
	}
	return raceOutcome{won: won}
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
