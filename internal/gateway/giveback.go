package gateway

import (
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A gateway gives a forwarded piece back at the first doubt, since another gateway most likely has a better route. If none has,
// the piece is back within a lap, and must not meet the same doubt again. So the gateway goes on looking
// for the unit's copies meanwhile, and if they prove to have been within reach, it is patient for a while.

// patientFor covers the piece's lap, and lets most of the pieces that follow it go without one.
const patientFor = 3 * timing.Lap

func (r *routes) copies(unit *route) []*link.Peer { return r.appendPeers(nil, unit.currentCopies()) }

// keepLooking goes on with the search for the copies that are late. In a large fleet it can take many turns' time.
func (r *routes) keepLooking(unit *route) {
	for _, server := range r.copies(unit) {
		if overdue(server) {
			server.Seek(timing.Lap + grace)
		}
	}
}

// wasHasty reports whether a piece has lately been given back for nothing, and no copy has now been silent for long.
// A route that took so long to find may itself take over a second.
func (r *routes) wasHasty(p *piece, unit *route) (yes bool) {
	for _, server := range r.copies(unit) {
		if server.Silent() >= grace && !server.BehindQueue() {
			return false
		}
		found := server.Found()
		yes = yes || p.began.Before(found.Add(patientFor))
	}
	return yes
}
