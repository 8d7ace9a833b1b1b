package policy

import (
	"cmp"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// A plan holds up failovers, and a volume may have 100,000 units. So one plan looks at recountUnits of them at most, and stops
// after recountMisses for which it has searched every server in vain. The next goes on from there.
const recountUnits, recountMisses = 1024, 32

// sweep is a pass over the units that have too few copies or too many.
type sweep struct {
	next cluster.UnitID
	// blocked is what this pass has met so far, and lastBlocked what the last whole one did.
	blocked, lastBlocked obstacles
}

// tooFewCopies is the reason for a move that replaces no copy.
var tooFewCopies = &departure{cause: placement.MoveAdd, due: true, why: "their volumes ask for more copies"}

// recount gives each unit as many copies as its volume asks for. It comes after the departures, whose units are more at risk.
func (p *plan) recount() {
	s, looked := &p.sweep, 0
	misses := func() int { return s.blocked.tooBig + s.blocked.homeless + s.blocked.occupied + s.blocked.unsized }
	missedBefore, from := misses(), s.next
	s.next = 0
	for u := range p.state.Miscounted(from) {
		if looked == recountUnits || misses()-missedBefore == recountMisses {
			s.next = u.ID
			break
		}
		looked++
		switch {
		case p.taken[u.ID] || u.Target != 0 && (!u.Paused || u.Cause == placement.MoveAdd): // another that has paused gives way
		case p.state.CopiesLacking(u) < 0:
			p.removeCopy(u)
		case !p.trash[u.ID.Volume()]:
			p.addCopy(u, &s.blocked)
		}
	}
	if s.next == 0 {
		s.blocked, s.lastBlocked = obstacles{}, s.blocked
	}
	p.noteLackingCopies(&s.blocked, &s.lastBlocked)
}

func (p *plan) noteLackingCopies(now, last *obstacles) {
	note := func(units int, why string) {
		if units > 0 {
			p.note("%s cannot get a third copy%s", words.Count(units, "unit"), why)
		}
	}
	note(max(now.tooBig, last.tooBig), ", because no working server in a third rack has space: add one, or free some space.")
	note(max(now.homeless, last.homeless), ", because no server in a third rack is working and in reach of the data: bring one back, or add one.")
	if occupied := max(now.occupied, last.occupied); occupied > 0 {
		occupiedServer := p.state.Name(cmp.Or(now.occupiedServer, last.occupiedServer))
		note(occupied, ", because the servers that could take one, such as "+occupiedServer+", have quarantined copies: "+placement.QuarantineChoice(occupiedServer)+". Or add a server.")
	}
	note(max(now.queued, last.queued), " until other moves finish: the settings moves-server, moves-rack and moves-cluster limit how many run at once.")
}

func (p *plan) addCopy(u *placement.Unit, o *obstacles) {
	target := p.chooseTarget(tooFewCopies, u, 0, o)
	if target == 0 {
		return
	}
	p.spend(u, target)
	r := p.add(u, placement.ActionStartMove, "", "Units get a further copy, because %s.", tooFewCopies.why)
	r.Start = append(r.Start, placement.Move{Ref: u.Ref(), Target: target, Cause: placement.MoveAdd})
}

// sheds reports whether a unit has a copy too many, and two others that work. It then needs no move until it has lost that.
func (p *plan) sheds(u *placement.Unit) bool {
	return p.state.CopiesLacking(u) < 0 && p.needless(u) != 0
}

// needless returns the copy that a unit can best do without, or zero unless the two that would stay are current and work.
func (p *plan) needless(u *placement.Unit) cluster.NodeID {
	works := func(id cluster.NodeID) bool {
		n := p.state.Node(id)
		return u.Current(id) && !n.Down && !n.DiskLost && p.matrix.Fresh(id) && !p.hung(id)
	}
	// Keeping the primary spares its clients a swap. Among the rest the fullest server gives up its copy.
	need := func(id cluster.NodeID) int {
		switch {
		case !works(id):
			return 0
		case !p.fit(p.state.Node(id)):
			return 1
		case id != u.Primary:
			return 2
		}
		return 3
	}
	worst := slices.MinFunc(u.Copies(), func(x, y cluster.NodeID) int {
		return cmp.Or(cmp.Compare(need(x), need(y)), cmp.Compare(p.copiesOn(y), p.copiesOn(x)))
	})
	if !p.sends(u) || slices.ContainsFunc(u.OtherCopies(worst), func(id cluster.NodeID) bool { return !works(id) }) {
		return 0
	}
	return worst
}

// copiesOn counts a server's copies, less those that this plan removes.
func (p *plan) copiesOn(id cluster.NodeID) int { return p.state.Load(id).Copies - p.removed[id] }

func (p *plan) removeCopy(u *placement.Unit) {
	id := p.needless(u)
	if !p.state.Removable(u, id) {
		return
	}
	p.removed[id]++
	r := p.add(u, placement.ActionRemoveCopy, "", "Units give up a copy, because their volumes ask for fewer.")
	r.Remove = append(r.Remove, placement.Copy{Ref: u.Ref(), Server: id})
}
