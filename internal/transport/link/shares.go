package link

import (
	"slices"
	"strings"
	"time"

	"causeway/internal/transport/route"
	"causeway/internal/transport/timing"
)

// shares is a server's links to gateways, divided as every server on its machine divides them.
//
// They have one cable, so each probes another share, and together they go round the gateways as quickly as
// one server with all their budgets. The leader has the rest check whatever one finds. They move on a share
// at a time by the machine's clock, so each link also has a turn of its own, and a dead server leaves no gap for long.
type shares struct {
	peers     []*Peer
	rotations []rotation
}

// due returns the share whose turn it is, if so many links are probed in a round.
func (s *shares) due(bay route.Bay, wall time.Time, perRound int) *rotation {
	count := max(1, min(bay.Of, len(s.peers)/maxProbes)) // a share must fill a round
	if count != len(s.rotations) {
		s.divide(count)
	}
	rounds := len(s.peers)/count/perRound + 1
	turn := wall.UnixNano() / int64(time.Duration(rounds)*timing.Round)
	return &s.rotations[uint64(turn+int64(bay.Index))%uint64(count)]
}

func (s *shares) divide(count int) {
	s.rotations = make([]rotation, count)
	byName := func(a, b *Peer) int { return strings.Compare(a.name, b.name) }
	sorted := slices.SortedFunc(slices.Values(s.peers), byName)
	for _, p := range s.peers {
		at, _ := slices.BinarySearchFunc(sorted, p, byName)
		s.rotations[at%count].peers = append(s.rotations[at%count].peers, p)
	}
}
