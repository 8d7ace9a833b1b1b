package link

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
)

// A relay is dialled by whatever route this node has to it. If that is a detour,
// the new detour is one relay longer. While a search finds nothing, this node also
// looks for routes to the relays that it cannot reach. So the known routes grow outwards a
// step at a time, until they cover every node to which any path leads.
//
// The dialling end names each step, and a relay dials only the next one, directly.
// So no relay needs to know that it is part of a chain, and no chain can loop.

// chain is the relays of a detour, nearest first. It is never changed.
type chain []cluster.Address

func (c chain) last() string { return c[len(c)-1].Name }

func (c chain) names() (names []string) {
	for _, relay := range c {
		names = append(names, relay.Name)
	}
	return names
}

// chainTo returns the chain that ends at relay, for a detour to the peer.
func (p *Peer) chainTo(relay cluster.Address) chain {
	own := p.node.Peer(relay.Name, Main)
	way, cell := own.detour.Load(), own.Cell()
	if way == nil || cell == cluster.Up || cell == cluster.Impaired || slices.Contains(way.names(), p.name) {
		return chain{relay}
	}
	return append(slices.Clip(*way), relay)
}

// open asks each relay in turn to pass the socket on, the last of them to target.
func (c chain) open(n *Node, sock *socket, target string) error {
	onward := append(c.names()[1:], target)
	for i, relay := range c {
		if _, err := n.introduce(sock, relay.Identity, forRelay, onward[i], smallProbe); err != nil {
			return err
		}
	}
	return nil
}

// explore scouts every node whose direct link is cut, once in each seekFor at most. A node
// with few working links left scouts all, to find those that it has never needed.
func (n *Node) explore() {
	last, now := n.exploredAt.Load(), n.now()
	if now-time.Duration(last) < seekFor || !n.exploredAt.CompareAndSwap(last, int64(now)) {
		return
	}
	n.spawn(func() {
		var up, cut int
		for _, p := range n.peersWhere(func(string) bool { return true }) {
			p.mu.Lock()
			if p.monitored && p.Cell() == cluster.Cut {
				cut++
			} else if p.monitored {
				up++
			}
			p.mu.Unlock()
		}
		n.mu.RLock()
		everyone := slices.Collect(maps.Values(n.directory))
		n.mu.RUnlock()
		for _, a := range everyone {
			if !isNode(a.Role) || a.Name == n.self.Name {
				continue
			}
			if p := n.Peer(a.Name, Main); p.Cell() == cluster.Cut || up <= min(cut, sprint) {
				p.scout()
			}
		}
	})
}

// scout looks for a route to a peer that is wanted only as a relay.
func (p *Peer) scout() { p.update(p.keepProbing) }

// scouting reports whether nothing but scout wants the peer. Such a search spends no
// handshake on a guess: it only asks the nodes in reach. And it starts no further
// scouts, or two dead nodes would keep each other's searches going for ever.
func (p *Peer) scouting() bool { return p.calls.first == nil && p.clock >= p.askedUntil }
