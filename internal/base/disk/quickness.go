package disk

import (
	"sync"
	"time"
)

// A call that waits for the disk holds the node's processor until Go's monitor takes it back, up to 20 ms later.
// So each call that may wait gives the processor away first: see rawio.Block. That costs as much as a small request,
// which is too much for the frequent calls that seldom wait: a write into the cache, and submitting a request.
// (Despite RWF_NOWAIT, ext4 first logs a written file's new time, or reads where a range lies.)
// Those keep the processor, but only while they keep showing that they are quick. See journal/design/disk-calls.md.
const (
	// quickDisk bounds the disk's time for a request, and the pause since the last call.
	quickDisk = 50 * time.Millisecond
	// mostDistrust is how long a slower request counts against the disk.
	mostDistrust = 5 * time.Second
	// A call that is slower than quickCall counts for distrustFactor times as long as it took.
	// So such calls hold the processor for a small part of the time at most.
	quickCall      = 2 * time.Millisecond
	distrustFactor = 20
)

// quickness is safe for concurrent use.
type quickness struct {
	mu                     sync.Mutex
	ended, distrustedUntil time.Time
}

func (q *quickness) shown(now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return now.Sub(q.ended) < quickDisk && !now.Before(q.distrustedUntil)
}

func (q *quickness) distrusts(now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return now.Before(q.distrustedUntil)
}

// noteCall takes a system call that has just ended, and that need not have waited.
func (q *quickness) noteCall(began time.Time) { q.note(time.Since(began), quickCall) }

// noteRequest takes a request that the disk has just finished.
func (q *quickness) noteRequest(began time.Time) { q.note(time.Since(began), quickDisk) }

func (q *quickness) note(took, limit time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.ended = time.Now()
	if took <= limit {
		return
	}
	until := q.ended.Add(distrustFactor * took)
	if took > quickDisk {
		until = q.ended.Add(mostDistrust)
	}
	if until.After(q.distrustedUntil) {
		q.distrustedUntil = until
	}
}

// fileQuickness holds a slow call against its own file, but counts the pause from the last call to any file of the directory.
// A store writes to nine in turn. Once each call waits for a processor, no one of them would ever have had a call lately.
type fileQuickness struct {
	own       quickness
	directory *quickness
}

func (q *fileQuickness) shown(now time.Time) bool {
	return q.directory.shown(now) && !q.own.distrusts(now)
}

func (q *fileQuickness) note(took time.Duration) {
	q.own.note(took, quickCall)
	q.directory.note(0, quickCall)
}
