package replica

import "causeway/internal/cluster"

// An only copy that is back on an old disk takes its deputy's log too, or the closed log that the managers offer. An operator may have no
// other copy to accept. It does so as the dropped copy would: as a prefix of that log (relief.go), or else by a salvage (salvage.go).
//
// It does not lead meanwhile. It serves again by itself only with all of a live log, and all that the other evidence asks (trust.go).
// A closed log never suffices, since the newer disk may have gone on alone.

// isOnOldDisk reports whether this is such a copy, and the record names a log.
func (t *relief) isOnOldDisk() bool {
	rec := t.rec
	return t.isPrimary() && rec.HasDeputy() && rec.MayLackLogged(t.Self) && rec.QuarantinedOn(t.Self) == nil && !rec.Contested()
}

// gainsOnOldDisk reports whether such a copy has yet to ask for some of the log. An empty disk has nothing to add the log to.
func (t *relief) gainsOnOldDisk() bool {
	if !t.isOnOldDisk() || t.trust.trusted || t.rec.Deputy.GivenUp || t.Store.Usage().Failed {
		return false
	}
	if isRightDisk := !t.rec.Lost && t.local.head.Compare(t.trust.needed()) >= 0; isRightDisk {
		return false
	}
	return t.mustSalvage() || t.state == behindLog && t.local.head != cluster.Head{}
}

// takeOnOldDisk runs at each step while that holds.
func (t *relief) takeOnOldDisk() {
	if t.mustSalvage() {
		t.takeToSalvage()
	} else {
		t.ask(toLead)
	}
}

// showLogsEnd takes the end of a log that may have acknowledged writes. A primary that went on after a closed log has a later epoch.
func (t *relief) showLogsEnd(end cluster.Head) {
	if t.rec.Deputy.MayBeShort {
		end.Seq++
	}
	t.trust.shown = cluster.MaxHead(t.trust.shown, end)
}
