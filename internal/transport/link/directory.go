package link

import "causeway/internal/cluster"

// Learn adds nodes to the directory, or updates them. Every manager, server and
// gateway in it is a possible relay, and a node that this one will relay to.
func (n *Node) Learn(addresses ...cluster.Address) {
	for name, moved := range n.list(addresses) {
		for _, p := range n.peersNamed(name) {
			if moved { // whoever still answers at the old address has been replaced
				p.update(p.disconnect)
			}
			p.update(p.redialSoon)
		}
	}
}

// list puts addresses in the directory and the fleet. It returns the names whose entries changed, each with
// whether it had another Addr before.
func (n *Node) list(addresses []cluster.Address) (moved map[string]bool) {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	moved = map[string]bool{}
	var entries []cluster.Address
	n.mu.Lock()
	for _, a := range addresses {
		if was, known := n.directory[a.Name]; was != a {
			n.directory[a.Name], moved[a.Name] = a, moved[a.Name] || known && was.Addr != a.Addr
		}
	}
	for name := range moved {
		entries = append(entries, n.directory[name])
	}
	n.mu.Unlock()
	n.updateFleet(entries...)
	return moved
}

// Forget removes a node from the directory and ends our connections to it.
func (n *Node) Forget(name string) {
	n.unlist(name)
	for _, p := range n.peersNamed(name) {
		p.update(p.disconnect)
	}
}

func (n *Node) unlist(name string) {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	n.mu.Lock()
	delete(n.directory, name)
	n.mu.Unlock()
	n.updateFleet(cluster.Address{Identity: cluster.Identity{Name: name}})
}

func (n *Node) lookUp(name string) (cluster.Address, bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	a, ok := n.directory[name]
	return a, ok
}

// peersNamed returns a node's Peer on each lane that has needed one.
func (n *Node) peersNamed(name string) (peers []*Peer) {
	for lane := range Urgent + 1 {
		if p := n.knownPeer(name, lane); p != nil {
			peers = append(peers, p)
		}
	}
	return peers
}
