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
	// noFormerCopies is as in the last wire.Prune.
	noFormerCopies bool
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
	var passedOver error // the other chunks may free room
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
	var hold *replica.Hold
	var read int
	began := time.Now()
	err := u.await(u.s.ctx, func(r *replica.Replica, waiter any) wire.Code {
		hold = r.HoldToMerge(chunks[0], chunks[len(chunks)-1], waiter)
		return wire.OK
	})
	if err == nil {
		read, err = u.mergeHeld(chunks)
	}
	u.do(func(r *replica.Replica) { r.Release(hold) })
	if err != nil {
		return err
	}
	u.s.pacer.Tend(u.s.ctx, began, max(read, len(chunks)*cluster.BlockSize))
	return u.s.ctx.Err()
}

// mergeHeld returns how many bytes it has read. It copies a bad block only if no copy can ever have it.
// The other way leaves it in its slot, where a copy may yet read it.
func (u *unit) mergeHeld(chunks []int64) (read int, _ error) {
	var epoch cluster.Epoch
	var may, retained bool
	var lostEnd int64
	u.do(func(r *replica.Replica) {
		epoch, may = r.MayMerge(u.merge.noFormerCopies)
		lostEnd, retained = r.Record().LostEnd(), len(r.Record().Retained()) > 0
	})
	if !may {
		return 0, wire.Busy
	}
	if len(chunks) > 1 {
		return 0, u.mergeWithoutCopying(epoch, chunks, lostEnd)
	}
	m, err := u.s.store.PlanMerge(u.id, chunks[0], lostEnd)
	if err != nil {
		return 0, err
	}
	read, err = u.mergeAsPlanned(epoch, &m)
	if _, corrupt := errors.AsType[*store.CorruptError](err); corrupt && !retained {
		m.Reverse()
		return u.mergeAsPlanned(epoch, &m)
	}
	return read, err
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

func (u *unit) mergeAsPlanned(epoch cluster.Epoch, m *store.Merge) (read int, err error) {
	var data buf.Buf
	var bad unread
	if !m.Copy.Empty() {
		if data, bad, err = u.readRepaired(m.Read.Offset, m.Read.Size); err != nil {
			return 0, err
		}
		defer data.Release()
	}
	if !bad.Blocks.And(m.Copy).Without(bad.Lost).Empty() {
		return 0, &bad.CorruptError
	}
	ops := m.Ops(data, bad.Lost)
	return m.Read.Size, u.commit(func(r *replica.Replica, waiter any) wire.Code { return r.MergeChunk(epoch, ops, waiter) })
}
