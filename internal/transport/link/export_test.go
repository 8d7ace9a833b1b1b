package link

import (
	"bytes"
	"time"

	"causeway/internal/transport/seal"
)

// Suite returns the best that the reply may be sealed in.
func (r *Request) Suite() seal.Suite { return r.suite }

// NotePause stands in for a late timer, which virtual time never has.
func (n *hub) NotePause(late time.Duration) { n.pauses.note(n.now(), late) }

// GaveUpOnDetours reports whether every route to the peer is taken to be lossy.
func (p *trunk) GaveUpOnDetours() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.steering.allLossy()
}

// RacksInTurn returns the racks of the nodes that this one's monitor visits, in order.
func (n *hub) RacksInTurn() (racks []string) {
	n.monitor.mu.Lock()
	defer n.monitor.mu.Unlock()
	for _, p := range n.monitor.others.peers {
		racks = append(racks, p.address().Rack)
	}
	return racks
}

// Loans returns how many buffers the node's sockets have been lent, and how many it has in all.
func (n *hub) Loans() (lent, most int) {
	for _, c := range n.connsWhere(func(*conn) bool { return true }) {
		c.sock.loans.mu.Lock()
		lent += c.sock.loans.held.Len()
		c.sock.loans.mu.Unlock()
	}
	return lent, n.lendable.Most
}

// Unlent returns what each buffer holds that is not lent.
func (n *hub) Unlent() (buffers [][]byte) {
	for b := n.lendable.Take(); b != nil; b = n.lendable.Take() {
		defer n.lendable.Put(b)
		buffers = append(buffers, bytes.Clone(b))
	}
	return buffers
}
