package server

import (
	"errors"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// merge is the state of a unit's merges. waits is why the last pass left chunks behind.
type merge struct {
	running bool
	waits   wire.Code
	terms   replica.MergeTerms
}

// startMerge runs under the unit's lock. A pass that leaves chunks behind is made again at the leader's next call.
func (u *unit) startMerge(id cluster.SnapshotID) {
	if u.merge.running {
		return
	}
	u.merge.running = true
	u.s.spawn(func() {
		err := u.mergePass(id)
		waits := readCode(err)
		if errors.Is(err, wire.NoSpace) {
			waits = wire.NoSpace
		}
		u.do(func(*replica.Replica) { u.merge = merge{waits: waits} })
	})
}

// mergePass goes once through the chunks of a deleted snapshot's layer, and then has the layer removed if it is empty.
func (u *unit) mergePass(id cluster.SnapshotID) error {
	step := func(r *replica.Replica, waiter any) wire.Code { return r.Delete(id, waiter) }
	if err := u.commit(step); err != nil { // from here the store shows the layer as merging, and all its chunks
		return err
	}
	layers := u.s.store.Layers(u.id).Layers
	i := layers.Index(id)
	if i < 0 {
		return nil
	}
	var passedOver error // the other chunks may free space
	first := layers[i].Number.At(0) / cluster.ChunkSize
	for chunk := range u.s.storedChunks(u.id, first) {
		if chunk >= first+cluster.MaxUnitSize/cluster.ChunkSize {
			break
		}
		err := u.mergeChunks(u.mergedWith(chunk))
		_, corrupt := errors.AsType[*store.CorruptError](err)
		switch {
		case corrupt || errors.Is(err, wire.NoSpace):
			passedOver = err
		case err != nil:
			return err
		default:
			u.do(func(*replica.Replica) { u.merge.waits = wire.OK })
		}
	}
	return errors.Join(passedOver, u.commit(step))
}

// mergedWith returns a chunk, unless it has gone. If it only zeroes, the later ones of its region that do so follow.
// Those copy nothing, and go together: while one is left, a trim that is repeated would bring the others back.
func (u *unit) mergedWith(chunk int64) (chunks []int64) {
	version, _, _ := u.s.store.Chunk(u.id, chunk) // a failed store refuses the merge
	onlyZeroes := func(chunk int64) bool { return u.s.store.Zeroed(u.id, chunk).Count() == store.ChunkBlocks }
	switch {
	case version == 0:
		return nil
	case !onlyZeroes(chunk):
		return []int64{chunk}
	}
	return slices.DeleteFunc(u.s.chunksIn(u.id, chunk/store.RegionChunks), func(other int64) bool { return other < chunk || !onlyZeroes(other) })
}

// mergeChunks pays afterwards, so that no client waits for the budget.
func (u *unit) mergeChunks(chunks []int64) error {
	if len(chunks) == 0 {
		return nil
	}
	checked, err := u.checkBeforeMerge(chunks)
	if err != nil {
		return err
	}
	began := time.Now()
	read, err := u.mergeInTurn(chunks, checked)
	if err != nil {
		return err
	}
	u.s.pacer.Tend(u.s.ctx, began, max(read, len(chunks)*cluster.BlockSize))
	return u.s.ctx.Err()
}

// checkBeforeMerge reads, beside a stale copy, the chunks whose blocks may move. So that copy supplies any that are
// bad while its versions still prove them right. It fails if a copy may yet give one that stays bad.
func (u *unit) checkBeforeMerge(chunks []int64) (checked bool, _ error) {
	if len(u.record().Stale) == 0 {
		return false, nil
	}
	if !look(u, func(r *replica.Replica) bool { return r.MayMerge(u.merge.terms, true) }) {
		return false, wire.Busy
	}
	if len(chunks) > 1 { // they copy nothing, and hide all that is below
		return true, nil
	}
	below, _ := u.s.store.Layers(u.id).Layers.Around(store.LayerOf(chunks[0]))
	for _, chunk := range []int64{chunks[0], store.InLayer(below.Top(), chunks[0])} {
		found, err := u.checkChunk(u.s.pacer.Tend, chunk)
		if err == nil && found.unreadable > 0 {
			err = u.expectNoDonor(chunk)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// expectNoDonor fails unless every copy has said that it lacks a chunk's bad blocks.
func (u *unit) expectNoDonor(chunk int64) error {
	data, bad, err := u.readRepaired(chunk*cluster.ChunkSize, cluster.ChunkSize)
	if err != nil {
		return err
	}
	data.Release()
	if bad.awaited && bad.Blocks != bad.Lost || !bad.Failed.Empty() {
		return &bad.CorruptError
	}
	return nil
}

// mergeInTurn waits for its turn before it holds the chunks, so that no client waits for that.
func (u *unit) mergeInTurn(chunks []int64, checked bool) (read int, _ error) {
	endTurn, err := u.awaitSpaceToMerge(chunks[0])
	if err != nil {
		return 0, err
	}
	defer endTurn()
	var hold *replica.Hold
	defer u.do(func(r *replica.Replica) { r.Release(hold) })
	err = u.await(u.s.ctx, func(r *replica.Replica, waiter any) wire.Code {
		hold = r.HoldToMerge(chunks[0], chunks[len(chunks)-1], waiter)
		return wire.OK
	})
	if err != nil {
		return 0, err
	}
	return u.mergeHeld(chunks, checked)
}

// awaitSpaceToMerge fails if a chunk's merge copies blocks for which some copy has no space. Where a disk is full,
// this server's units take turns, so each chunk has freed its space, or shown that none comes back, before the next takes any.
func (u *unit) awaitSpaceToMerge(chunk int64) (endTurn func(), _ error) {
	endTurn = func() {}
	m, err := u.s.store.PlanMerge(u.id, chunk, 0)
	if err != nil || m.Copy.Empty() {
		return endTurn, err
	}
	bytes := m.Copy.Count() * cluster.BlockSize
	if err := u.askForSpaceToMerge(bytes); err != nil || !look(u, (*replica.Replica).SomeDiskIsFull) {
		return endTurn, err
	}
	if err := u.s.tight.Acquire(u.s.ctx, 1); err != nil {
		return nil, err
	}
	if err := u.askForSpaceToMerge(bytes); err != nil {
		u.s.tight.Release(1)
		return nil, err
	}
	return func() { u.s.tight.Release(1) }, nil
}

func (u *unit) askForSpaceToMerge(bytes int) error {
	if err := u.commit((*replica.Replica).AskForSpace); err != nil {
		return err
	}
	if !look(u, func(r *replica.Replica) bool { return r.HasSpaceToCopy(bytes) }) {
		return wire.NoSpace
	}
	return nil
}

// mergeHeld returns how many bytes it has read. It copies a bad block only if no copy can ever have it. The other way leaves
// it in its slot, where a copy may yet read it. If both ways have bad blocks, it gives up those that nothing shows any longer.
func (u *unit) mergeHeld(chunks []int64, checked bool) (read int, _ error) {
	var rec *replica.Record
	var may bool
	u.do(func(r *replica.Replica) { rec, may = r.Record(), r.MayMerge(u.merge.terms, checked) })
	if !may {
		return 0, wire.Busy
	}
	if len(chunks) > 1 {
		return 0, u.mergeWithoutCopying(rec.Epoch, chunks, rec.LostEnd())
	}
	m, err := u.s.store.PlanMerge(u.id, chunks[0], rec.LostEnd())
	if err != nil {
		return 0, err
	}
	ways := []store.Merge{m}
	if len(rec.Retained()) == 0 {
		m.Reverse()
		ways = append(ways, m)
	}
	for _, givesUp := range []bool{false, true} {
		for i := range ways {
			read, err = u.mergeAsPlanned(rec.Epoch, &ways[i], givesUp)
			if _, corrupt := errors.AsType[*store.CorruptError](err); !corrupt {
				return read, err
			}
		}
	}
	return 0, err
}

// shown returns the blocks of a chunk that the volume, or a snapshot that is not deleted, reads from that chunk's layer.
// No other block is ever read again: a new snapshot shows what the volume does, and a clone or a rollback needs a snapshot.
func (u *unit) shown(chunk int64) (blocks store.Mask, _ error) {
	for _, snapshot := range look(u, (*replica.Replica).Views) {
		runs, err := u.s.store.Locate(nil, u.id, snapshot, store.InLayer(0, chunk)*cluster.ChunkSize, cluster.ChunkSize)
		if err != nil {
			return blocks, wire.Busy // its cut has yet to reach the store
		}
		for _, run := range runs {
			if run.Offset/cluster.ChunkSize == chunk {
				blocks = blocks.Or(store.Span(store.BlockIn(run.Offset), run.Size/cluster.BlockSize))
			}
		}
	}
	return blocks, nil
}

// mergeWithoutCopying leaves a chunk that a client has just written for a later turn.
func (u *unit) mergeWithoutCopying(epoch cluster.Epoch, chunks []int64, lostEnd int64) error {
	var ops []store.Op
	for _, chunk := range chunks {
		m, err := u.s.store.PlanMerge(u.id, chunk, lostEnd)
		if err != nil {
			return err
		}
		if m.Copy.Empty() {
			ops = append(ops, m.Ops(buf.Buf{}, store.Mask{})...)
		}
	}
	return u.commit(func(r *replica.Replica, waiter any) wire.Code { return r.MergeChunk(epoch, ops, waiter) })
}

func (u *unit) mergeAsPlanned(epoch cluster.Epoch, m *store.Merge, givesUp bool) (read int, err error) {
	var data buf.Buf
	var bad unread
	if !m.Copy.Empty() {
		if data, bad, err = u.readRepaired(m.Read.Offset, m.Read.Size); err != nil {
			return 0, err
		}
		defer data.Release()
	}
	lost := bad.Lost
	if givesUp {
		shown, err := u.shown(m.Read.Offset / cluster.ChunkSize)
		if err != nil {
			return 0, err
		}
		lost = lost.Or(bad.Blocks.Without(shown))
	}
	if !bad.Blocks.And(m.Copy).Without(lost).Empty() {
		return 0, &bad.CorruptError
	}
	if err := u.claimSpace(m.Into(), m.Copy.Without(lost)); err != nil {
		return 0, err
	}
	ops := m.Ops(data, lost)
	return m.Read.Size, u.commit(func(r *replica.Replica, waiter any) wire.Code { return r.MergeChunk(epoch, ops, waiter) })
}
