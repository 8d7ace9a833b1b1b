package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// A chunk sent in one go would hold up clients' requests for as long as it takes
// on the wire, and one sent slowly under its range would hold up their writes.
// So its blocks go ahead, in paced pieces and under no lock, to a buffer in the
// learner's memory. They change nothing there. The ApplyChunk that follows takes
// its place in the session under the range, as any change does, and names only
// those of the buffer's blocks that are equal to the chunk's at that moment.

// snapshot is what a learner needs of a chunk, as of one version.
type snapshot struct {
	version store.Version
	wire.Chunk
	data buf.Buf // the Blocks, each in its own position
	// wanted means that some copy may have some of the Bad blocks.
	wanted bool
}

// same returns the blocks that two snapshots agree on.
func (s *snapshot) same(o *snapshot) (same store.Mask) {
	for i := range store.ChunkBlocks {
		if store.Mask(s.Blocks).Has(i) && store.Mask(o.Blocks).Has(i) && bytes.Equal(block(s.data.B, i), block(o.data.B, i)) {
			same.Set(i)
		}
	}
	return same
}

// sendAhead returns once the learner has all of a snapshot's blocks.
func (f *follower) sendAhead(ctx context.Context, session wire.Session, round uint64, s *snapshot) error {
	type piece struct {
		id   link.CallID
		size int
	}
	if err := f.u.s.pacer.spend(ctx, store.Mask(s.Blocks).Count()*cluster.BlockSize); err != nil {
		return err
	}
	var pieces []piece
	w, answers := f.peer.window, make(chan wire.Code, cluster.ChunkSize/minPiece)
	defer func() {
		for _, p := range pieces {
			if f.peer.bulk.Cancel(p.id) {
				w.leave(p.size)
			}
		}
	}()
	for left := store.Mask(s.Blocks); !left.Empty(); {
		blocks := firstOf(left, w.piece()/cluster.BlockSize)
		left = left.Without(blocks)
		size := blocks.Count() * cluster.BlockSize
		if err := w.enter(ctx, size); err != nil {
			return err
		}
		msg := wire.Apply{Session: session, Op: wire.ApplyAhead, Detail: wire.Marshal(&wire.Chunk{Blocks: blocks, Round: round})}
		body, sent := pack(s.data.B, blocks), time.Now()
		id := f.peer.bulk.Call(wire.KindApply, msg.Append(nil), body, func(code wire.Code, reply []byte, _ buf.Buf) {
			if now := time.Now(); len(reply) == 8 {
				arrived := time.Duration(binary.LittleEndian.Uint64(reply))
				w.observe(now, delays{trip: now.Sub(sent), out: arrived - sent.Sub(f.u.s.pacer.born)})
			}
			w.leave(size)
			answers <- code
		})
		body.Release()
		pieces = append(pieces, piece{id, size})
	}
	for range pieces {
		select {
		case code := <-answers:
			if code != wire.OK {
				return code
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// ahead is a learner's buffer. A session fills it for one chunk at a time, in
// rounds that count up, so a piece that was re-sent and comes late is ignored.
type ahead struct {
	round  uint64
	blocks store.Mask
	data   buf.Buf
}

func (a *ahead) reset(round uint64) {
	a.data.Release()
	*a = ahead{round: round}
}

func (a *ahead) add(c *wire.Chunk, body buf.Buf) {
	if c.Round < a.round {
		return
	}
	if c.Round > a.round {
		a.reset(c.Round)
	}
	if a.data.B == nil {
		a.data = buf.Get(cluster.ChunkSize)
	}
	unpack(a.data.B, body.B, c.Blocks)
	for i := range a.blocks {
		a.blocks[i] |= c.Blocks[i]
	}
}

// takeAhead answers an ApplyAhead with the time of its arrival.
func (u *unit) takeAhead(call *link.Request, msg *wire.Apply) {
	c, ok := parseChunk(msg, call.Body)
	if !ok {
		call.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	u.following.ahead.add(&c, call.Body)
	call.Reply(wire.OK, binary.LittleEndian.AppendUint64(nil, uint64(time.Since(u.s.pacer.born))), buf.Buf{})
}

// complete returns an ApplyChunk's data, or false if it names blocks that never
// came. The caller releases the data.
func (a *ahead) complete(c *wire.Chunk, body buf.Buf) (buf.Buf, bool) {
	if len(body.B) > 0 {
		a.add(&wire.Chunk{Blocks: store.Mask(c.Blocks).Without(c.Ahead), Round: c.Round}, body)
	}
	defer a.reset(max(a.round, c.Round+1))
	if store.Mask(c.Blocks).Empty() {
		return buf.Buf{}, true
	}
	if a.round != c.Round || !store.Mask(c.Blocks).Without(a.blocks).Empty() {
		return buf.Buf{}, false
	}
	return a.data.Retain(), true
}

// parseChunk decodes a message's Chunk, and checks the length of its body.
func parseChunk(msg *wire.Apply, body buf.Buf) (c wire.Chunk, ok bool) {
	ok = wire.Unmarshal(msg.Detail, &c) == nil && len(body.B) == store.Mask(c.Blocks).Without(c.Ahead).Count()*cluster.BlockSize
	return c, ok && (msg.Op == wire.ApplyChunk || store.Mask(c.Ahead).Empty())
}

// firstOf returns up to n of a mask's blocks.
func firstOf(m store.Mask, n int) (first store.Mask) {
	for i := 0; i < store.ChunkBlocks && n > 0; i++ {
		if m.Has(i) {
			first.Set(i)
			n--
		}
	}
	return first
}
