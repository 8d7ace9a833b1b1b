package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A deputy's log can be ahead of every copy that a restore finds. Either the primary crashed before it had stored a write, or its disk
// was reverted, and the log alone has acknowledged writes. Nothing tells those apart, so the deputy keeps its term, as one that has
// restarted. The primary then takes the log before it leads, or lacks writes if it cannot, as after any power cut (replica/relief.go).
//
// A relief is as safe as then: the log has gone further than any disk, and the primary answers nothing until it has dismissed the deputy.
//
// A unit that the restore calls lost keeps its deputy too, so that the copy which an operator is offered first gains all that the log
// has. That gives no relief: the log may have been closed, and the primary have written alone, with no disk left that says so.

// foundLog is a deputy's log on a server's disk.
type foundLog struct {
	server cluster.NodeID
	wire.LogEnd
}

// listLogs keeps each unit's furthest log.
func (r *restoration) listLogs(n *Node, in Inventory) {
	for _, l := range in.Logs {
		hasNews := l.End.Head.Epoch >= l.Named // it begins with changes that the primary had stored
		if hasNews && !r.before(9) && l.End.Head.Compare(r.logs[l.Unit].End.Head) > 0 {
			r.logs[l.Unit] = foundLog{n.ID, l}
		}
	}
}

// logAhead returns a log that has changes which a unit's newest copy lacks, unless an operator has accepted their loss.
func (r *restoration) logAhead(u *Unit, newest found) (_ foundLog, isAhead bool) {
	l := r.logs[u.ID]
	return l, l.Named > max(r.createdIn(u), u.Accepted) && l.End.Head.Compare(newest.Head) > 0
}

// isBehindOwnLog reports whether a copy lacks changes that it cannot be given: a server is never its own deputy.
func (r *restoration) isBehindOwnLog(u *Unit, newest found) bool {
	l, isAhead := r.logAhead(u, newest)
	return isAhead && l.server == newest.server
}

// keepDeputy takes a unit that has been placed on its newest copy, or that is lost and offers that copy.
func (r *restoration) keepDeputy(u *Unit, newest found) {
	switch l, isAhead := r.logAhead(u, newest); {
	case !isAhead:
		r.keepClosedLog(u, l)
	case l.server == newest.server:
	case u.Lost:
		u.Deputy = &cluster.Deputy{Server: l.server, Named: l.Named, MayBeShort: true}
	default:
		u.Deputy = &cluster.Deputy{Server: l.server, Named: l.Named, PrimaryFloor: newest.Head}
	}
}

// keepClosedLog lists a log whose term the restore ends, if the stale copy lacks some of it. That copy then takes it before its refill.
func (r *restoration) keepClosedLog(u *Unit, l foundLog) {
	at := slices.IndexFunc(r.copies[u.ID], func(c found) bool { return c.server == u.Secondary })
	if at < 0 || u.Lost || u.HasCopy(l.server) {
		return
	}
	if _, isAhead := r.logAhead(u, r.copies[u.ID][at]); isAhead {
		u.listLog(KeptLog{Server: l.server, Named: l.Named})
		u.FormerDeputy = &cluster.FormerDeputy{Server: l.server, Named: l.Named}
	}
}
