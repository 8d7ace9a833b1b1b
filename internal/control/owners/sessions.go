package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// An iSCSI initiator takes its login for the end of the sessions that it has given up, whether or not they have written.
// So a login has each of its earlier sessions asked for a sign of life, and those that give none are listed as lost.
//
// That is final: such a session can neither claim the volume nor get a new generation. No later proof of life would do, since
// a cut can hold the claim that follows it for any time. If the guess was wrong, the session is hung up on, and logs in again.

func (t Change) isInitiator(q *wire.Register) bool {
	return q.Reinstates && !q.Writer.Untagged && !t.before(7)
}

// earlierSessions returns those that a login to a volume which is not shared must settle, besides the owner.
func (t Change) earlierSessions(v Volume, q *wire.Register) (earlier []cluster.Writer) {
	if !t.isInitiator(q) || q.Since != 0 || v.Shared {
		return nil
	}
	for _, e := range t.clients.ClientTables[v.Name] {
		mayWrite := v.OpenedBy(e) && !t.lost(e) && !v.Outdates(e)
		if mayWrite && e.MayReturnAs(q.Writer) && !e.Is(q.Writer) && v.Ownership.find(e.Writer) < 0 {
			earlier = append(earlier, e.Writer)
		}
	}
	return earlier
}

// sessionEnded reports whether a writer is an initiator's session that is no longer listed as open.
func (t Change) sessionEnded(v Volume, w cluster.Writer) bool {
	if w.Attach && v.Ownership.ownedBy(w) { // an attach of an earlier release would not hang up, and would leave its disk write-protected
		return false
	}
	r := t.clients.ClientTables[v.Name]
	initiator := slices.ContainsFunc(r, func(e ClientRecord) bool { return e.Initiator && e.Identity == w.Identity })
	return initiator && !v.Shared && !slices.ContainsFunc(r, func(e ClientRecord) bool { return e.Is(w) && !e.ended() })
}
