package link

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/health"
	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// router gives the node's route.Router and route.Fleet a lock.
type router struct {
	mu    sync.Mutex
	core  *route.Router
	fleet *route.Fleet // this node, and the managers, servers and gateways in its directory
	size  atomic.Int64 // the fleet's, for readers that do not take mu

	pathSearch chan struct{} // wakes runPathSearch
}

func (n *hub) initRouter() {
	r := &n.router
	r.core = route.New(n.self, n.linkState, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	r.fleet, r.pathSearch = route.NewFleet(nil), make(chan struct{}, 1)
	r.core.SetFleet(r.fleet)
	n.updateFleet(cluster.Address{Identity: n.self})
}

// routing calls f under the router's lock.
func (n *hub) routing(f func(r *route.Router, now time.Duration)) {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	n.router.core.SetLateness(n.lateness())
	now := n.now()
	n.router.core.SetQueue(min(n.allowance.left(now)/health.SlackTrips, timing.MaxKeep))
	f(n.router.core, now)
}

// updateFleet takes the directory's new entries, with only a name for one that was deleted.
// It needs router.mu, held since before the directory changed, so that both take changes in one order.
func (n *hub) updateFleet(entries ...cluster.Address) {
	r := &n.router
	var nodes []cluster.Address
	for _, a := range entries {
		if a.Name == n.self.Name {
			a.Identity = n.self
		}
		if isNode(a.Role) {
			nodes = append(nodes, a)
		} else {
			r.fleet.Remove(a.Name)
		}
	}
	r.fleet.Add(nodes...)
	r.size.Store(int64(r.fleet.Size()))
}

// readFleet calls f under the router's lock.
func (n *hub) readFleet(f func(*route.Fleet)) {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	f(n.router.fleet)
}

// size is the number of nodes in the fleet, and at least 1.
func (n *hub) size() int { return int(n.router.size.Load()) }

// spread is the time over which to spread work that every node may want to start at once.
func (n *hub) spread() time.Duration { return route.Spread(n.size()) }

// Buddies returns the nodes of this one's own role to which it keeps links.
func (n *hub) Buddies() (names []string) {
	n.readFleet(func(f *route.Fleet) { names = f.Buddies(n.self.Name) })
	return names
}

// pace returns this node's.
func (n *hub) pace() (p Pace) {
	n.readFleet(func(f *route.Fleet) {
		p = PaceOf(n.self.Role, f.Size(), f.Count(cluster.Server), f.Count(cluster.Gateway))
	})
	return p
}

func (n *hub) trips() (t route.Trips) {
	n.routing(func(r *route.Router, now time.Duration) { t = r.Trips(now) })
	return t
}

// patience is how long to wait for an answer over so many links, as this node's round trips now are.
func (n *hub) patience(hops int) time.Duration { return n.trips().Patience(hops) }

// crowding is by how much, from 1 to 8, to slow the work that no call waits for.
func (n *hub) crowding() float64 { return n.trips().Crowding() }

func (n *hub) crowdingSince(from time.Duration) (crowding float64) {
	n.routing(func(r *route.Router, _ time.Duration) { crowding = r.TripsSince(from).Crowding() })
	return crowding
}

// shareTrip tells the router of a pong's round trip, unless that may have waited for a cut to heal.
func (p *trunk) shareTrip(c *conn, trip time.Duration) {
	if c.health.Pinged && trip < health.SuspectAfter && (c == p.carrier || p.health.Strikes() == 0) {
		p.node.routing(func(r *route.Router, now time.Duration) { r.NoteTrip(now, trip/time.Duration(len(c.relays)+1)) })
	}
}

// knownTrunk returns nil if there has been no need of the trunk.
func (n *hub) knownTrunk(name string, lane Lane) *trunk {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.trunks[peerKey{name, lane}]
}

func (n *hub) linkState(name string) route.Link {
	switch p := n.knownTrunk(name, Main); {
	case p == nil || p.standing() == nil:
		return route.Absent
	case p.poorRelay():
		return route.Doubtful
	}
	return route.Good
}

// isNode reports whether the role may use, be and be reached through a relay.
func isNode(r cluster.Role) bool {
	return r == cluster.Manager || r == cluster.Server || r == cluster.Gateway
}
