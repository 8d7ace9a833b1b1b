package route

import (
	"slices"
	"time"

	"causeway/internal/transport/timing"
)

const (
	// queryBurst is the most queries that a node sends at once.
	queryBurst = 16
	// MaxRelays bounds a path.
	MaxRelays = 250
	// maxUnlisted bounds the nodes that a pass takes from answers although they are not in the Fleet.
	maxUnlisted = 1024
)

// Query asks a node for its working links.
type Query struct {
	To   string // may be this node
	Path Path
	// Missing is the nodes that it should test its links to, and dial if it has none.
	Missing []string
	// Sound asks only for links that lose no packets, and for tests that would show a loss.
	Sound bool
}

// pathSearch is a breadth-first search of the working links, which all of a node's long searches share.
//
// Each pass starts at this node, and asks each node that an answer names, once, by
// way of the node that named it. Whoever does not answer is missing in the next pass.
// Everybody who is asked then tests its link to the missing nodes, so a link that
// only seemed to work is not named again, and one that was never dialled is. So if any
// working link leads out of the nodes that a pass reached, a later pass reaches more.
//
// A node that the last pass missed is first asked only for its links, and for tests when the rest of the pass has been asked.
// When an isolated node returns it misses everybody, and each of the first that it reached would otherwise dial the whole fleet.
//
// Every pass has to ask every node in reach: a limit may slow the path search, but must not skip a node.
type pathSearch struct {
	sound    bool
	searches []*Search

	queue    []Query
	answered map[string]bool // has every node that this pass has queued; nil before the first pass
	missing  map[string]bool // in the last pass; true if it was asked
	passes   int             // since a search last joined
	began    time.Duration   // this pass
	askedAt  time.Duration
}

func (v *pathSearch) join(now time.Duration, s *Search) {
	if slices.Contains(v.searches, s) {
		return
	}
	v.searches, v.passes = append(v.searches, s), 0
	if now-v.began > 2*timing.PathSearch { // a slow pass is out of date
		v.queue, v.answered = nil, nil
	}
}

func (v *pathSearch) leave(s *Search) {
	v.searches = slices.DeleteFunc(v.searches, func(other *Search) bool { return other == s })
	if len(v.searches) == 0 {
		*v = pathSearch{sound: v.sound}
	}
}

// SearchingPaths reports whether Queries has work to do.
func (r *Router) SearchingPaths() bool {
	return len(r.pathSearch.searches)+len(r.soundPathSearch.searches) > 0
}

func (r *Router) pathSearchOf(sound bool) *pathSearch {
	if sound {
		return &r.soundPathSearch
	}
	return &r.pathSearch
}

// Queries returns those that are due. While SearchingPaths, call it again after the wait, and after each answer.
func (r *Router) Queries(now time.Duration) (queries []Query, wait time.Duration) {
	wait = timing.Retry
	for _, sound := range []bool{r.soundFirst, !r.soundFirst} {
		if v := r.pathSearchOf(sound); len(v.searches) > 0 {
			due, next := r.queriesOf(v, now)
			if len(due) > 0 {
				r.soundFirst = !sound
			}
			queries, wait = append(queries, due...), min(wait, next)
		}
	}
	return queries, wait
}

func (r *Router) queriesOf(v *pathSearch, now time.Duration) (queries []Query, wait time.Duration) {
	if len(v.queue) == 0 {
		// The pause is for late answers, and for the links that the last pass asked for.
		pause := max(min(10*timing.Tick<<min(v.passes, 8), max(timing.Retry, r.queue)), 4*r.Trips(now).Patience(2))
		if v.answered != nil && now < v.askedAt+pause {
			return nil, v.askedAt + pause - now
		}
		r.beginPass(v, now)
	}
	rate := r.queryRate(now)
	for len(v.queue) > 0 && r.queries.Take(now, rate, 1, min(1+rate, queryBurst)) {
		queries, v.queue, v.askedAt = append(queries, v.queue[0]), v.queue[1:], now
	}
	if len(queries) > 0 {
		missing := v.stillMissing()
		for i, q := range queries {
			queries[i].Sound = v.sound
			if !v.newlyFound(q.To) {
				queries[i].Missing = missing
			}
			if v.sound { // that the query arrives does not show that its last link is sound
				came := append(Path{r.self.Name}, q.Path...)
				queries[i].Missing = append(slices.Clip(queries[i].Missing), came[len(came)-1])
			}
		}
	}
	return queries, max(time.Duration(float64(time.Second)/rate), 4*timing.Tick)
}

func (r *Router) beginPass(v *pathSearch, now time.Duration) {
	v.missing = map[string]bool{}
	if v.answered != nil {
		for _, name := range r.fleet.names {
			if answered, asked := v.answered[name]; !answered {
				v.missing[name] = asked
			}
		}
		v.passes++
	}
	v.queue, v.answered, v.began = []Query{{To: r.self.Name}}, map[string]bool{r.self.Name: false}, now
}

func (r *Router) queryRate(now time.Duration) float64 {
	rate, least := r.queryRates()
	rate /= r.yield(now)
	if !r.pathSearch.awaited() && !r.soundPathSearch.awaited() {
		rate = least
	}
	return rate / min(r.Trips(now).Crowding(), 2)
}

func (v *pathSearch) awaited() bool {
	return slices.ContainsFunc(v.searches, func(s *Search) bool { return s.need <= Sought })
}

// newlyFound reports whether the last pass missed a node, and this one has yet to hear from it.
func (v *pathSearch) newlyFound(name string) bool {
	_, missed := v.missing[name]
	return missed && !v.answered[name]
}

// stillMissing returns the targets and the other missing nodes, less those that have answered since.
// It is enough for one that nobody had named to be named now, or a pass that finds the way to a fleet would set it all dialling.
func (v *pathSearch) stillMissing() (names []string) {
	for _, s := range v.searches {
		names = append(names, s.target)
	}
	for name, asked := range v.missing {
		if _, named := v.answered[name]; asked || !named {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return v.answered[name] })
}

// Answered takes a node's answer to a query that went along path. It returns the targets whose searches have a new path to probe.
func (r *Router) Answered(from string, path Path, sound bool, links []string) (targets []string) {
	v := r.pathSearchOf(sound)
	if v.answered == nil || len(path) >= MaxRelays {
		return nil
	}
	if v.newlyFound(from) {
		v.queue = append(v.queue, Query{To: from, Path: path})
	}
	v.answered[from] = true
	var onward Path
	if from != r.self.Name {
		onward = append(slices.Clip(path), from)
	}
	for _, s := range v.searches {
		if len(onward) > 0 && slices.Contains(links, s.target) && !slices.Contains(onward, s.target) {
			s.Offer(onward)
			targets = append(targets, s.target)
		}
	}
	links = slices.DeleteFunc(slices.Clone(links), func(name string) bool {
		_, queued := v.answered[name]
		return queued || slices.Contains(onward, name)
	})
	r.shuffle(links)
	for _, name := range links[:min(len(links), max(r.fleet.Size()+maxUnlisted-len(v.answered), 0))] {
		v.answered[name] = false
		at := len(v.queue)
		if _, missed := v.missing[name]; missed { // the way to the other missing nodes most likely leads through it
			at = 0
		}
		v.queue = slices.Insert(v.queue, at, Query{To: name, Path: onward})
	}
	return targets
}
