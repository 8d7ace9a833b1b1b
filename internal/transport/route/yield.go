package route

import (
	"time"

	"causeway/internal/transport/timing"
)

// In a fleet that is short of CPU every node looks cut off, and searching for it takes more of what is short. So all
// searching beyond the first guesses has one allowance, which shrinks as the node and its round trips slow down.
// It never shrinks below the node's share of fleetQueries: a small cluster is not slowed, and every search still ends.

const (
	// With its whole allowance a node asks minQueries nodes a second, and the whole fleet in timing.PathSearch.
	minQueries = 40
	// fleetQueries is what all nodes together may ask in a second however slow they are, or while nobody waits.
	fleetQueries = 1500
)

// SetLateness says how late this process's timers have lately been.
func (r *Router) SetLateness(late time.Duration) { r.lateness = late }

// queryRates returns the most and the least queries a second.
func (r *Router) queryRates() (most, least float64) {
	size := float64(r.fleet.Size())
	most = minQueries + size/timing.PathSearch.Seconds()
	return most, min(most, fleetQueries/size)
}

// yield is what to divide the allowance by. It grows faster than the delay, or the two could rise together.
func (r *Router) yield(now time.Duration) float64 {
	most, least := r.queryRates()
	slowness := float64(r.Trips(now).Usual+r.lateness) / float64(timing.Stall)
	return min(max(slowness*slowness, 1), most/least)
}
