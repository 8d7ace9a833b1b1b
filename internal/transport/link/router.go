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

// router gives the node's route.Router a lock, and keeps its list of nodes up to date.
type router struct {
	mu   sync.Mutex
	core *route.Router

	pathSearch chan struct{}               // wakes runPathSearch
	fleet      atomic.Pointer[route.Fleet] // nil once the directory has changed
}

func (n *Node) newRouter() *route.Router {
	return route.New(n.self, n.linkState, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

// routing calls f under the router's lock.
func (n *Node) routing(f func(r *route.Router, now time.Duration)) {
	fleet := n.fleet()
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	n.router.core.SetFleet(fleet)
	n.router.core.SetLateness(n.lateness())
	now := n.now()
	n.router.core.SetQueue(min(n.allowance.left(now)/health.SlackTrips, timing.MaxKeep))
	f(n.router.core, now)
}

// fleet returns the same pointer until a node joins or leaves the directory.
func (n *Node) fleet() *route.Fleet {
	if f := n.router.fleet.Load(); f != nil {
		return f
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	var nodes []cluster.Address
	if isNode(n.self.Role) {
		self := n.directory[n.self.Name]
		self.Identity = n.self
		nodes = append(nodes, self)
	}
	for _, a := range n.directory {
		if isNode(a.Role) && a.Name != n.self.Name {
			nodes = append(nodes, a)
		}
	}
	f := route.NewFleet(nodes)
	n.router.fleet.Store(f)
	return f
}

// Buddies returns the nodes of this one's own role to which it keeps links.
func (n *Node) Buddies() []string { return n.fleet().Buddies(n.self.Name) }

func (n *Node) trips() (t route.Trips) {
	n.routing(func(r *route.Router, now time.Duration) { t = r.Trips(now) })
	return t
}

// patience is how long to wait for an answer over so many links, as this node's round trips now are.
func (n *Node) patience(hops int) time.Duration { return n.trips().Patience(hops) }

// crowding is by how much, from 1 to 8, to slow the work that no call waits for.
func (n *Node) crowding() float64 { return n.trips().Crowding() }

func (n *Node) crowdingSince(from time.Duration) (crowding float64) {
	n.routing(func(r *route.Router, _ time.Duration) { crowding = r.TripsSince(from).Crowding() })
	return crowding
}

// shareTrip tells the router of a pong's round trip, unless that may have waited for a cut to heal.
func (p *Peer) shareTrip(c *conn, trip time.Duration) {
	if c.health.Pinged && trip < health.SuspectAfter && (c == p.carrier || p.health.Strikes() == 0) {
		p.node.routing(func(r *route.Router, now time.Duration) { r.NoteTrip(now, trip/time.Duration(len(c.relays)+1)) })
	}
}

// knownPeer returns nil if there has been no need of the Peer.
func (n *Node) knownPeer(name string, lane Lane) *Peer {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.peers[peerKey{name, lane}]
}

func (n *Node) linkState(name string) route.Link {
	switch p := n.knownPeer(name, Main); {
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
