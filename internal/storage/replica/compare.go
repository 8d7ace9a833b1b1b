package replica

import "causeway/internal/cluster"

// comparison is what this copy has found out, in this epoch, about current copies whose heads are lower than its own.
// Such a pair cannot work together, and it is for the higher to act:
//
//   - If its tail has what the lower lacks, it replays that. A secondary first asks to lead.
//   - Otherwise, if the unit has a spare and the lower copy is trusted, it resigns. It has most likely restarted, and the
//     other two have their tails. The lower lacks only writes that nobody has seen.
//   - Otherwise it asks to drop the lower. With a spare, a secondary again first asks to lead, so as to see the third copy too.
type comparison struct {
	*env
	local *local
	trust *trust

	mustLead, mustResign bool
}

// compare takes another current copy's head. Unless that is equal to this one's, it returns any changes that would make it so.
func (c *comparison) compare(with cluster.NodeID, head cluster.Head, trusted bool) (equal bool, missed []tailChange) {
	equal = c.trust.compare(with, head, trusted)
	higher, spare := head.Compare(c.local.head) < 0, c.rec.hasSpare()
	mayLead := c.isPrimary() || c.rec.ofThree() // the log lets no other secondary lead, even beside a copy that is being added
	if higher && mayLead && c.trust.trusted && (c.rec.levelsCopies() || trusted && c.levelsPartner()) {
		c.local.tail.mustEndAt(c.local.head)
		missed = c.local.tail.after(head, trusted)
		c.mustResign = c.mustResign || missed == nil && trusted && spare
	}
	c.mustLead = higher && !c.isPrimary() && (missed != nil || spare)
	if missed != nil || c.mustLead {
		c.trust.setBehind(with, false)
	}
	return equal, missed
}

// levelsPartner reports whether this is a primary that replays to one of two copies, if that has not restarted.
// Such a copy may have left its session to take a deputy's log, just as the managers counted it again.
func (e *env) levelsPartner() bool { return e.isPrimary() }

func (c *comparison) forget() { c.mustLead, c.mustResign = false, false }
