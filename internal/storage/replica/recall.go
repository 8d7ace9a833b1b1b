package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A deputy's log begins with its primary's tail, which a restart or a refill loses. So such a copy that is about to lead first fetches again
// the last changes that its disk has already. A primary gets them from its dropped copy (meeting.go). A copy that relieves gets them
// from the log, as far back as the old primary's disk may be. They become its tail only if they lead to its very mark.
//
// A copy relieves without them if the deputy cannot read them. The old primary may then have to salvage the next log (salvage.go).

// recall is such a fetch.
type recall struct {
	changes []wire.LoggedChange
	// isOver is set once they are the tail, or cannot be had.
	isOver bool
	// unagreed is that of the change at the copy's head, once a page has shown it.
	unagreed uint32
}

// after returns the head that the next page follows, given that of the first.
func (c *recall) after(first cluster.Head) cluster.Head {
	if len(c.changes) > 0 {
		return c.changes[len(c.changes)-1].Head
	}
	return first
}

// takeRecalled takes a page that begins below the copy's head.
func (t *relief) takeRecalled(page []byte) {
	c, l := &t.recall, t.local
	for rest := slices.Clone(page); len(rest) > 0; {
		var change wire.LoggedChange
		var code wire.Code
		if rest, code = change.Cut(rest); code != wire.OK || change.Head.Seq > l.head.Seq {
			*c = recall{isOver: true}
			return
		}
		if c.changes = append(c.changes, change); change.Head.Seq < l.head.Seq {
			continue
		}
		if !t.isPrimary() && change.Unagreed > c.unagreed { // it has to go further back
			*c = recall{unagreed: change.Unagreed}
			return
		}
		if sameMark(markAfter(change.Before, change.Term, &change.Apply), l.mark()) {
			l.tail.restore(c.changes)
		}
		*c = recall{isOver: true}
		return
	}
	c.isOver = len(page) == 0
}

// mustRecall reports whether a restarted or refilled copy that has taken the log lacks changes in its tail which the primary may not have stored.
func (t *relief) mustRecall() bool {
	tail, d := &t.local.tail, t.rec.Deputy
	if t.trust.trusted && !tail.followsRefill || t.recall.isOver || tail.overflowed || d.PrimaryGivenUp || t.local.head.Seq == 0 {
		return false
	}
	kept := tail.changes.All()
	return len(kept) == 0 || len(kept) <= int(kept[len(kept)-1].msg.Unagreed)
}

// recallAfter is the head after which such a copy asks. A deputy goes by the Seq alone.
func (t *relief) recallAfter() cluster.Head {
	seq := t.local.head.Seq
	return t.recall.after(cluster.Head{Seq: seq - min(seq, uint64(t.recall.unagreed)+1)})
}
