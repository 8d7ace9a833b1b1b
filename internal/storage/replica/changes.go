package replica

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// While a unit has a stale copy, its primary's store logs which blocks change, so that a resync sends those and not their whole chunks.
// Without the log, the chunks' versions still find every change. But only it can show that a stale copy has a block whose
// checksum is bad here. It goes on through restarts, until the unit has all its copies and no source, or this one is overwritten,
// or the unit drops a copy once more. A source may be away for longer, so a learner gets what the log shows along with each bad block,
// and the primary stores the same. Either may be the only one left when the source returns, and is overwritten by a rebuild.

// beginLog leaves alone a log that may have begun when the stale copy left.
func (p *primary) beginLog() {
	if !p.local.logsChanges || p.ledAll {
		p.setLog(store.BeginLog)
	}
	p.ledAll = false
}

// endLog runs while no copy is stale. A source is a stale copy that the log may still prove blocks of.
func (p *primary) endLog() {
	p.ledAll = true
	if p.local.logsChanges && len(p.rec.Sources) == 0 {
		p.setLog(store.EndLog)
	}
}

// setLog may be refused by the store. Having no log, or an old one, is safe.
func (p *primary) setLog(op store.LogOp) {
	_ = p.local.submit(&store.Op{Kind: store.SetState, Head: p.local.head, Log: op}, then{})
}

// keepProofs stores here what a learner is told of a chunk's bad blocks. The caller has a Hold on the chunk, so every
// write that the proofs do not allow for comes later in the store, and ends them. If the store refuses, too few is safe.
func (p *primary) keepProofs(c *Chunk) {
	proofs := append([]wire.Proof{{Blocks: c.Detail.Bad, Version: uint64(c.Version)}}, c.Detail.Proofs...)
	_ = p.local.submit(&store.Op{Kind: store.Repair, Offset: int64(c.Index) * cluster.ChunkSize, Proofs: StoredProofs(proofs, c.Detail.Bad)}, then{})
}

// unagreed counts the writes so far that some current copy may lack.
func (p *primary) unagreed() uint32 {
	agreed := cluster.MaxHead(cluster.MaxHead(p.acknowledged, p.beforeResumed), p.local.agreed.head) // upkeep raises only the last
	return uint32(p.local.head.Seq - min(agreed.Seq, p.local.head.Seq))
}

// Unchanged says which blocks of a chunk are as they were at each of its versions since the copies last agreed, or since they went missing here.
// It names no head: a learner may have taken a write that this copy then lost in a crash, and only the chunk's version shows that.
// The caller has a Hold on those that it asks for.
func (r *Replica) Unchanged(chunk int64) []wire.Proof { return r.env.unchanged(chunk) }

func (e *env) unchanged(chunk int64) []wire.Proof {
	proofs := SentProofs(e.Store.Missing(e.rec.ID, chunk).Proofs())
	for _, c := range e.Store.Changes(e.rec.ID, chunk) {
		proofs = append(proofs, wire.Proof{Blocks: store.Span(0, store.ChunkBlocks).Without(c.Blocks), Version: uint64(c.Base)})
	}
	return proofs
}

// SentProofs returns a store's proofs as another server gets them.
func SentProofs(stored []store.Proof) (proofs []wire.Proof) {
	for _, p := range stored {
		proofs = append(proofs, wire.Proof{Blocks: p.Blocks, Version: uint64(p.Version)})
	}
	return proofs
}

// StoredProofs returns what a store can keep of some blocks' proofs.
func StoredProofs(sent []wire.Proof, of store.Mask) []store.Proof {
	var proofs []store.Proof
	for _, p := range sent {
		proofs = append(proofs, store.Proof{Version: store.Version(p.Version), Blocks: p.Blocks})
	}
	return store.AppendProofs(nil, proofs, of)
}
