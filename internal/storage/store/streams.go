package store

import (
	"time"

	"causeway/internal/cluster"
)

// An overwrite under minStaged is cheaper in the journal, unless the rest of its chunk follows: a join then has nothing
// to copy. Staging also makes two syncs of one, which a client does not notice if it has other writes under way.
// So such a write is redirected if it continues a stream that had several under way in the chunk before.
// That bears only on speed: tryRedirect says whether it is safe. journal/design/streams-of-overwrites.md has the figures.
const (
	// minStreamed is the least that is worth it. Pieces at a chunk's edges may be shorter.
	minStreamed = 64 << 10
	// hardDiskSync is one turn of a hard disk, where a second sync costs more than writing twice.
	hardDiskSync = 8 * time.Millisecond
	// writeStreamSlots is the size of the table of streams.
	writeStreamSlots = 256
)

// writeStreams is under queue.mu.
type writeStreams struct {
	table []writeStream // by a hash of unit and next; made at the first write that may begin one
	// syncTime is the committer's.
	syncTime time.Duration
}

type writeStream struct {
	unit cluster.UnitID
	next int64
	// overlapped is set once a write to the current chunk has found another unfinished.
	overlapped bool
	// redirects is the choice for the current chunk.
	redirects bool
}

func (w *writeStreams) at(unit cluster.UnitID, next int64) *writeStream {
	if w.table == nil {
		w.table = make([]writeStream, writeStreamSlots)
	}
	return &w.table[mix(mix(uint64(unit))+uint64(next))%writeStreamSlots]
}

// inStream takes each overwrite, and reports whether it should be redirected however short it is.
func (q *queue) inStream(t *task) bool {
	end := t.Offset + t.Length
	begins, ends := t.Offset%chunkSize == 0, end%chunkSize == 0
	if t.Kind != Write || t.Length < minStreamed && !begins && !ends {
		return false
	}
	stream := *q.streams.at(t.Unit, t.Offset)
	switch {
	case stream.unit != t.Unit || stream.next != t.Offset:
		stream = writeStream{unit: t.Unit}
	case t.whole(): // it has a slot of its own, and says nothing of the next
		stream.redirects = false
	case begins:
		stream.redirects, stream.overlapped = stream.overlapped && q.streams.syncTime < hardDiskSync, false
	case !stream.overlapped:
		stream.overlapped = q.busyWith(t.key())
	}
	stream.next = end
	*q.streams.at(t.Unit, end) = stream
	return stream.redirects
}
