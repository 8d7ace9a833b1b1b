// Package route chooses the paths by which a node tries to reach another when their direct link fails.
//
// A Search guesses: it probes a few short paths over links that the Fleet says
// should stand, and that finds nearly every detour within a round trip. When
// guesses have failed a broadcast asks all nodes for a link to the target. Last, the node's
// pathSearch asks one node after another for its working links, and that finds any path there is.
// A second path search asks only for links that lose no packets, for a target whose detours keep failing.
//
// The package has no locks, clocks or I/O. Each time is a reading of one clock
// that starts at zero, and the caller sends what is returned.
package route

import (
	"math/rand/v2"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// Path is the relays between this node and another, nearest first. It is never changed.
type Path []string

// Link is the state of this node's connection with another.
type Link uint8

// The states of a link.
const (
	Absent   Link = iota
	Doubtful      // it stands, but is late, lossy or cut
	Good
)

// Router is what one node knows about routes. It is not safe for concurrent use.
type Router struct {
	self   cluster.Identity
	link   func(name string) Link
	random *rand.Rand
	fleet  *Fleet

	trips  tripLog
	relays relayLog
	probes probeLog
	// These are the budgets of guesses, of broadcasts, and of both path searches.
	budget, broadcast, queries Bucket
	early                      Bucket // of searches; see MayStartEarly
	late                       Bucket // of guesses for a Late need

	// One path search walks all the links that work at all, and the other only those that are sound.
	pathSearch, soundPathSearch pathSearch
	soundFirst                  bool // they take turns

	ledAt    time.Duration // see NoteLeader
	lateness time.Duration
	queue    time.Duration // see SetQueue
}

// New returns a Router for a fleet of one. It calls link for the present state of a link.
func New(self cluster.Identity, link func(name string) Link, random *rand.Rand) *Router {
	return &Router{self: self, link: link, random: random, fleet: NewFleet(nil), relays: relayLog{}, soundPathSearch: pathSearch{sound: true}}
}

// SetFleet replaces the list of nodes.
func (r *Router) SetFleet(f *Fleet) { r.fleet = f }

// SetQueue gives the length of the longest queue that is known of. Probes and queries may be waiting in it, so the
// pauses between them go on growing until they are that long. The first few come as quickly as ever.
func (r *Router) SetQueue(length time.Duration) { r.queue = length }

// NoteTrip records a round trip over one link, to any peer.
func (r *Router) NoteTrip(now, trip time.Duration) { r.trips.note(now, trip) }

// Trips returns how long round trips now take.
func (r *Router) Trips(now time.Duration) Trips { return r.trips.read(now) }

// TripsSince is Trips with a longer memory.
func (r *Router) TripsSince(from time.Duration) Trips { return r.trips.since(from) }

// NoteLeader records that a leader has just answered this node.
func (r *Router) NoteLeader(now time.Duration) { r.ledAt = now }

// Led reports whether one has lately.
func (r *Router) Led(now time.Duration) bool { return r.ledAt > 0 && now-r.ledAt < timing.PathSearch }

// Failed records that a detour has stalled or ended.
func (r *Router) Failed(now time.Duration, path Path) { r.relays.failed(now, path[0]) }

func (r *Router) shuffle(names []string) {
	r.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
}
