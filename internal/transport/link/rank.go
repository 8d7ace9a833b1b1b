package link

import (
	"math/rand/v2"
	"slices"

	"causeway/internal/cluster"
)

// maxShunned bounds how many relays that stalled a Peer remembers.
const maxShunned = 8

// relayClasses is how many groups relayClass sorts relays into.
const relayClasses, managerClass = 5, 4

// relayClass groups relays that one fault is likely to take together.
func relayClass(relay, self, target cluster.Address) int {
	switch {
	case relay.Role == cluster.Manager:
		return managerClass
	case relay.Role == cluster.Gateway && self.Role == cluster.Gateway:
		return 3 // like a rack mate of ours, it needs the same kind of link that has just failed
	case relay.Role == cluster.Gateway:
		return 1
	case relay.Rack == target.Rack:
		return 0
	case relay.Rack == self.Rack:
		return 3
	}
	return 2
}

// relays lists every possible relay, likeliest first: those that won last, then
// one of each class in turn, and last those that we reach badly or that stalled.
func (p *Peer) relays() []cluster.Address {
	n := p.node
	n.mu.RLock()
	defer n.mu.RUnlock()
	self := n.directory[n.self.Name]
	target, known := n.directory[p.name]
	if !known || p.name == n.self.Name {
		return nil
	}
	type ranked struct {
		cluster.Address
		rank int
	}
	var all []ranked
	for _, a := range n.directory {
		if isNode(a.Role) && a.Name != p.name && a.Name != n.self.Name {
			all = append(all, ranked{Address: a})
		}
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	var dealt [relayClasses]int
	// In a fleet the managers come at the end of the sprint. Everybody reaches
	// them, so in a wide fault they would otherwise win, and carry its traffic.
	fleet := len(all) > 2*sprint
	if fleet {
		dealt[managerClass] = sprint/relayClasses - 1
	}
	for _, name := range p.shunned { // a class that has failed waits its turn
		dealt[relayClass(n.directory[name], self, target)]++
	}
	last := relayClasses * (len(all) + maxShunned)
	for i := range all {
		a := &all[i]
		own := n.peers[peerKey{a.Name, Main}]
		switch {
		case own != nil && own.poorRelay():
			a.rank = last + 1
		case a.Name == p.lastRelay:
			a.rank = -2
		case slices.Contains(p.shunned, a.Name):
			a.rank = last
		case a.Name == n.lastRelay && (!fleet || a.Role != cluster.Manager):
			a.rank = -1
		default:
			class := relayClass(a.Address, self, target)
			a.rank = dealt[class]*relayClasses + class
			dealt[class]++
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return a.rank - b.rank })
	relays := make([]cluster.Address, len(all))
	for i, a := range all {
		relays[i] = a.Address
	}
	return relays
}

// favourWinner puts first a relay that has won another of the node's races since this
// one began. One fault tends to stall several links, and the same relay to mend them.
func (p *Peer) favourWinner(r *race) {
	p.node.mu.RLock()
	winner := p.node.lastRelay
	p.node.mu.RUnlock()
	i := slices.IndexFunc(r.queue, func(a cluster.Address) bool { return a.Name == winner })
	if i > 0 && r.started > 0 && (!r.roomy || r.queue[i].Role != cluster.Manager) && !slices.Contains(p.shunned, winner) {
		r.queue[0], r.queue[i] = r.queue[i], r.queue[0]
	}
}

func (p *Peer) shun(relay string) {
	p.shunned = append(slices.DeleteFunc(p.shunned, func(s string) bool { return s == relay }), relay)
	if len(p.shunned) > maxShunned {
		p.shunned = p.shunned[1:]
	}
	p.lastRelay = ""
}
