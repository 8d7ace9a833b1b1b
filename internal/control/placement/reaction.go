package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
)

func (t *txn) react(r *Reaction) {
	d := Decision{Verdict: r.Verdict, Action: r.Action, Reason: r.Reason, Evidence: r.Evidence, Alternatives: r.Alternatives}
	if !t.judge(r, &d) {
		return
	}
	if n := t.Node(r.DiskFailed); n != nil && n.Role == cluster.Server && !n.Removed && !n.DiskLost && n.Joined == r.Joined {
		d.Servers = append(d.Servers, n.Name)
		t.failDisk(n)
	}
	if n := t.Node(r.DiskFound); n != nil && t.MayOnlyBeCutOff(n) && n.Declared == r.Declared {
		d.Servers = append(d.Servers, n.Name)
		t.findDisk(n)
	}
	t.noteStalls(r.Stalls)
	for _, name := range r.Bare { // nor any of these
		if n := t.named[name]; n != nil {
			n.GivenUp = false
		}
	}
	for _, c := range r.Swap {
		t.swap(c)
	}
	for _, c := range r.Remove {
		t.removeCopy(c)
	}
	for _, m := range r.Start {
		t.startMove(m)
	}
	t.editMoves(r.Pause, func(u *Unit) bool { return !u.Paused }, func(u *Unit) { u.Paused = true })
	t.editMoves(r.Resume, func(u *Unit) bool { return u.Paused && !t.p.Switches.MovesPaused }, func(u *Unit) { u.Paused = false })
	t.editMoves(r.Cancel, func(*Unit) bool { return true }, t.cancelMove)
	if r.Balanced && t.p.Switches.Rebalancing {
		t.touchUpkeep()
		t.p.Switches.Rebalancing = false
	}
	t.decide(d)
	t.noteKeptFiles(r.KeptFiles)
	t.correctLogs(r.LogsShown, r.LogsGone)
	t.noteCrampedLogs(r.LogsCramped)
}

// swap is safe because any current copy may order the writes.
func (t *txn) swap(c Copy) {
	u := t.at(c.Ref)
	if u == nil {
		return
	}
	next := cmp.Or(c.Server, u.Secondary)
	if next != u.Primary && u.Current(next) {
		t.edit(u, func() { u.Promote(next) })
	}
}

func (t *txn) editMoves(refs []Ref, applies func(*Unit) bool, change func(*Unit)) {
	for _, ref := range refs {
		if u := t.at(ref); u != nil && u.Target != 0 && !u.Lost && applies(u) {
			t.editDropping(u, func() { change(u) })
		}
	}
}

// cancelMove runs inside edit. A unit on one copy whose rebuild has lost its target has not moved, so it need not cool down.
// Its last cooldown was over, or that rebuild would not have begun.
func (t *txn) cancelMove(u *Unit) {
	target := t.Node(u.Target)
	thwarted := u.Degraded && u.Cause.Automatic() && (target.Down || target.Draining || target.DiskLost)
	t.endMove(u)
	if thwarted && !t.before(7) {
		u.Moved = 0
	}
}

// startMove enforces the cooldown. A move inside it starts only if the log itself shows
// the lost disk, or the operator's request, that excuses it.
func (t *txn) startMove(m Move) {
	u := t.at(m.Ref)
	if u == nil || t.p.Switches.MovesPaused || !t.Movable(u, m.Leaving, m.Target) {
		return
	}
	if (m.Cause == MoveAdd) != (m.Leaving == 0) {
		return
	}
	var allowed bool
	// A server that has the only current copy has the stale one replaced first.
	asks := func(asked func(*Node) bool) bool {
		return asked(t.Node(m.Leaving)) || u.Degraded && asked(t.Node(u.Primary)) && !t.before(4)
	}
	switch m.Cause {
	case MoveLost:
		allowed = t.Node(m.Leaving).DiskLost
	case MoveDrain:
		allowed = asks(func(n *Node) bool { return n.Draining })
	case MoveApproved:
		allowed = asks(func(n *Node) bool { return slices.Contains(t.p.Switches.ApprovedRacks, n.Rack) })
	case MoveAdd:
		allowed = true
	case MoveRebalance:
		allowed = t.p.Switches.Rebalancing
	default:
		allowed = m.Cause.Automatic() && t.Cooling(u, t.cmd.Stamp) == 0
	}
	if allowed {
		t.editDropping(u, func() {
			u.Target, u.Leaving, u.Paused, u.Cause = m.Target, m.Leaving, false, m.Cause
			t.moved(u)
		}).Started = m.Cause
	}
}

// judge lifts and settles the reaction's verdicts. It reports false, having
// changed nothing, if the new verdict is malformed or already stands.
func (t *txn) judge(r *Reaction, d *Decision) bool {
	lifted := func(v Standing) bool { return slices.Contains(r.Lift, v.Epoch) }
	verdicts := slices.DeleteFunc(slices.Clone(t.p.Verdicts), lifted)
	var about cluster.Verdict
	switch {
	case r.Settle != nil:
		about = *r.Settle
		if !t.wellFormed(about) || slices.ContainsFunc(verdicts, func(v Standing) bool { return sameVerdict(v.Verdict, about) }) {
			return false
		}
		t.epoch()
		verdicts = append(verdicts, Standing{about, t.p.Epoch, t.cmd.Stamp.Wall, r.Reason})
		d.Verdict = about.Kind
		d.Volumes = t.firstVolumesOn(about.Servers)
	case len(verdicts) < len(t.p.Verdicts):
		t.epoch()
		about = t.p.Verdicts[slices.IndexFunc(t.p.Verdicts, lifted)].Verdict
	default:
		return true
	}
	d.Servers, d.Gateways, d.Rack = t.Names(about.Servers), t.Names(about.Gateways), about.Rack
	t.lapseApprovals(verdicts)
	t.p.Verdicts = verdicts
	t.followVerdicts()
	return true
}

