package policy

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
)

// Status is what the leader can say of the cluster.
type Status struct {
	// Ready is false while a new leader is still rebuilding the matrix.
	Ready    bool
	Verdicts []Verdict
	Pending  []verdict.Pending
	Units    placement.Counts
	Service
	Fences []Fence
	Moves  []Move
	Waits  []Wait
	// Notes are plain sentences on what is held back, and what would release it.
	Notes []string
}

// Verdict is a standing verdict with its consequences.
type Verdict struct {
	placement.Standing
	State verdict.State
	// Volumes is as VolumesOf returns.
	Volumes []string
	// MovesIn is how long until its server's units move. It is zero if that time has come, or if none of them could move.
	MovesIn time.Duration
}

// Fence is a fenced gateway.
type Fence struct {
	Gateway cluster.NodeID
	Epoch   cluster.Epoch
	// Pending counts the units with a current copy that is not known to act on
	// the fence yet. At zero the fence is in force.
	Pending int
}

// Move is a move or a resync, with what its sender last reported.
type Move struct {
	wire.CopyProgress
	From, Leaving cluster.NodeID
	Cause         placement.MoveCause // empty for a resync
	Paused        bool
	// Speed is how fast Left has lately fallen, in bytes a second. It is zero until that has been measured.
	Speed float64
}

// Status describes the cluster: the log as it is, and the evidence as of the last Step.
func (b *Planner) Status() Status {
	st := Status{Ready: b.result.Ready, Pending: b.result.Pending, Units: b.state.Counts(),
		Fences: b.fences(), Moves: b.copying(), Waits: b.waits(), Notes: b.noteFoundDisks(slices.Clone(b.notes))}
	waiting := waitingUnits(st.Waits)
	for _, standing := range b.state.Verdicts() {
		v := Verdict{Standing: standing, Volumes: b.VolumesOf(standing)}
		if f := b.standing(verdict.KeyOf(v.Verdict)); f != nil {
			v.State = f.State
		}
		switch {
		case v.Kind == cluster.VerdictGateway:
			st.Notes = b.noteUnfenced(st.Notes, v.Verdict)
		case len(v.Servers) == 1 && (v.Kind == cluster.VerdictServer || v.Kind == cluster.VerdictDown || v.Kind == cluster.VerdictSlow):
			if in := b.movesIn[v.Servers[0]]; in > 0 && b.canMoveOff(v.Servers[0], waiting) {
				v.MovesIn = in
			}
		}
		st.Verdicts = append(st.Verdicts, v)
	}
	for _, f := range b.result.New {
		if b.accusesNeededGateway(f.Verdict) && b.standing(verdict.KeyOf(f.Verdict)) == nil {
			st.Notes = b.noteUnfenced(st.Notes, f.Verdict)
		}
	}
	st.Service = b.service(st.Waits)
	st.absences = b.absences
	return st
}

func (b *Planner) fences() []Fence {
	var fences []Fence
	for _, g := range b.nodes(cluster.Gateway) {
		if g.Fenced == 0 {
			continue
		}
		pending := map[cluster.UnitID]bool{}
		for _, n := range b.nodes(cluster.Server) {
			if r, _ := b.matrix.Latest(n.ID); n.Joined >= g.Fenced || r != nil && r.Applied >= g.Fenced {
				continue
			}
			for _, u := range b.state.Held(n.ID) {
				if u.Current(n.ID) {
					pending[u.ID] = true
				}
			}
		}
		fences = append(fences, Fence{g.ID, g.Fenced, len(pending)})
	}
	return fences
}

func (b *Planner) copying() []Move {
	var moves, resyncs []Move
	progress := map[cluster.UnitID]wire.CopyProgress{}
	for _, n := range b.nodes(cluster.Server) {
		for _, c := range b.said(n).Copies {
			switch u := b.state.Unit(c.Unit); {
			case u == nil || u.Primary != n.ID || c.Stopped:
			case c.Move && c.To == u.Target:
				progress[c.Unit] = c
			case !c.Move && u.Stale(c.To):
				resyncs = append(resyncs, Move{CopyProgress: c, From: n.ID})
			}
		}
	}
	for _, u := range b.state.Moves() {
		c := progress[u.ID]
		c.Unit, c.To, c.Move = u.ID, u.Target, true
		moves = append(moves, Move{CopyProgress: c, From: u.Primary, Leaving: u.Leaving, Cause: u.Cause, Paused: u.Paused})
	}
	moves = append(moves, resyncs...)
	for i, m := range moves {
		moves[i].Speed = b.progress.lags[copyID{m.Unit, m.To}].meter.speed()
	}
	return moves
}

// said returns what a node's running process says of itself, if that is fresh.
func (b *Planner) said(n *placement.Node) wire.Status {
	status, _ := b.report(n)
	return status
}

// report is like said, and also says whether there is a fresh report.
func (b *Planner) report(n *placement.Node) (_ wire.Status, fresh bool) {
	if r, _ := b.matrix.Latest(n.ID); r != nil && r.Joined == n.Joined && b.matrix.Fresh(n.ID) {
		return r.Status, true
	}
	return wire.Status{}, false
}
