package policy

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// One rule covers every copy that stays behind, be it a stale one or a
// move's target: if it makes no progress for RebuildAfter, another server gets
// the copy. The rule does not ask why, so it covers causes that nobody foresaw.
// Progress means that less is left to send than ever before. A copy that sends
// the same chunks again and again makes none.

// noticeAfter is how long a copy makes no progress before status names it. It
// is also the least patience, as progress takes a few reports to show.
const noticeAfter = 10 * wire.ReportEvery

// glance is how long a new leader watches a copy before it acts on a wait that it has inherited, or adds to that.
const glance = noticeAfter / 2

// copyID names one server's copy of a unit.
type copyID struct {
	unit cluster.UnitID
	on   cluster.NodeID
}

// lag is what this leader has seen of a copy that is behind.
type lag struct {
	from  cluster.NodeID
	epoch cluster.Epoch // its unit's
	// idle is the time since its last progress. The clock stops while something
	// else explains that: its server is down or in maintenance, or its primary cannot send.
	idle time.Duration
	// inherited is how long it had waited under earlier leaders.
	inherited time.Duration
	// told is how long it has waited by its sender's word, which no change of leader resets.
	told time.Duration
	// least is the fewest bytes that it has had left, if measured, since the later of the two servers joined.
	least    int64
	measured bool
	joined   cluster.Epoch
	meter    speedometer
}

func (l lag) waited() time.Duration { return max(l.inherited+l.idle, l.told) }

// progress follows the copies that are behind, and the disks that hang.
type progress struct {
	watched time.Duration
	lags    map[copyID]lag
	// idleFor has how long each server that idles has done so.
	idleFor map[cluster.NodeID]time.Duration
	// untrusted has the units whose primary says that it may not serve its copy yet.
	untrusted map[cluster.UnitID]bool
}

// patience is how long a copy may make no progress.
func (b *Planner) patience() time.Duration { return max(noticeAfter, b.state.Settings().RebuildAfter) }

// watchProgress reads the servers' reports, about once each.
func (b *Planner) watchProgress() {
	old := b.progress
	if b.now-old.watched < wire.ReportEvery {
		return
	}
	elapsed := min(b.now-old.watched, 2*wire.ReportEvery) // a leader that was paused saw nothing
	b.progress = progress{b.now, map[copyID]lag{}, map[cluster.NodeID]time.Duration{}, map[cluster.UnitID]bool{}}
	left, told := map[copyID]int64{}, map[copyID]time.Duration{}
	for _, n := range b.nodes(cluster.Server) {
		said := b.said(n)
		leads := func(id cluster.UnitID) bool { u := b.state.Unit(id); return u != nil && u.Primary == n.ID }
		if b.idles(n) {
			idle, known := old.idleFor[n.ID]
			if stall := b.inheritance(n.ID); !known && stall.Idles && b.isNew() {
				idle = stall.For
			}
			b.progress.idleFor[n.ID] = idle + elapsed
		}
		for _, c := range said.Copies {
			if to := b.state.Node(c.To); c.Compared && leads(c.Unit) && to != nil && c.Joined >= to.Joined {
				left[copyID{c.Unit, c.To}] = c.Left
			}
		}
		for _, c := range said.Stalls {
			if leads(c.Unit) && b.result.Ready { // the brakes need everybody's reports
				told[copyID{c.Unit, c.To}] = c.For
			}
		}
		for _, w := range said.Waits {
			if leads(w.Unit) {
				b.progress.untrusted[w.Unit] = true
			}
		}
	}

	// Copies between the same two servers take turns, so one's progress counts for all.
	advanced := map[[2]cluster.NodeID]bool{}
	follow := func(u *placement.Unit, on cluster.NodeID) {
		id, n := copyID{u.ID, on}, b.state.Node(on)
		l, known := old.lags[id]
		joined := max(n.Joined, b.state.Node(u.Primary).Joined)
		if stall := b.inheritance(on); old.watched == b.start && isPartOf(stall, u) {
			l.inherited = stall.For
		}
		l.told = told[id]
		if n.Down || n.Maintenance || !b.sends(u) {
			l.measured, l.told = false, 0
		} else if known {
			l.idle += elapsed
		}
		l.measured = l.measured && l.joined == joined && l.from == u.Primary
		l.from, l.epoch, l.joined = u.Primary, u.Epoch, joined
		if bytes, reported := left[id]; reported && (!l.measured || bytes < l.least) {
			if l.measured {
				advanced[[2]cluster.NodeID{l.from, on}] = true
			}
			l.least, l.measured = bytes, true
		}
		if bytes, reported := left[id]; reported {
			l.meter = l.meter.with(reading{b.now, bytes})
		} else {
			l.meter = speedometer{}
		}
		b.progress.lags[id] = l
	}
	for u := range b.state.EachBehind() {
		for _, id := range u.StaleCopies() {
			follow(u, id)
		}
	}
	for _, u := range b.state.Moves() {
		if !u.Paused {
			follow(u, u.Target)
		}
	}
	// A small copy can start and end between two reports. Its end counts for those that have waited no longer than it.
	ended := map[[2]cluster.NodeID]time.Duration{}
	for id, l := range old.lags {
		if u, pair := b.state.Unit(id.unit), [2]cluster.NodeID{l.from, id.on}; u != nil && u.Current(id.on) {
			ended[pair] = max(ended[pair], l.idle+elapsed)
		}
	}
	for id, l := range b.progress.lags {
		pair := [2]cluster.NodeID{l.from, id.on}
		if waited, anyEnded := ended[pair]; advanced[pair] || anyEnded && l.idle <= waited {
			l.idle = 0
			if !b.isNew() {
				l.inherited = 0
			}
			b.progress.lags[id] = l
		}
	}
}

