package replica

import "time"

// Standstill returns how long the slowest copy has had work and finished none, if nothing else keeps this
// primary from serving. Otherwise it is zero. Gateways count their deadlines from the start of that time.
func (r *Replica) Standstill() time.Duration {
	p := &r.primary
	if !p.stalled || !r.trust.trusted || !p.inStep() || r.env.Store.Usage().Failed {
		return 0
	}
	longest := p.diskWaited
	for _, f := range p.followers {
		if f.required {
			longest = max(longest, f.stall.waited)
		}
	}
	return longest
}
