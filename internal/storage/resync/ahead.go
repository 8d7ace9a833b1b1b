package resync

import (
	"context"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/fair"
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
	answers chan answer
	// lastTrip is the time that the last one took. So much of the wait for the chunk to land is not the disk's.
	lastTrip time.Duration
}

type answer struct {
	code wire.Code
	took time.Duration
}

type piece struct {
	id    link.CallID
	leave func()
}

func newPieces(j *Job, round uint64) *pieces {
	return &pieces{job: j, round: round, answers: make(chan answer, store.ChunkBlocks)}
}

// send returns once the window has let the last piece in.
func (p *pieces) send(ctx context.Context, chunk packed) error {
	j, w := p.job, p.job.Window
	for left, at := chunk.blocks, 0; !left.Empty(); {
		j.noteUrgency()
		blocks := firstOf(left, w.piece()/cluster.BlockSize)
		size := sizeOf(blocks)
		leave, err := w.enter(ctx, fair.Ports, int64(size))
		if err != nil {
			return err
		}
		msg := wire.Apply{Session: j.Open.Session, Op: wire.ApplyAhead, Detail: wire.Marshal(&wire.Chunk{Blocks: blocks, Round: p.round})}
		sent := w.now()
		id := j.Peer.Call(wire.KindApply, msg.Append(nil), chunk.data.Slice(at, at+size), func(code wire.Code, reply []byte, _ buf.Buf) {
			if arrived, there, ok := parseArrival(reply); ok {
				trip := fair.Trip{Sent: sent, Arrived: arrived, Answered: arrived, Returned: w.now()}
				w.arrived(int64(size), trip, there.With(j.Pacer.load(&j.Pacer.out, size)))
			}
			leave()
			p.answers <- answer{code, w.now() - sent}
		})
		p.calls = append(p.calls, piece{id, leave})
		left, at = left.Without(blocks), at+size
	}
	return nil
}

// await returns once the learner has every piece.
func (p *pieces) await(ctx context.Context) error {
	for range p.calls {
		select {
		case a := <-p.answers:
			if a.code != wire.OK {
				return a.code
			}
			p.lastTrip = a.took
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
			call.leave()
		}
	}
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