// isNew reports whether this leader has yet to learn what is no progress. Until then it takes a copy's ups and downs for some.
func (b *Planner) isNew() bool { return b.now-b.start < noticeAfter }

// inheritance returns what a new leader goes on from. It leaves itself time to see progress.
func (b *Planner) inheritance(server cluster.NodeID) placement.Stall {
	stall := b.state.Stalled(server)
	stall.For = min(stall.For, b.patience()-glance)
	return stall
}

// isPartOf reports whether a unit's copy is one of those that have waited. One that is being rebuilt for that is, whatever has changed since.
func isPartOf(stall placement.Stall, u *placement.Unit) bool {
	return u.Cause == placement.MoveStalled && u.Leaving == stall.Server || u.Epoch <= stall.Upto && slices.Contains(stall.From, u.Primary)
}

// stallsSeen returns each server's longest wait.
func (b *Planner) stallsSeen() map[cluster.NodeID]placement.Stall {
	longest := maps.Clone(b.progress.idleFor)
	for id, l := range b.progress.lags {
		longest[id.on] = max(longest[id.on], l.waited())
	}
	stalls := map[cluster.NodeID]placement.Stall{}
	for id, wait := range longest {
		idle, idles := b.progress.idleFor[id]
		stalls[id] = placement.Stall{Server: id, For: min(wait, b.patience()), Idles: idles && wait-idle < noticeAfter}
	}
	for id, l := range b.progress.lags {
		if stall := stalls[id.on]; longest[id.on]-l.waited() < noticeAfter {
			stall.Upto = max(stall.Upto, l.epoch)
			if at, listed := slices.BinarySearch(stall.From, l.from); !listed {
				stall.From = slices.Insert(stall.From, at, l.from)
			}
			stalls[id.on] = stall
		}
	}
	return stalls
}

// tellStalls returns what a change of leader should not lose of this one's waits, if the log lacks much of that.
func (b *Planner) tellStalls() []placement.Reaction {
	if b.progress.watched != b.now {
		return nil
	}
	much := min(max(glance, (b.now-b.start)/4), max(noticeAfter, b.patience()/30)) // less while the term may yet be a short one
	stalls := b.stallsSeen()
	var news []placement.Stall
	for _, n := range b.nodes(cluster.Server) {
		switch stall, logged := stalls[n.ID], b.state.Stalled(n.ID); {
		case stall.For-logged.For >= much:
			news = append(news, stall)
		case stall.For >= logged.For:
			if logged.For == b.patience() && (stall.Upto > logged.Upto || !slices.Equal(stall.From, logged.From)) { // it grows no more, so nothing else would renew it
				news = append(news, stall)
			}
		case b.isNew() && (stall.For < glance || stall.Upto <= logged.Upto): // too soon to call it over, unless a later one has taken its place
		case stall.For < noticeAfter:
			news = append(news, placement.Stall{Server: n.ID})
		default:
			news = append(news, stall)
		}
	}
	if len(news) == 0 {
		return nil
	}
	return []placement.Reaction{{Stalls: news}}
}

// behind reports whether a server's copy of a unit gives no redundancy: it is stale, or its server idles.
func (b *Planner) behind(u *placement.Unit, on cluster.NodeID) bool {
	return u.Stale(on) || b.hung(on) || b.progress.idleFor[on] >= noticeAfter
}

// idle returns how long a copy has been behind without progress.
func (b *Planner) idle(u *placement.Unit, on cluster.NodeID) time.Duration {
	if u.Current(on) {
		return b.progress.idleFor[on]
	}
	return max(b.progress.lags[copyID{u.ID, on}].waited(), b.progress.idleFor[on])
}

// stalled reports whether patience with a copy has run out. One that is set aside never catches up, so it gets none.
func (b *Planner) stalled(u *placement.Unit, on cluster.NodeID) bool {
	return u.QuarantinedOn(on) != nil && b.sends(u) || b.idle(u, on) >= b.patience()
}

func (b *Planner) hung(id cluster.NodeID) bool { return b.said(b.state.Node(id)).DiskHung }

// idles reports whether a server is up and yet may keep no copy: its disk has hung, or it has stopped reporting.
// A process that cannot join still answers pings, so it is never found to be down.
func (b *Planner) idles(n *placement.Node) bool {
	return b.hung(n.ID) || !n.Down && !b.matrix.Fresh(n.ID) && b.result.Ready
}

// sends reports whether the unit's primary is there to copy it.
func (b *Planner) sends(u *placement.Unit) bool {
	p := b.state.Node(u.Primary)
	return !u.Lost && !u.Lacking && !u.Contested() && !b.progress.untrusted[u.ID] &&
		!p.Down && !p.DiskLost && b.matrix.Fresh(p.ID) && !b.hung(p.ID)
}
