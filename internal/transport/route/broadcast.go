package route

import (
	"slices"
	"time"

	"causeway/internal/transport/timing"
)

// firstBroadcast is how many nodes a broadcast asks at first. Each later step asks three times as many as all before it, and these.
const firstBroadcast = 16

// broadcast asks every node, once, whether it has a link to the target or could make one.
//
// It finds a lone link to the target much sooner than a path search. A dead target costs each node a frame and
// an unanswered dial, and no reply. It stops at the first answer, and then has those that answered make their links
// one by one. So a target that is only starved, and that everybody could dial, gets few handshakes.
type broadcast struct {
	paths        []Path // left to try
	listed, sent int    // listed counts rounds: our neighbours, and then the nodes beyond them
	nextAt       time.Duration

	answers []Path
	foundAt time.Duration
	tries   int
}

func (c *broadcast) found(now time.Duration, path Path) {
	if len(c.answers) == 0 {
		c.foundAt, c.nextAt = now, now
	}
	if len(c.answers) < maxOffers {
		c.answers = append(c.answers, path)
	}
}

// tryAnswers probes the paths that the broadcast has found, one more at every third try.
func (s *Search) tryAnswers(now time.Duration) (probes []Probe, wait time.Duration) {
	r, c := s.router, &s.broadcast
	if now >= c.nextAt {
		for _, path := range c.answers[:min(1+c.tries/3, len(c.answers))] {
			if r.mayProbe(now, probeBurst) || len(probes) == 0 {
				probe := s.probe(now, path, true)
				probe.Kind = Dialling
				probes = append(probes, probe)
			}
		}
		c.tries, c.nextAt = c.tries+1, now+max(r.Trips(now).Patience(2), (now-c.foundAt)/2)
	}
	return probes, c.nextAt - now
}

// broadcastStep returns the probes of the broadcast that are due, and how long the next may wait.
func (s *Search) broadcastStep(now time.Duration) (probes []Probe, wait time.Duration) {
	r, c := s.router, &s.broadcast
	if len(c.answers) > 0 {
		return s.tryAnswers(now)
	}
	patience := r.Trips(now).Patience(2)
	// The second round costs more, so it waits until a failover has ended the calls to a target that is dead.
	starts := []time.Duration{10 * patience, 50 * patience}
	due := c.nextAt
	if len(c.paths) == 0 {
		if c.listed == len(starts) {
			return nil, timing.Retry
		}
		start := s.wavesBegan + starts[c.listed]
		if r.Led(now) { // a failover is far likelier than a lone link, and in a fleet the broadcasts for a rack would hold it up
			start += r.fleet.Spread() / 2
		}
		due = max(due, start)
	}
	if now < due {
		return nil, due - now
	}
	if len(c.paths) == 0 {
		c.paths = r.broadcastPaths(s.target, c.listed > 0)
		c.listed++
	}
	// A node that misses a whole rack runs out of this budget, which is enough for one target on both lanes.
	size, yield := float64(r.fleet.Size()), r.yield(now)
	for len(probes) < firstBroadcast+3*c.sent && len(c.paths) > 0 && r.broadcast.Take(now, size/timing.PathSearch.Seconds(), yield, 2*size) {
		probes = append(probes, Probe{ID: r.probes.add(sentProbe{search: s, path: c.paths[0], at: now, bare: true}), Path: c.paths[0], Kind: Bare})
		c.paths = c.paths[1:]
	}
	c.sent, c.nextAt = c.sent+len(probes), now+2*patience
	return probes, 2 * patience
}

// broadcastPaths lists a path to each neighbour, or else to each other node of our role by way of some neighbour.
func (r *Router) broadcastPaths(target string, beyond bool) (paths []Path) {
	// All who seek one target ask in the same order. They then choose among the same few relays, which share their links.
	at := max(slices.Index(r.fleet.names, target), 0)
	names := slices.Concat(r.fleet.names[at:], r.fleet.names[:at])
	names = slices.DeleteFunc(names, func(name string) bool { return name == target || name == r.self.Name })
	var bridges []string
	for _, name := range names {
		switch {
		case r.link(name) != Good:
		case !beyond:
			paths = append(paths, Path{name})
		case r.fleet.places[name].role == across(r.self.Role):
			bridges = append(bridges, name)
		}
	}
	r.shuffle(bridges)
	for i, name := range names {
		if len(bridges) > 0 && r.link(name) != Good && r.fleet.places[name].role == r.self.Role {
			paths = append(paths, Path{bridges[i%len(bridges)], name})
		}
	}
	return paths
}
