package resync

import (
	"context"
	"encoding/binary"
	"math"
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

// pieces are the calls that carry one chunk's blocks ahead.
type pieces struct {
	job     *Job
	round   uint64
	calls   []piece
	answers chan wire.Code
}

type piece struct {
	id   link.CallID
	size int
}

func newPieces(j *Job, round uint64) *pieces {
	return &pieces{job: j, round: round, answers: make(chan wire.Code, cluster.ChunkSize/minPiece)}
}

// send returns once the window has let the last piece in.
func (p *pieces) send(ctx context.Context, chunk packed) error {
	j, w := p.job, p.job.Window
	for left, at := chunk.blocks, 0; !left.Empty(); {
		j.noteUrgency()
		blocks := firstOf(left, w.piece()/cluster.BlockSize)
		size := sizeOf(blocks)
		if err := w.enter(ctx, size); err != nil {
			return err
		}
		msg := wire.Apply{Session: j.Open.Session, Op: wire.ApplyAhead, Detail: wire.Marshal(&wire.Chunk{Blocks: blocks, Round: p.round})}
		sent := time.Now()
		id := j.Peer.Call(wire.KindApply, msg.Append(nil), chunk.data.Slice(at, at+size), func(code wire.Code, reply []byte, _ buf.Buf) {
			if now := time.Now(); len(reply) == arrivalSize {
				arrived, shareThere := time.Duration(binary.LittleEndian.Uint64(reply)), float64(reply[8])/math.MaxUint8
				w.observe(now, delays{trip: now.Sub(sent), out: arrived - sent.Sub(j.Pacer.born)})
				w.claim(now, now.Sub(sent), min(shareThere, j.Pacer.out.add(now, size)))
			}
			w.leave(size)
			p.answers <- code
		})
		p.calls = append(p.calls, piece{id, size})
		left, at = left.Without(blocks), at+size
	}
	return nil
}

// await returns once the learner has every piece.
func (p *pieces) await(ctx context.Context) error {
	for range p.calls {
		select {
		case code := <-p.answers:
			if code != wire.OK {
				return code
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	p.calls = nil
	return nil
}

// cancel gives up the pieces that are unanswered.
func (p *pieces) cancel() {
	for _, call := range p.calls {
		if p.job.Peer.Cancel(call.id) {
			p.job.Window.leave(call.size)
		}
	}
}

const arrivalSize = 9

// Arrival is a learner's answer to a piece that went ahead: the time on its own clock,
// and the share of copies in all that its server receives.
func (p *Pacer) Arrival(size int) []byte {
	now := time.Now()
	reply := binary.LittleEndian.AppendUint64(make([]byte, 0, arrivalSize), uint64(now.Sub(p.born)))
	return append(reply, byte(math.Round(p.in.add(now, size)*math.MaxUint8)))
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
