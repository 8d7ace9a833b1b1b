package replica

import (
	"math"
	"slices"

	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// Why a primary that is dropped has not forked.
//
// A store cannot undo a write, and a copy with a change that its successor never got cannot take the deputy's log (relief.go).
// So a primary gives a change to its own store only once its heirs have it. Those are the followers from which the next
// primary may get its history. Until then the change waits at a gate, in memory, with its space reserved. To every other rule that
// is a slow disk. So the primary's disk is always a prefix of its successor's history, whether it crashes or is only paused.
//
// An heir need not have synced the change, so both disks work at once: see given.go.
//
// A deposed primary forgets what is at the gate, as a crash would. Nobody was told of those changes, since that needs its own disk.
// A primary that the record still names forgets nothing, or its next term could have the same name, and give out a head twice.
//
// With three current copies there is no gate: a primary that is dropped then gets no deputy.
// model/deputy.pml checks this, and journal/design/never-fork.md has the choices and the cost.

// gate has the ops that have a number, and that the store has yet to be given.
type gate struct {
	ops fifo.Queue[gatedOp]
	// writers is the table before the first of ops, if hasWriters is set. It follows the ops that pass, so that no write copies it.
	writers    writers.Table
	hasWriters bool
	// takenBack has the changes that a deposed primary has forgotten, until it follows its successor. See resume.
	takenBack []wire.LoggedChange
}

type gatedOp struct {
	op     store.Op
	number opNumber
	// awaitsHeirs is false for an op that only keeps its place behind a change.
	awaitsHeirs bool
	before      history
}

// toStore gives the store the copy's next op, or has that wait at the gate.
func (l *local) toStore(op *store.Op, awaitsHeirs bool) wire.Code {
	g := &l.gate
	if g.ops.Len() == 0 && !awaitsHeirs {
		if op.Writers != nil || op.Writer.Generation != 0 {
			g.writers, g.hasWriters = writers.Table{}, false
		}
		return l.Store.Submit(*op)
	}
	reservation, code := l.Store.Reserve(*op)
	if code != wire.OK {
		return code
	}
	gated := gatedOp{*op, l.submitted + 1, awaitsHeirs, l.history}
	gated.op.Reservation = reservation
	if !g.hasWriters {
		g.writers, g.hasWriters = l.writers.Clone(), true
	}
	op.Data.Retain()
	g.ops.Push(gated)
	return wire.OK
}

// pass gives the store the ops that need wait no longer, now that the heirs have those up to a number.
func (l *local) pass(heirsHave opNumber) {
	for g := &l.gate; g.ops.Len() > 0; {
		next := &g.ops.All()[0]
		if next.awaitsHeirs && next.number > heirsHave {
			return
		}
		table := g.writers
		if next.op.Writers != nil {
			table = next.op.Writers.Clone() // the store keeps the original
		}
		if l.Store.Submit(next.op) != wire.OK { // only a store that has failed, or has no slot left, refuses what it has reserved
			next.awaitsHeirs = false
			l.wantTick()
			return
		}
		table.Record(next.op.Writer)
		g.writers = table
		l.out.release(g.ops.Pop().op.Data)
	}
}

// holds reports whether an op is still at the gate.
func (g *gate) holds(op opNumber) bool { return g.ops.Len() > 0 && op >= g.ops.All()[0].number }

// headBefore returns the copy's head without the ops at the gate.
func (l *local) headBefore() cluster.Head {
	if l.gate.ops.Len() == 0 {
		return l.head
	}
	return l.gate.ops.All()[0].before.head
}

// takeBack forgets the ops at the gate. A barrier takes the place of each, so that ops keep their numbers, and their waiters wake.
func (l *local) takeBack() {
	g := &l.gate
	if g.ops.Len() == 0 {
		return
	}
	first := g.ops.Peek()
	l.history, l.writers, l.tookLast = first.before, g.writers.Clone(), false
	l.salts.backTo(l.head)
	l.agreed.backTo(l.head)
	for _, c := range l.tail.after(l.head, true) {
		logged := c.logged()
		logged.Data = slices.Clone(logged.Data)
		g.takenBack = append(g.takenBack, logged)
	}
	l.tail.backTo(l.head)
	for chunk, set := range l.setChunks {
		if set.op >= first.number {
			delete(l.setChunks, chunk)
		}
	}
	for i := range g.ops.All() {
		gated := &g.ops.All()[i]
		l.Store.Release(gated.op.Reservation)
		l.out.release(gated.op.Data)
		*gated = gatedOp{op: store.Op{Kind: store.Barrier, Unit: l.rec.ID}, number: gated.number, before: l.history}
		l.pending.All()[gated.number-l.durable-1].head = l.head
	}
	l.pass(math.MaxUint64)
}

// resume puts the changes that were taken back at the gate again, if the copy takes over from a successor that has answered nothing.
//
// That successor may have them on its disk, and would otherwise be the one that has forked. It answers only once it has moved the
// mark that they follow, or has this copy's consent, which ends takenBack. So this is only a disk that was slow to store them.
func (t *relief) resume() {
	changes := t.local.gate.takenBack
	t.local.gate.takenBack = nil
	if !t.rec.HasDeputy() || !t.trust.trusted {
		return
	}
	for i := range changes {
		if sameMark(changes[i].Before, t.local.mark()) && t.apply(&changes[i], true) != wire.OK {
			return
		}
	}
}

// heirsHave returns the last op that every heir has, and whether there is any heir.
//
// Each required follower is one, since a learner may be counted at any time and then take over. But once the copy that may
// relieve has caught up, it needs no log. A late deputy then holds up nothing, and so not that copy's return.
func (p *primary) heirsHave() (op opNumber, hasHeirs bool) {
	op = math.MaxUint64
	if p.rec.hasSpare() {
		return op, false
	}
	logged := op
	var needsNoLog bool
	for _, f := range p.followers {
		switch {
		case f.deputy != nil:
			logged, hasHeirs = f.holds(), true
		case f.required:
			op, hasHeirs = min(op, f.holds()), true
			needsNoLog = needsNoLog || f.learner != nil && f.learner.caughtUp && p.rec.MayRelieve(f.id)
		}
	}
	if needsNoLog {
		return op, hasHeirs
	}
	return min(op, logged), hasHeirs
}

// submitOrdered is local.submit for a change that is being ordered.
func (p *primary) submitOrdered(op *store.Op) wire.Code {
	_, hasHeirs := p.heirsHave()
	return p.local.submitOrGate(op, then{}, hasHeirs)
}

// passGate runs at each answer and each step.
func (p *primary) passGate() {
	if p.local.gate.ops.Len() == 0 {
		return
	}
	op, _ := p.heirsHave()
	if p.local.pass(op); p.worthAsking > p.gateQuestion.upTo && p.local.gate.holds(p.worthAsking) {
		p.askHeirs()
	}
}

// emptyGate runs as a term ends.
func (p *primary) emptyGate() {
	if deposed := !p.isPrimary() || p.rec.Lost; deposed && p.leading {
		p.local.takeBack()
	}
	p.local.pass(math.MaxUint64)
}
