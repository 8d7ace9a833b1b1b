package replica

import (
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Why a learner loses no block to a merge, and never shows data that is older than its own.
//
// A column is one MiB of a unit in all its layers. A merge moves blocks within a column, so two copies may have one block
// under different numbers. The filling may stop for good after any change, and an operator may accept what is left.
// So a column's chunks go in this order:
//
//  1. Those that the primary has, from the top down. So each shows only newer data, and none lands before those that hide
//     it. On a copy that began empty, the blocks that none covers give an error until layer 0 has its chunk (incomplete.go).
//  2. Those that only the learner has, from the bottom up. So a chunk goes only once the one that took its blocks has landed.
//
// The primary has then read each block under its own number, and could repair it from any layer of the learner, before
// that loses the block under another. If it stays bad, the learner lists it as missing by then, and keeps its own: see Spoils.
//
// The primary's table would hide the layers that have been merged, put a reused number in the wrong place, and call
// a rollback done. So a learner that differs by any of those is first realigned: it keeps its own table and gets no
// client's write, while the columns that it has are put right. Only then does it get the table, and is compared again.

// describeLearner tells a primary, in the answer to its Open, what the copy that it will fill has.
func (l *local) describeLearner(reply *wire.Opened) {
	if l.rec.Current(l.Self) {
		return
	}
	reply.Mixed = Mixed(l.Store, l.rec.ID, l.durableHead)
	if reply.Mixed || len(l.Store.LayerBytes(l.rec.ID)) > 0 {
		reply.Layers = new(l.Store.Layers(l.rec.ID))
	}
}

// mustRealign reports whether two copies may differ by more than clients' writes and new snapshots.
func mustRealign(learner, primary cluster.LayerTable) bool {
	n := len(learner.Layers)
	onlyGrown := n <= len(primary.Layers) && slices.Equal(learner.Layers, primary.Layers[:n])
	return !onlyGrown || primary.Layers.Merging() != 0 || learner.RolledBack != primary.RolledBack
}

// BeginRealigning has a learner that has missed the last rollback make up for it, as it would if it were accepted.
// That frees the space of what was discarded before anything is added. The waiter is woken once the copies may be compared.
func (l *Learner) BeginRealigning(waiter any) wire.Code {
	table := *l.ownTable
	if rollback := l.p.rec.Rollback; cluster.Epoch(table.Newest) < rollback.Epoch && !l.p.local.owesRollback() {
		var emptying []store.Op
		table, emptying = l.p.local.rolledBack(table)
		for _, op := range emptying {
			l.f.send(&wire.Apply{Op: wire.ApplyZero, Offset: op.Offset, Length: op.Length}, buf.Buf{}, l.p.local.submitted, nil)
		}
	}
	l.ownTable = &table
	l.sendTable(table, waiter)
	return wire.OK
}

// Realigning reports whether the learner still has its own table. The job then calls BeginRealigning, NextIn and Send, and at last Realigned.
func (l *Learner) Realigning() bool { return l.ownTable != nil }

// realigns reports whether some learner is being realigned. No merge moves a block meanwhile.
func (p *primary) realigns() bool {
	return slices.ContainsFunc(p.followers, func(f *follower) bool {
		return f.state == streaming && f.learner != nil && f.learner.Realigning()
	})
}

// NextIn returns the chunk whose turn it is in each of some columns, in order. Those that were sent before must have landed.
func (l *Learner) NextIn(columns []uint32) (chunks []uint32) {
	l.endComparison()
	for _, column := range columns {
		if chunk, found := l.nextInColumn(column); found {
			chunks = append(chunks, chunk)
		}
	}
	slices.Sort(chunks)
	return chunks
}

func (l *Learner) nextInColumn(column uint32) (uint32, bool) {
	needed := l.neededIn(l.ownTable.Layers.WithBottom(), column)
	for _, chunk := range slices.Backward(needed) {
		if l.primaryHas(chunk) {
			return chunk, true
		}
	}
	for _, chunk := range needed {
		if l.held[chunk] != 0 {
			return chunk, true
		}
	}
	return 0, false
}

func (l *Learner) primaryHas(chunk uint32) bool {
	return !l.p.local.absent(int64(chunk)*cluster.ChunkSize) && !l.Retired(chunk)
}

// Retired reports whether a chunk is in a layer that only the learner still has. It is sent as absent, whatever has that number here.
func (l *Learner) Retired(chunk uint32) bool {
	if !l.Realigning() {
		return false
	}
	ours := l.p.local.layers.Layers
	return slices.ContainsFunc(l.ownTable.Layers, func(its cluster.Layer) bool {
		i := ours.Index(its.Snapshot)
		return its.Number == store.LayerOf(chunk) && (i < 0 || ours[i].Number != its.Number)
	})
}

// Realigned gives the learner the table, so that a half-filled copy says what its chunks are. From here each write marks
// its chunk as needed. The waiter is woken when all earlier writes are in the store, where the next comparison finds them.
func (l *Learner) Realigned(waiter any) wire.Code {
	l.ownTable, l.compared = nil, false
	if table := l.p.local.layers; !table.IsZero() {
		l.sendTable(table, nil)
	}
	return l.p.local.barrier(then{out: Wake{waiter}})
}

func (l *Learner) sendTable(table cluster.LayerTable, waiter any) {
	msg := wire.Apply{Op: wire.ApplyWrite}
	describeLayers(&msg, &store.Op{Layers: l.claimable(table)})
	l.f.send(&msg, buf.Buf{}, l.p.local.submitted, waiter)
}

// Waits reports whether a chunk must stay needed until others of its column have gone. That holds only under a Hold.
// It keeps the order above once the tables are equal, when a chunk that both copies have can only gain by being sent.
func (l *Learner) Waits(chunk uint32) bool {
	if l.Realigning() {
		return false
	}
	below, above := l.p.local.layers.Layers.Around(store.LayerOf(chunk))
	if l.primaryHas(chunk) {
		return l.held[chunk] == 0 && slices.ContainsFunc(l.neededIn(above, chunk), l.primaryHas)
	}
	inColumn := func(f flight) bool { return store.InLayer(0, f.chunk) == store.InLayer(0, chunk) }
	return len(below) > 0 && (len(l.neededIn(below, chunk)) > 0 || slices.ContainsFunc(l.flying, inColumn))
}

// neededIn returns the needed chunks of a chunk's column, in the order of some layers.
func (l *Learner) neededIn(layers cluster.Layers, chunk uint32) (needed []uint32) {
	for _, layer := range layers {
		if other := store.InLayer(layer.Number, chunk); l.need.Contains(other) {
			needed = append(needed, other)
		}
	}
	return needed
}
