package link

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// A machine's four servers each probe one of 120 gateways a round, as in a fleet of 1,600.
func TestAMachinesServersDivideTheGateways(t *testing.T) {
	const disks, gateways = 4, 120
	r := rand.New(rand.NewPCG(1, 1))
	var servers []*shares
	for range disks {
		var peers []*Peer
		for _, j := range r.Perm(gateways) {
			peers = append(peers, &Peer{peerKey: peerKey{name: fmt.Sprint("g", j)}})
		}
		servers = append(servers, &shares{peers: peers})
	}
	var machineGaps, linkGaps []int
	byMachine, byLink := map[string]int{}, map[*Peer]int{}
	for round := range 100 * gateways {
		wall := time.Unix(0, 0).Add(time.Duration(round) * timing.Round)
		for i, s := range servers {
			p := s.due(route.Bay{Index: i, Of: disks}, wall, 1).appendNext(nil, 1)[0]
			machineGaps, linkGaps = append(machineGaps, round-byMachine[p.name]), append(linkGaps, round-byLink[p])
			byMachine[p.name], byLink[p] = round, round
		}
	}
	machine, link := slices.Max(machineGaps), slices.Max(linkGaps)
	t.Logf("a gateway waits up to %d rounds for the machine, and %d for one server", machine, link)
	if machine > 2*gateways/disks || link > gateways+gateways/disks || len(byLink) != disks*gateways {
		t.Errorf("that is too long, or only %d links were probed", len(byLink))
	}
}
