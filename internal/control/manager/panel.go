package manager

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

const (
	serverProbers  = 3
	gatewayProbers = 3
)

type prober struct {
	id   cluster.NodeID
	name string
}

// chooseProbers picks a few gateways, and a few servers from racks other
// than the suspect's. It favours nodes that have reported lately, and the suspect's
// partners, who need no handshake with it. It spreads over the racks, the asker's last.
// A machine's servers share its faults, so each machine speaks once, and the asker has spoken for its own.
func (l *leader) chooseProbers(suspect, asker cluster.NodeID) []prober {
	l.stateMu.RLock()
	defer l.stateMu.RUnlock()
	l.evidenceMu.Lock()
	defer l.evidenceMu.Unlock()
	type candidate struct {
		*placement.Node
		rank int
	}
	nodes := slices.Clone(l.state.Nodes())
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	suspectRack, partners := l.state.Node(suspect).Rack, l.state.Partners(suspect)
	taken := map[string]int{l.state.Node(asker).Rack: 1}
	var candidates []candidate
	for _, n := range nodes {
		if n.Removed || n.Down || n.ID == asker || n.Role == cluster.Server && n.Rack == suspectRack {
			continue
		}
		rank := len(nodes)
		if _, partner := slices.BinarySearch(partners, n.ID); partner || n.Role == cluster.Gateway {
			rank = taken[n.Rack]
			taken[n.Rack]++
		}
		if !l.matrix.Fresh(n.ID) || n.Fenced != 0 {
			rank += 2 * len(nodes)
		}
		candidates = append(candidates, candidate{n, rank})
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	room := map[cluster.Role]int{cluster.Server: serverProbers, cluster.Gateway: gatewayProbers}
	heard := map[cluster.Machine]bool{l.state.Node(asker).Machine(): true}
	var chosen []prober
	for _, c := range candidates {
		if room[c.Role] > 0 && !heard[c.Machine()] {
			heard[c.Machine()] = true
			room[c.Role]--
			chosen = append(chosen, prober{c.ID, c.Name})
		}
	}
	return chosen
}

// rackProber is a prober, and the server of a rack that it probes.
type rackProber struct {
	prober
	server cluster.NodeID
}

// chooseRackPanel gives each of a rack's servers a gateway and one of its partners, if any have reported lately.
func (l *leader) chooseRackPanel(r *rackRound) (panel []rackProber) {
	l.withEvidence(func(s *placement.State) {
		unfit := func(id cluster.NodeID) bool {
			n := s.Node(id)
			return n.Removed || n.Down || n.Fenced != 0 || n.Rack == r.rack || !l.matrix.Fresh(id)
		}
		var gateways []cluster.NodeID
		for _, n := range s.Nodes() {
			if n.Role == cluster.Gateway && !unfit(n.ID) {
				gateways = append(gateways, n.ID)
			}
		}
		first := rand.N(len(gateways) + 1)
		for i, server := range r.servers {
			add := func(among []cluster.NodeID) {
				if len(among) > 0 {
					id := among[(first+i)%len(among)]
					panel = append(panel, rackProber{prober{id, s.Name(id)}, server})
				}
			}
			add(gateways)
			add(slices.DeleteFunc(slices.Clone(s.Partners(server)), unfit))
		}
	})
	return panel
}
