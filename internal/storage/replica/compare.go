package replica

import "causeway/internal/cluster"

// comparison is what this copy has found out, in this epoch, about current copies whose heads are lower than its own.
// Such a pair cannot work together, and it is for the higher to act:
//
//   - If its tail has what the lower lacks, it replays that. A secondary first asks to lead.
//   - Otherwise, if the unit has a spare and the lower copy is trusted, it resigns. It has most likely restarted, and the
//     other two have their tails. The lower lacks only writes that nobody has seen.
//   - Otherwise it asks to drop the lower.
type comparison struct {
	*env
	local *local
	trust *trust

	mustLead, mustResign bool
}

// compare takes another current copy's head. Unless that is equal to this one's, it returns any changes that would make it so.
func (c *comparison) compare(with cluster.NodeID, head cluster.Head, trusted bool) (equal bool, missed []tailChange) {
	equal = c.trust.compare(with, head, trusted)
	if c.trust.trusted && head.Compare(c.local.head) < 0 {
		missed = c.local.tail.after(head, trusted)
		if missed != nil {
			c.trust.setBehind(with, false)
		} else if trusted && c.rec.hasSpare() {
			c.mustResign = true
		}
	}
	c.mustLead = missed != nil && !c.isPrimary()
	return equal, missed
}

func (c *comparison) forget() { c.mustLead, c.mustResign = false, false }
