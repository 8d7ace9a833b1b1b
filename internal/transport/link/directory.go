package link

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
)

// listing is the directory's entry for a process. It lasts while any of the process's nodes is listed.
type listing struct {
	cluster.Address
	bays bayset
}

// Learn adds nodes to the directory, or updates them. The process of every manager, server
// and gateway in it is a possible relay, and one that this process will relay to.
func (n *hub) Learn(addresses ...cluster.Address) {
	for name, moved := range n.list(addresses) {
		for _, p := range n.peersNamed(name) {
			if moved { // whoever still answers at the old address has been replaced
				p.update(p.disconnect)
			}
			p.update(func() {
				p.recountDown()
				p.redialSoon()
			})
		}
	}
}

// list puts addresses in the directory and the fleet. It returns the processes whose entries changed, each with
// whether it had another Addr before.
func (n *hub) list(addresses []cluster.Address) (moved map[string]bool) {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	moved = map[string]bool{}
	entries := map[string]cluster.Address{}
	n.mu.Lock()
	for _, a := range addresses {
		var bay cluster.Bay
		a.Name, bay = cluster.SplitName(a.Name)
		was, known := n.directory[a.Name]
		now := listing{a, was.bays}
		if now.bays.set(bay, true); now != was {
			n.directory[a.Name], moved[a.Name] = now, moved[a.Name] || known && was.Addr != a.Addr
		}
		if was.Address != a {
			entries[a.Name] = a
		}
	}
	n.mu.Unlock()
	n.updateFleet(slices.Collect(maps.Values(entries))...)
	return moved
}

// Forget removes a node from the directory. If it was its process's last, that ends our connections to it.
func (n *hub) Forget(name string) {
	process, bay := cluster.SplitName(name)
	last := n.unlist(process, bay)
	for _, p := range n.peersNamed(process) {
		p.update(func() { p.setAvoided(bay, false) }) // nobody lifts a verdict on a node that is gone
		if last {
			p.update(p.disconnect)
			continue
		}
		p.update(func() {
			p.downBays.set(bay, false)
			p.recountDown()
		})
	}
}

func (n *hub) unlist(process string, bay cluster.Bay) (last bool) {
	n.router.mu.Lock()
	defer n.router.mu.Unlock()
	n.mu.Lock()
	left := n.directory[process]
	left.bays.set(bay, false)
	if last = left.bays == (bayset{}); last {
		delete(n.directory, process)
	} else {
		n.directory[process] = left
	}
	n.mu.Unlock()
	if last {
		n.updateFleet(cluster.Address{Identity: cluster.Identity{Name: process}})
	}
	return last
}

// recountDown follows a change of the process's nodes.
func (p *trunk) recountDown() {
	if all := p.allDown(); all != p.down {
		p.setDown(all)
	}
}

func (n *hub) lookUp(process string) (cluster.Address, bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	listed, ok := n.directory[process]
	return listed.Address, ok
}

func (n *hub) listedBays(process string) bayset {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.directory[process].bays
}

// peersNamed returns a node's trunk on each lane that has needed one.
func (n *hub) peersNamed(name string) (peers []*trunk) {
	for lane := range Urgent + 1 {
		if p := n.knownTrunk(name, lane); p != nil {
			peers = append(peers, p)
		}
	}
	return peers
}
