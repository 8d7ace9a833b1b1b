package gateway

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/link"
)

// In a partition no one gateway serves every unit, so the current one keeps changing. A preferred gateway is a gateway
// that has served a piece which another gave back. That unit's pieces then go straight to it. So do
// those that are given back later, since the far side of a partition has many units and a lap takes seconds.

type preferredGateway struct {
	peer   *link.Peer
	usedAt time.Time
	serves map[cluster.UnitID]bool
	// notBefore has the units that it has given back since it last served them.
	notBefore map[cluster.UnitID]time.Time
}

// preferredGateways has no unit in two of its members' serves.
type preferredGateways []*preferredGateway

// choose returns the preferred gateway to send a piece to, or nil. One that is late is passed over, but not forgotten.
func (ks preferredGateways) choose(p *piece) (chosen *link.Peer) {
	for _, k := range ks {
		switch {
		case overdue(k.peer):
		case k.serves[p.io.Unit]:
			return k.peer
		case p.refusals > 0 && chosen == nil && time.Now().After(k.notBefore[p.io.Unit]):
			chosen = k.peer
		}
	}
	return chosen
}

// served notes that a gateway has served a piece.
func (ks *preferredGateways) served(p *piece) {
	if p.refusals == 0 && len(*ks) == 0 {
		return
	}
	now, unit, rescued := time.Now(), p.io.Unit, p.refusals > 0
	if rescued && !slices.ContainsFunc(*ks, func(k *preferredGateway) bool { return k.peer == p.to.peer }) {
		*ks = append(*ks, &preferredGateway{peer: p.to.peer, serves: map[cluster.UnitID]bool{}, notBefore: map[cluster.UnitID]time.Time{}})
	}
	for _, k := range *ks {
		switch {
		case k.peer != p.to.peer:
			delete(k.serves, unit)
		case rescued || k.serves[unit]:
			k.serves[unit], k.usedAt = true, now
			delete(k.notBefore, unit)
		}
	}
	*ks = slices.DeleteFunc(*ks, func(k *preferredGateway) bool { return now.Sub(k.usedAt) > forgetAfter })
}

// gaveBack notes that a gateway has given a piece back. One that hears no leader does so at any hiccup, and
// at once, so it is soon asked again. One that hears the leader would hold the piece, and with it the lap, for seconds.
func (ks preferredGateways) gaveBack(p *piece, hearsLeader bool) {
	pause := beatEvery
	if hearsLeader {
		pause = forgetAfter
	}
	for _, k := range ks {
		if k.peer == p.to.peer {
			delete(k.serves, p.io.Unit)
			k.notBefore[p.io.Unit] = time.Now().Add(pause)
		}
	}
}
