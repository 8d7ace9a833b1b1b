package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// bringUp makes a learner equal to the primary, under load, and seals it.
//
// Resyncs, moves and resumed moves are all this one job. A chunk's version
// names the last write to it, and copies apply writes in one order, so equal
// versions mean equal content, and only chunks whose versions differ are sent.
func (f *follower) bringUp(ctx context.Context, job *copyJob, open wire.Open) error {
	u := f.u
	opened, err := link.Ask[wire.Open, wire.Opened](ctx, f.peer.bulk, wire.KindOpen, open)
	if err != nil {
		return err
	}
	// From here each write marks its chunk as needed. The barrier puts all
	// earlier ones into the store's versions, where the comparison finds them.
	stored := make(chan struct{})
	if err := f.during(ctx, func() wire.Code {
		f.state, f.joined, f.lacks = streaming, opened.Joined, opened.Lacks
		return u.submit(store.Op{Kind: store.Barrier}, func() { close(stored) })
	}); err != nil {
		return err
	}
	select {
	case <-stored:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := f.findDifferences(ctx, job, open.Session); err != nil {
		return err
	}

	var inFlight sync.WaitGroup
	defer inFlight.Wait()
	for next, settled := uint32(0), false; ; {
		var found, sealed, restores bool
		if err := f.during(ctx, func() wire.Code {
			job.compared, restores = true, u.rec.Degraded
			if found = !job.need.IsEmpty(); found {
				needed := job.need.Iterator()
				needed.AdvanceIfNeeded(next)
				if next = job.need.Minimum(); needed.HasNext() {
					next = needed.Next()
				}
			} else if sealed = settled; sealed {
				f.seal()
			}
			return wire.OK
		}); err != nil || sealed {
			return err
		}
		if settled = !found; settled {
			inFlight.Wait() // clients will wait for whatever is ahead of the seal
			continue
		}
		err := u.s.pacer.inTurn(ctx, restores, func() error { return f.copyChunk(ctx, job, open.Session, next, &inFlight) })
		if pause, ok := errors.AsType[retryLater](err); ok {
			next++ // the chunk is still needed, and the others come first
			wait.Sleep(ctx, time.Duration(pause))
		} else if err != nil {
			return err
		}
	}
}

// during runs step under the unit's lock, unless the session has ended.
func (f *follower) during(session context.Context, step func() wire.Code) error {
	f.u.mu.Lock()
	defer f.u.unlock()
	if err := session.Err(); err != nil {
		return err
	}
	if code := step(); code != wire.OK {
		return code
	}
	return nil
}

// findDifferences adds to job.need each chunk whose version differs.
func (f *follower) findDifferences(ctx context.Context, job *copyJob, session wire.Session) error {
	u := f.u
	theirs, err := f.inspect(ctx, wire.Inspect{Session: session, Op: wire.InspectRegions})
	if err != nil {
		return err
	}
	differing := map[int64]bool{}
	ours := u.s.store.Regions(u.id)
	for _, regions := range []map[int64]uint64{ours, theirs.Regions} {
		for region := range regions {
			if ours[region] != theirs.Regions[region] {
				differing[region] = true
			}
		}
	}
	for region := range differing {
		var other wire.Inspected
		if _, ok := theirs.Regions[region]; ok {
			if other, err = f.inspect(ctx, wire.Inspect{Session: session, Op: wire.InspectVersions, Index: region}); err != nil {
				return err
			}
		}
		versions := u.s.store.Versions(u.id, region)
		if err := f.during(ctx, func() wire.Code {
			for chunk := region * store.RegionChunks; chunk < (region+1)*store.RegionChunks; chunk++ {
				held := versionIn(other.Versions, chunk)
				if held == versionIn(versions, chunk) {
					continue
				}
				job.need.Add(uint32(chunk))
				if c := u.changed[uint32(chunk)]; c != nil && c.base == held && held != 0 {
					job.atBase[uint32(chunk)] = c
				}
			}
			return wire.OK
		}); err != nil {
			return err
		}
	}
	return nil
}

// copyChunk sends one chunk, within the budget. It orders the chunk while it
// holds its range, so each write is either in the copy or after it in the session.
func (f *follower) copyChunk(ctx context.Context, job *copyJob, session wire.Session, chunk uint32, inFlight *sync.WaitGroup) error {
	u, from := f.u, int64(chunk)*cluster.ChunkSize
	free, err := u.s.pacer.admit(ctx)
	if err != nil {
		return err
	}
	landed := make(chan struct{})
	var early snapshot
	defer func() { early.data.Release() }()
	err = u.reading(ctx, from, from+cluster.ChunkSize, func() error { return f.snap(job, chunk, &early) })
	if job.rounds++; err == nil {
		err = f.sendAhead(ctx, session, job.rounds, &early)
	}
	var late int
	if err == nil {
		err = u.reading(ctx, from, from+cluster.ChunkSize, func() (err error) {
			late, err = f.orderChunk(ctx, job, chunk, &early, func() { close(landed) })
			return err
		})
	}
	if err != nil {
		free()
		return err
	}
	inFlight.Go(func() {
		defer free()
		select {
		case <-landed:
		case <-ctx.Done():
		}
	})
	return u.s.pacer.spend(ctx, late)
}

// orderChunk puts a chunk that went ahead into the session, with the blocks
// that have changed since, and returns their size. It needs the chunk's range.
func (f *follower) orderChunk(ctx context.Context, job *copyJob, chunk uint32, early *snapshot, landed func()) (int, error) {
	u, now, ahead := f.u, early, store.Mask(early.Blocks)
	version, _, err := u.s.store.Chunk(u.id, int64(chunk))
	if err != nil {
		return 0, err
	}
	if version != early.version {
		now = &snapshot{}
		defer func() { now.data.Release() }()
		if err := f.snap(job, chunk, now); err != nil {
			return 0, err
		}
		ahead = now.same(early)
	}
	detail := now.Chunk
	detail.Round, detail.Ahead = job.rounds, ahead
	body := pack(now.data.B, store.Mask(now.Blocks).Without(ahead))
	defer body.Release()
	return len(body.B), f.during(ctx, func() wire.Code {
		job.need.Remove(chunk)
		delete(job.atBase, chunk)
		sent := store.Mask(early.Blocks).Count()*cluster.BlockSize + len(body.B)
		job.sent += int64(sent)
		u.s.counts.copiedBytes.Add(uint64(sent))
		msg := wire.Apply{Op: wire.ApplyChunk, Offset: int64(chunk) * cluster.ChunkSize, Version: uint64(now.version), Detail: wire.Marshal(&detail)}
		if now.wanted {
			msg.Head, f.lacks = u.head, true
		}
		f.send(msg, body, landed)
		return wire.OK
	})
}

// retryLater is snap's error for a chunk that met I/O errors: the pause before the job goes on.
type retryLater time.Duration

func (retryLater) Error() string { return "a chunk cannot be read yet" }

// snap reads the blocks that the learner needs, under the chunk's range. Any that no
// copy can supply move to Bad, so that they are missing there and never become zeros.
func (f *follower) snap(job *copyJob, chunk uint32, s *snapshot) (err error) {
	u := f.u
	if s.version, s.Chunk, err = f.plan(job, chunk); err != nil || store.Mask(s.Blocks).Empty() {
		return err
	}
	var bad store.CorruptError
	if s.data, bad, err = u.readMended(int64(chunk)*cluster.ChunkSize, cluster.ChunkSize); err != nil {
		return err
	}
	if !bad.Failed.And(s.Blocks).Empty() {
		if pause, again := job.retries.next(u.s.settings()); again {
			return retryLater(pause)
		}
	}
	missing := u.s.store.Missing(u.id, int64(chunk))
	s.Bad, s.Blocks = bad.Blocks.And(s.Blocks), store.Mask(s.Blocks).Without(bad.Blocks)
	s.Missing, s.Since = missing.Blocks, missing.Since
	s.wanted = !store.Mask(s.Bad).Without(bad.Lost).Empty()
	return nil
}

// plan says which of a chunk's blocks the learner needs.
func (f *follower) plan(job *copyJob, chunk uint32) (store.Version, wire.Chunk, error) {
	u := f.u
	version, stored, err := u.s.store.Chunk(u.id, int64(chunk))
	detail := wire.Chunk{Blocks: stored}
	u.mu.Lock()
	defer u.unlock()
	if c := u.changed[chunk]; c != nil && version != 0 && job.atBase[chunk] == c {
		detail.Patch, detail.Changed = true, c.blocks
		for i := range detail.Blocks {
			detail.Blocks[i] &= c.blocks[i]
		}
	}
	return version, detail, err
}

func block(chunk []byte, i int) []byte { return chunk[i*cluster.BlockSize:][:cluster.BlockSize] }

// pack returns a chunk's masked blocks, end to end. The caller releases the result.
func pack(chunk []byte, blocks store.Mask) buf.Buf {
	packed, n := buf.Get(blocks.Count()*cluster.BlockSize), 0
	for i := range store.ChunkBlocks {
		if blocks.Has(i) {
			copy(block(packed.B, n), block(chunk, i))
			n++
		}
	}
	return packed
}

// unpack undoes pack.
func unpack(chunk, packed []byte, blocks store.Mask) {
	n := 0
	for i := range store.ChunkBlocks {
		if blocks.Has(i) {
			copy(block(chunk, i), block(packed, n))
			n++
		}
	}
}
