package fair

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// Dozens of senders at a gateway that is short of processors see no quick piece, so each takes the queue for a narrow port.
// Their short pieces then use up those processors. Only the gateway can tell, and once it says so, a path keeps its
// rate but spends it on long pieces, with rests between them. Heavy clients therefore yield as much as before.
//
// A port may be narrow as well. So a piece is no longer than its path may send in busySpan, or than smallPiece, which a new
// path sends too. See journal/bugs/overload/cutting-for-a-busy-processor.md.

// busySpan is under the silence after which a line that has sent nothing is stalled.
const busySpan = 200 * time.Millisecond

// NoteBusy takes the word of a gateway, which the pieces pass, that it is short of processors.
// The word counts for long, since long pieces are what ends the shortage.
func (s *Scheduler[T]) NoteBusy(now time.Duration) { s.speed.busyUntil = now + timing.Memory }

// busy is as of the path's last answer, like all that it knows.
func (p *path[T]) busy() bool { return p.answeredAt < p.all.busyUntil }

// takeBusy is take for a line that would cut its piece to so many bytes, if its gateway were not busy.
func (l *line[T]) takeBusy(now time.Duration, cut int64) Piece[T] {
	p, c := l.path, l.class()
	limit, took := p.limit(c, &l.client.usage), float64(max(p.took, 1))
	inSpan := min(limit*max(float64(busySpan)/took, 1), cluster.ChunkSize)
	piece := l.take(now, max(cut, smallPiece, blocks(inSpan)))
	if bytes := piece.moved(); bytes > cut && float64(bytes) > limit {
		p.windows[c].restsUntil = now + time.Duration(min(took*float64(bytes)/limit, float64(busySpan)))
	}
	return piece
}

// rests reports whether the line's next piece waits for its window's rest to end. A small request does not.
func (l *line[T]) rests(now time.Duration, c class) bool {
	next := l.queue.Peek()
	return now < l.path.windows[c].restsUntil && next.bytes() > smallRequest
}