// lapseApprovals is called before the verdicts change. An approval is for one outage: it lapses with its rack's last verdict.
func (t *txn) lapseApprovals(verdicts []Standing) {
	t.p.Switches.ApprovedRacks = slices.DeleteFunc(slices.Clone(t.p.Switches.ApprovedRacks), func(rack string) bool {
		return t.troubles(t.p.Verdicts, rack) && !t.troubles(verdicts, rack)
	})
}

func (s *State) troubles(verdicts []Standing, rack string) bool {
	return slices.ContainsFunc(verdicts, func(v Standing) bool {
		return v.Kind != cluster.VerdictLink && v.Kind != cluster.VerdictGateway &&
			slices.ContainsFunc(v.Servers, func(id cluster.NodeID) bool { return s.Node(id).Rack == rack })
	})
}

func sameVerdict(a, b cluster.Verdict) bool {
	return a.Kind == b.Kind && a.Rack == b.Rack && slices.Equal(a.Servers, b.Servers) && slices.Equal(a.Gateways, b.Gateways)
}

func (s *State) wellFormed(v cluster.Verdict) bool {
	all := func(ids []cluster.NodeID, role cluster.Role) bool {
		return !slices.ContainsFunc(ids, func(id cluster.NodeID) bool {
			n := s.Node(id)
			return n == nil || n.Role != role || n.Removed
		})
	}
	if !all(v.Servers, cluster.Server) || !all(v.Gateways, cluster.Gateway) {
		return false
	}
	switch v.Kind {
	case cluster.VerdictServer:
		return len(v.Servers) == 1
	case cluster.VerdictGateway:
		return len(v.Gateways) == 1
	case cluster.VerdictDown, cluster.VerdictSlow:
		return len(v.Servers)+len(v.Gateways) == 1
	}
	return v.Kind == cluster.VerdictLink || v.Kind == cluster.VerdictAmbiguous
}

// followBlame sets the flags that only the managers read, and so takes no epoch.
func (t *txn) followBlame() {
	for _, n := range t.p.Nodes {
		n.Blamed, n.Held = false, false
	}
	for _, v := range t.p.Verdicts {
		switch v.Kind {
		case cluster.VerdictServer:
			t.Node(v.Servers[0]).Blamed = true
		case cluster.VerdictAmbiguous:
			for _, id := range slices.Concat(v.Servers, v.Gateways) {
				t.Node(id).Held = true
			}
		}
	}
}

// followVerdicts sets the nodes' flags from the verdicts that stand.
func (t *txn) followVerdicts() {
	type flags struct {
		down, slow, fenced bool
		avoid              []cluster.NodeID
	}
	t.followBlame()
	want := make([]flags, len(t.p.Nodes)+1)
	var accused []cluster.NodeID
	for _, v := range t.p.Verdicts {
		for _, id := range slices.Concat(v.Servers, v.Gateways) {
			want[id].down = want[id].down || v.Kind == cluster.VerdictDown
			want[id].slow = want[id].slow || v.Kind == cluster.VerdictSlow
		}
		switch v.Kind {
		case cluster.VerdictLink:
			for _, g := range v.Gateways {
				want[g].avoid = append(want[g].avoid, v.Servers...)
			}
		case cluster.VerdictGateway:
			accused = append(accused, v.Gateways[0])
		}
	}

	// Never fence every gateway that is up: the one with the newest verdict stays open.
	// Nor every one that is not draining, or none would pass its health check.
	open, inService := 0, 0
	for _, n := range t.p.Nodes {
		if n.Role == cluster.Gateway && !n.Removed && !want[n.ID].down {
			open++
			if !n.Draining {
				inService++
			}
		}
	}
	for _, id := range accused {
		w, draining := &want[id], t.Node(id).Draining
		lastInService := !draining && inService == 1 && !t.before(7)
		if w.down {
			w.fenced = true
		} else if !w.fenced && open > 1 && !lastInService {
			w.fenced = true
			open--
			if !draining {
				inService--
			}
		}
	}

	for _, n := range t.p.Nodes {
		w := want[n.ID]
		w.avoid = distinct(w.avoid)
		if n.Down == w.down && n.Slow == w.slow && (n.Fenced != 0) == w.fenced && slices.Equal(n.Avoid, w.avoid) {
			continue
		}
		t.touchNode(n)
		if n.Down != w.down && n.Role == cluster.Server {
			t.noteAbsence(n, w.down)
		}
		n.Down, n.Slow, n.Avoid = w.down, w.slow, w.avoid
		if !w.fenced {
			n.Fenced = 0
		} else if n.Fenced == 0 {
			n.Fenced = t.p.Epoch
		}
	}
	t.drainUnfit(t.servers())
}
