package link

import (
	"slices"

	"causeway/internal/cluster"
)

// A relay is dialled by whatever route this node has to it. If that is a detour,
// the new detour is one relay longer. A search that cannot reach a relay has this
// node look for a route to that relay too. So the known routes grow outwards a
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
// It reports whether that last one answered, even with a refusal.
func (c chain) open(n *Node, sock *socket, target string) (answered bool, err error) {
	onward := append(c.names()[1:], target)
	for i, relay := range c {
		greeted, err := n.introduce(sock, relay.Identity, forRelay, onward[i], smallProbe)
		if err != nil {
			return greeted != nil && i == len(c)-1, err
		}
	}
	return true, nil
}

// scout looks for a route to a peer that is wanted only as a relay.
func (p *Peer) scout() { p.update(p.keepProbing) }

// scouting reports whether nothing but scout wants the peer. Such a search starts
// no further scouts, or two dead nodes would keep each other's searches going for ever.
func (p *Peer) scouting() bool { return p.calls.first == nil && p.clock >= p.askedUntil }
