package route

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// relayLog is how each node has lately done as the first relay of a path, to any
// target. One fault tends to stall several links, and the same relays to repair them.
type relayLog map[string]relayRecord

type relayRecord struct {
	// It has returned a probe, or a detour through it has failed, within timing.Memory before these.
	echoedUntil, failedUntil time.Duration
	// It has returned no probe since the one sent at probedAt.
	owes     bool
	probedAt time.Duration
}

func (l relayLog) probed(now time.Duration, name string) {
	r := l[name]
	if !r.owes || now-r.probedAt >= timing.Memory {
		r.owes, r.probedAt = true, now
		l[name] = r
	}
}

func (l relayLog) echoed(now time.Duration, name string) {
	l[name] = relayRecord{echoedUntil: now + timing.Memory, failedUntil: l[name].failedUntil}
}

func (l relayLog) failed(now time.Duration, name string) {
	l[name] = relayRecord{failedUntil: now + timing.Memory}
}

// rank orders relays, likeliest first.
type rank int

const (
	proven  rank = iota // it has lately returned a probe
	untried             // nothing is known
	silent              // it is late with an echo
	failed              // a detour through it has lately failed
	suspect             // our link to it is doubtful
)

func (r *Router) rank(now time.Duration, name string) rank {
	record := r.relays[name]
	owed := now - record.probedAt
	switch {
	case r.link(name) == Doubtful:
		return suspect
	case now < record.failedUntil:
		return failed
	case record.owes && owed > r.Trips(now).Patience(2) && owed < timing.Memory:
		return silent
	case now < record.echoedUntil:
		return proven
	}
	return untried
}

// ranked sorts the relays that we have a link to, down to the worst rank given.
// The order within a rank is random, so that a cut-off gateway's load spreads.
func (r *Router) ranked(now time.Duration, names []string, target string, worst rank) []string {
	ranks := make(map[string]rank, len(names))
	for _, name := range names {
		ranks[name] = r.rank(now, name)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == target || name == r.self.Name || ranks[name] > worst || r.link(name) == Absent
	})
	r.shuffle(names)
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return names
}

// sample returns some nodes of a role, at random.
func (r *Router) sample(role cluster.Role, count int) (names []string) {
	ring := r.fleet.rings[role]
	from := r.random.IntN(len(ring) + 1)
	for i := range min(count, len(ring)) {
		names = append(names, ring[(from+i)%len(ring)])
	}
	return names
}

// oneRelay lists the paths of one relay that need no new link, likeliest first. They
// take a relay from the target's side of the failed link and one from ours in turn,
// since nothing says yet at which end the fault is.
func (r *Router) oneRelay(now time.Duration, target string, worst rank) (paths []Path) {
	theirs, ours := r.fleet.Buddies(target), r.fleet.Buddies(r.self.Name)
	if r.fleet.places[target].role == r.self.Role {
		theirs = r.sample(across(r.self.Role), 2*buddies)
		ours = slices.DeleteFunc(ours, func(name string) bool { return !slices.Contains(r.fleet.Buddies(target), name) })
	}
	theirs = r.fleet.elsewhereFirst(r.ranked(now, theirs, target, worst), r.self.Name, target)
	ours = r.fleet.elsewhereFirst(r.ranked(now, ours, target, worst), r.self.Name, target)
	for i := range max(len(theirs), len(ours)) {
		for _, side := range [][]string{theirs, ours} {
			if i < len(side) {
				paths = append(paths, Path{side[i]})
			}
		}
	}
	return paths
}

// twoRelays lists some paths that go out through any node that we reach, and on through one that has links to it and to the target.
// Some go out through our own role, since a node may have lost its links to all the others.
func (r *Router) twoRelays(now time.Duration, target string) (paths []Path) {
	role := r.fleet.places[target].role
	for _, firstRole := range []cluster.Role{across(r.self.Role), r.self.Role} {
		firsts := r.ranked(now, slices.Clone(r.fleet.rings[firstRole]), target, silent)
		for _, first := range firsts[:min(len(firsts), buddies)] {
			seconds := r.sample(across(role), 2)
			if across(role) == firstRole {
				seconds = r.fleet.Buddies(target)
			}
			seconds = slices.DeleteFunc(seconds, func(name string) bool { return name == r.self.Name || name == first })
			if len(seconds) > 0 {
				paths = append(paths, Path{first, seconds[r.random.IntN(len(seconds))]})
			}
		}
		if r.self.Role == cluster.Manager { // the others relay only as a last resort
			break
		}
	}
	slices.SortStableFunc(paths, func(a, b Path) int { return cmp.Compare(r.rank(now, a[0]), r.rank(now, b[0])) })
	return paths
}
