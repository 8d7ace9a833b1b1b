package route

import (
	"slices"
	"time"

	"causeway/internal/transport/timing"
)

// firstCanvassed is how many nodes a canvass asks at first. Each later step asks three times as many as all before it, and these.
const firstCanvassed = 16

// canvass asks every node, once, to pass a bare probe on to the target, and to dial the target if it has no link.
//
// It finds a lone link to the target much sooner than a survey. A dead target costs each node a frame and
// an unanswered dial, and no reply. It starts narrow, so that a target which many could dial is dialled by few.
type canvass struct {
	paths        []Path // left to try
	listed, sent int    // listed counts rounds: our neighbours, and then the nodes beyond them
	nextAt       time.Duration
}

// canvassStep returns the probes of the canvass that are due, and how long the next may wait.
func (s *Search) canvassStep(now time.Duration) (probes []Probe, wait time.Duration) {
	r, c := s.router, &s.canvass
	patience := r.Trips(now).Patience(2)
	// The second round costs more, so it waits until a failover has ended the calls to a target that is dead.
	starts := []time.Duration{10 * patience, 50 * patience}
	due := c.nextAt
	if len(c.paths) == 0 {
		if c.listed == len(starts) {
			return nil, timing.Retry
		}
		due = max(due, s.wavesBegan+starts[c.listed])
	}
	if now < due {
		return nil, due - now
	}
	if len(c.paths) == 0 {
		c.paths = r.canvassPaths(s.target, c.listed > 0)
		c.listed++
	}
	// A node that misses a whole rack runs out of this budget, which is enough for one target on both lanes.
	size := float64(r.fleet.Size())
	for len(probes) < firstCanvassed+3*c.sent && len(c.paths) > 0 && r.canvassed.Take(now, size/timing.Survey.Seconds(), 1, 2*size) {
		probes = append(probes, Probe{ID: r.probes.add(sentProbe{search: s, path: c.paths[0], at: now, bare: true}), Path: c.paths[0], Bare: true})
		c.paths = c.paths[1:]
	}
	c.sent, c.nextAt = c.sent+len(probes), now+2*patience
	return probes, 2 * patience
}

// canvassPaths lists a path to each neighbour, or else to each other node of our role by way of some neighbour.
func (r *Router) canvassPaths(target string, beyond bool) (paths []Path) {
	names := slices.DeleteFunc(r.fleet.Names(), func(name string) bool { return name == target || name == r.self.Name })
	r.shuffle(names)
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
	for i, name := range names {
		if len(bridges) > 0 && r.link(name) != Good && r.fleet.places[name].role == r.self.Role {
			paths = append(paths, Path{bridges[i%len(bridges)], name})
		}
	}
	return paths
}
