package resync

import (
	"context"
	"encoding/binary"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// A chunk sent in one go would delay clients' requests for as long as it takes on
// the wire. One sent slowly, with writes to it held back, would delay those writes.
//
// So its blocks go ahead in small paced pieces, with nothing held back, to a Buffer
// in the learner's memory. They change nothing there. Then writes are held back for
// a moment, and an ApplyChunk takes its place in the session. It names the buffer's
// blocks that are still right, and carries the rest.

// sendAhead returns once the learner has all of a snapshot's blocks.
func (j *Job) sendAhead(ctx context.Context, s *snapshot) error {
	type piece struct {
		id   link.CallID
		size int
	}
	if err := j.Pacer.Spend(ctx, store.Mask(s.Blocks).Count()*cluster.BlockSize); err != nil {
		return err
	}
	var pieces []piece
	w, answers := j.Window, make(chan wire.Code, cluster.ChunkSize/minPiece)
	defer func() {
		for _, p := range pieces {
			if j.Peer.Cancel(p.id) {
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
		msg := wire.Apply{Session: j.Open.Session, Op: wire.ApplyAhead, Detail: wire.Marshal(&wire.Chunk{Blocks: blocks, Round: j.rounds})}
		body, sent := pack(s.data.B, blocks), time.Now()
		id := j.Peer.Call(wire.KindApply, msg.Append(nil), body, func(code wire.Code, reply []byte, _ buf.Buf) {
			if now := time.Now(); len(reply) == 8 {
				arrived := time.Duration(binary.LittleEndian.Uint64(reply))
				w.observe(now, delays{trip: now.Sub(sent), out: arrived - sent.Sub(j.Pacer.born)})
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

// Arrival is a learner's answer to a piece that went ahead: the time on its own clock.
func (p *Pacer) Arrival() []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(time.Since(p.born)))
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
