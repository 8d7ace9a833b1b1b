package link

import "time"

// NotePause stands in for a late timer, which virtual time never has.
func (n *Node) NotePause(late time.Duration) { n.pauses.note(n.now(), late) }

// GaveUpOnDetours reports whether every route to the peer is taken to be lossy.
func (p *Peer) GaveUpOnDetours() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.steering.allLossy()
}

// RacksInTurn returns the racks of the nodes that this one's monitor visits, in order.
func (n *Node) RacksInTurn() (racks []string) {
	n.monitor.mu.Lock()
	defer n.monitor.mu.Unlock()
	for _, p := range n.monitor.others.peers {
		racks = append(racks, p.address().Rack)
	}
	return racks
}
