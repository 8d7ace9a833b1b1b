package replica

import (
	"time"

	"causeway/internal/cluster/wire"
)

// Stall says how long the slowest copy has had work and finished none, if nothing else keeps this
// primary from serving. Otherwise it is zero. Gateways count their deadlines from the last one that ended in work.
func (r *Replica) Stall() wire.Stall {
	p := &r.primary
	if !p.stalled || !r.trust.trusted || !p.inStep() || r.env.Store.Usage().Failed {
		return wire.Stall{}
	}
	return wire.Stall{For: p.longestWait(), Primary: p.rec.Primary, Ended: r.stallsEnded}
}

// longestWait is that of the slowest copy, as of the last Tick.
func (p *primary) longestWait() time.Duration {
	longest := p.diskWaited
	for _, f := range p.followers {
		if f.required {
			longest = max(longest, f.stall.waited)
		}
	}
	return longest
}
