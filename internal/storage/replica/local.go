package replica

import (
	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// opNumber counts the ops that a replica has submitted, from 1.
type opNumber uint64

// history is what a copy's ops have set, apart from its blocks and its writers. Its parts are replaced, and never changed.
type history struct {
	head            cluster.Head
	terms           cluster.Terms
	layers          cluster.LayerTable
	pendingReplicas cluster.PendingReplicas
	// logsChanges is whether the store has a ChangeLog, once it has finished those ops.
	logsChanges bool
}

// local is the state of this server's copy, and the ops on their way to its disk.
type local struct {
	*env
	// history and writers include every op submitted. durableHead includes those up to durable.
	history
	writers            writers.Table
	durableHead        cluster.Head
	submitted, durable opNumber
	gate               gate
	pending            fifo.Queue[pendingOp]
	asides             fifo.Queue[opNumber] // the op that each of listReturning's follows in the store, until that is durable
	tail               tail
	agreed             agreement
	salts              salts
	hedges             hedges
	// previous is the copy's mark before the last change.
	previous wire.Receipt
	// writingTerm is the term whose writes the copy takes, as primary or follower.
	writingTerm cluster.Epoch
	// tookLast is set if this process took the write at head, and did not find it on the disk or get it in a catch-up point.
	tookLast bool
	// stepped is set by the replica's first Step.
	stepped bool
	// horizonAt is the op that last changed the writer table's horizon.
	horizonAt opNumber
	// uselessLog is the epoch that named a deputy whose log the dropped copy is known to be unable to take.
	uselessLog cluster.Epoch
	// setChunks has the last SetChunk of each chunk of an Incomplete unit, at least until the store shows it.
	setChunks map[int64]setChunk
}

// pendingOp is an op that is not yet durable.
type pendingOp struct {
	head cluster.Head
	// chunk is the one that it changes, or -1. A trim of several only removes them, and nothing is proven of an absent chunk.
	chunk int64
	then
}

// then is what to do once an op is durable: acknowledge a change's call, give an output, or nothing.
type then struct {
	ack any
	out Output
}

// submit gives an op to the store. If the disk fails, the op never becomes durable, and the unit stalls.
func (l *local) submit(op *store.Op, after then) wire.Code { return l.submitOrGate(op, after, false) }

// submitOrGate is submit for an op that may first have to reach the primary's heirs. See gate.go.
func (l *local) submitOrGate(op *store.Op, after then, awaitsHeirs bool) wire.Code {
	if l.rec.Incomplete {
		if code := l.makePresent(op); code != wire.OK {
			return code
		}
	}
	table := l.writers
	if op.Writers != nil {
		table = op.Writers.Clone() // the store keeps the original
	}
	op.Unit = l.rec.ID
	setsHead := op.Kind == store.Write || op.Kind == store.Zero || op.Kind == store.SetState || op.Kind == store.Relink
	replacesTerms := op.Terms != nil
	advances := setsHead && !replacesTerms && op.Head.Compare(l.head) > 0
	if advances {
		// A term is stored with its first write, so no write is without its term.
		wrote := op.Length > 0 || len(op.Data.B) > 0 || op.Layers != nil || op.Kind == store.Relink
		term := cluster.Term{Since: l.writingTerm, Inherited: l.head, Wrote: wrote, Unbroken: l.tookLast}
		if terms := l.terms.With(term); terms != nil {
			op.Terms = new(terms)
		}
		l.recordLoss(op)
	}
	if code := l.toStore(op, awaitsHeirs); code != wire.OK {
		return code
	}
	l.submitted++
	if advances || replacesTerms {
		l.noteChange(op, replacesTerms)
	}
	if advances {
		l.previous = l.mark()
		l.salts.add(op)
	} else if setsHead && op.Head != l.head {
		l.salts = salts{}
	}
	if replacesTerms {
		l.gate.takenBack = nil
	}
	// The catch-up point of a replay leaves the head as it is. The tail then has changes that the primary may not have stored.
	if replacesTerms && (op.Head != l.head || op.Head == cluster.Head{}) {
		l.tail.keep(0)
	}
	l.tookLast = advances || l.tookLast && !replacesTerms
	if setsHead {
		l.head = op.Head
	}
	if op.Terms != nil {
		l.terms = *op.Terms
	}
	if op.Layers != nil {
		l.layers = *op.Layers
	}
	if op.PendingReplicas != nil {
		l.pendingReplicas = *op.PendingReplicas
	}
	if op.Log != 0 {
		l.logsChanges = op.Log == store.BeginLog
	}
	chunk := op.Offset / cluster.ChunkSize
	if op.Kind == store.Barrier || op.Kind == store.SetState {
		chunk = -1
	}
	l.pending.Push(pendingOp{l.head, chunk, after})
	l.noteSetChunk(op)
	if table.Record(op.Writer); table.Horizon != l.writers.Horizon {
		l.horizonAt = l.submitted
	}
	l.writers = table
	return wire.OK
}

// barrier has something done once all ops so far are durable.
func (l *local) barrier(after then) wire.Code { return l.submit(&store.Op{Kind: store.Barrier}, after) }

// Durable says that the oldest op that the store had queued is on disk.
func (r *Replica) Durable() {
	l := &r.local
	if l.asides.Len() > 0 && l.asides.Peek() == l.durable {
		l.asides.Pop()
		l.out.push(WantStep{})
		return
	}
	op := l.pending.Pop()
	l.durable, l.durableHead = l.durable+1, op.head
	if op.ack != nil {
		l.out.ack(Ack{op.ack, wire.OK})
	} else if op.out != nil {
		l.out.push(op.out)
	}
	if reply, ok := op.out.(*OpenReply); ok {
		reply.Msg.Lacks = l.missesBlocks()
		l.describeLearner(&reply.Msg)
		l.out.push(WantStep{})
	}
	r.advance()
}

// blocksOf returns the blocks in a range within one chunk.
func blocksOf(from, to int64) store.Mask {
	return store.Span(store.BlockIn(from), int((to-from)/cluster.BlockSize))
}
