package server

import (
	"errors"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

const (
	// inlineRead is the most that is read on the link's goroutine, if it is cached.
	inlineRead = 64 << 10
	// mapChunks bounds the stored chunks that one Map looks into.
	mapChunks = 64
)

// startRead reads the disk and asks for confirmation side by side. The gateway
// may take over the asking only if the secondary is the one follower that could
// become primary, since it knows of no other.
func (u *unit) startRead(r *request) {
	r.parts = 1
	switch required := u.required(); {
	case required == 1 && u.partner != nil && r.io.Op == wire.ReadBeside:
		r.header = u.partner.session.Append(r.session[:0])
	case required > 0:
		r.ticket, r.parts = u.askToConfirm(), 2
		u.reads.push(r)
	}
	if !u.ranges.free(&r.hold) || !u.readCached(r) {
		u.ranges.acquire(&r.hold)
	} else if r.parts == 0 { // answered, with no hold and no ticket
		spareRequests.Put(r)
		return
	}
	if r.call != nil {
		u.watch()
	}
}

func (u *unit) required() (n int) {
	for _, f := range u.followers {
		if f.required {
			n++
		}
	}
	return n
}

func (u *unit) readCached(r *request) bool {
	size := int(r.hold.to - r.hold.from)
	if r.io.Op == wire.Map || size > inlineRead {
		return false
	}
	blocks := buf.Get(size)
	if !u.s.store.TryRead(u.id, r.hold.from, blocks.B) {
		blocks.Release()
		return false
	}
	r.haveBlocks(blocks)
	return true
}

// continueRead runs once no write to the range is in flight. If those writes
// were abandoned instead of acknowledged, so was this read: see stopLeading.
func (u *unit) continueRead(r *request) {
	if r.call == nil || u.readCached(r) {
		u.ranges.release(&r.hold)
		return
	}
	if r.io.Op != wire.Map {
		u.readThen(r, r.haveBlocks, true)
		return
	}
	u.s.spawn(func() {
		extents, err := u.extents(r.io.Offset, r.io.Offset+r.io.Length)
		u.mu.Lock()
		defer u.unlock()
		u.ranges.release(&r.hold)
		if err != nil {
			u.refuse(r) // the disk has failed, and the other copy will take over
			return
		}
		r.header = wire.Marshal(extents)
		r.partDone()
	})
}

// readThen reads the request's blocks in the background, mending them if need
// be, and gives them to next under the lock. If that fails, or if release is
// set, it ends the request's hold.
func (u *unit) readThen(r *request, next func(buf.Buf), release bool) {
	u.s.spawn(func() {
		blocks, err := u.readPatiently(r.hold.from, int(r.hold.to-r.hold.from))
		u.mu.Lock()
		defer u.unlock()
		if err != nil || release {
			u.ranges.release(&r.hold)
		}
		if err == nil && !u.dropped {
			next(blocks)
			return
		}
		blocks.Release()
		if _, corrupt := errors.AsType[*store.CorruptError](err); corrupt {
			r.answer(wire.Corrupt, nil, buf.Buf{})
		}
		u.refuse(r)
	})
}

// haveBlocks takes over the caller's reference.
func (r *request) haveBlocks(blocks buf.Buf) {
	skip := int(r.io.Offset - r.hold.from)
	r.data = blocks.Slice(skip, skip+int(r.io.Length))
	r.partDone()
}

func (r *request) partDone() {
	r.parts--
	if r.parts == 0 && r.call != nil {
		r.u.s.counts.reads.Add(1)
		r.u.s.counts.readBytes.Add(uint64(len(r.data.B)))
	}
	if r.parts == 0 || r.call == nil {
		r.answer(wire.OK, r.header, r.data)
	}
}

// extents maps a prefix of a range.
func (u *unit) extents(from, to int64) ([]wire.Extent, error) {
	var extents []wire.Extent
	add := func(end int64, hole bool) {
		end = min(end, to)
		if n := len(extents); n > 0 && extents[n-1].Hole == hole {
			extents[n-1].Length += end - from
		} else {
			extents = append(extents, wire.Extent{Length: end - from, Hole: hole})
		}
		from = end
	}
	var versions []store.Version
	for region, looked := int64(-1), 0; from < to && looked < mapChunks; {
		chunk := from / cluster.ChunkSize
		if chunk/store.RegionChunks != region {
			region = chunk / store.RegionChunks
			versions = u.s.store.Versions(u.id, region)
		}
		end := min((chunk+1)*cluster.ChunkSize, to)
		if versions == nil {
			end = (region + 1) * store.RegionChunks * cluster.ChunkSize
		}
		if versions == nil || versions[chunk%store.RegionChunks] == 0 {
			add(end, true)
			continue
		}
		looked++
		_, stored, err := u.s.store.Chunk(u.id, chunk)
		if err != nil {
			return nil, err
		}
		for from < end {
			add(roundDown(from)+cluster.BlockSize, !stored.Has(store.BlockIn(from)))
		}
	}
	return extents, nil
}
