package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why a refill does not cost the writes in a closed log.
//
// After a dismissal the writes since the drop are still on two disks, the primary's and the former deputy's. But a log serves only a copy
// that has its head, and a refill erases that. So the copy is first asked to catch up, as beside a deputy (return.go), and puts that off until it
// has taken the closed log. The refill then replaces a logged block only with a later write, so an accepted loss keeps them all.
//
// Newer writes have one disk meanwhile. So the copy waits for no keeper that is away or slow, and any failure ends its attempt.
// It takes no change that the primary may lack, or it would pass for a disk with writes that the primary has lost (returned.go).

// primaryHistory is what the primary said of itself as it asked the copy to catch up.
type primaryHistory struct {
	head  cluster.Head
	terms cluster.Terms
}

// putsOffForClosedLog is putsOff for a copy whose deputy has been dismissed.
func (t *relief) putsOffForClosedLog(open *wire.Open) bool {
	keeper := t.Host.Node(t.rec.FormerDeputy.Server)
	if t.state != behindLog || t.mayBeHalfFilled() || keeper == nil || keeper.Removed || keeper.Diskless {
		return false
	}
	if peer := t.Host.Peer(keeper.ID); keeper.Down && !peer.Back() || peer.Suspect() || t.slow(keeper) {
		return false
	}
	t.primarys = primaryHistory{open.Head, open.Terms}
	return true
}

// primaryMayLack reports whether a change in a closed log is one that the primary may never have stored.
func (t *relief) primaryMayLack(c *wire.LoggedChange) bool {
	return t.primarys.terms.MayLack(t.primarys.head, c.Head, c.Term)
}
