package store

import (
	"iter"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

const (
	// maxBatch bounds a batch of more than one record, and so the time that an op waits for the one before it.
	maxBatch = 1 << 20
	// maxEffort bounds a batch's work on the index in the same way, to some milliseconds. Tasks of lightEffort never wait for it.
	maxEffort, lightEffort = 1 << 15, 16
	// maxStagers bounds the writes that are being staged at once.
	maxStagers = 16
)

// task is an op between Submit and Done.
type task struct {
	record
	promised int64
	// borrowed is the space that a staged overwrite takes beside what it replaces, or that the journal needs for a large table.
	// It is also what a task with no data adds to the index and the checksums.
	borrowed int64
	cost     cost // of a task with no data
	due      rank
	// likelySlot is where its data will go, unless an earlier task changes that.
	likelySlot slot
	staging    bool // under queue.mu: its data is not yet durable in its place
	// began is when that data went to the disk, if it has. It is under queue.mu.
	began time.Time
}

var tasks = sync.Pool{New: func() any { return new(task) }}

// queue holds the tasks that no batch has taken. Its length is bounded by the
// ops that callers keep in flight.
type queue struct {
	mu      sync.Mutex
	fair    fairness
	tasks   []*task // by due
	taken   []*task // the batch that is being committed
	toStage []*task // by due
	stagers int
	closed  bool
	passing passing
	ahead   readAhead
	joins   joins
	streams writeStreams
	claims  map[chunkKey]claim
}

// Submit queues an op. It never blocks and never calls Done. An error means
// that nothing happened: ErrNoSpace, ErrFailed or ErrInvalid.
//
// A unit's ops take effect in the order of submission. After a crash the unit
// holds a prefix of them, each whole, that includes every op that was Done.
func (s *Store) Submit(op Op) error {
	t := tasks.Get().(*task)
	t.Op = op
	if err := t.prepare(); err != nil {
		t.recycle()
		return err
	}
	if err := s.enqueue(t); err != nil {
		t.recycle()
		return err
	}
	return nil
}

func (t *task) recycle() {
	*t = task{}
	tasks.Put(t)
}

func (s *Store) enqueue(t *task) error {
	if t.Writers != nil && s.format.Load() < fencedFormat {
		t.Writers.Fenced = nil // so after a restart their writes' fates are unknown
	}
	s.weigh(t)
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	return s.enqueueLocked(t)
}

// weigh finds what a task adds to the index. It runs without the queue's lock, since a long range takes a while.
func (s *Store) weigh(t *task) {
	t.slotless = t.needsNoSlot() && s.hasRuns()
	if t.Blocks.Empty() {
		t.cost = s.costOf(&t.record)
	}
}

// touching yields, in order, the tasks that may change a chunk and are not done.
func (q *queue) touching(key chunkKey) iter.Seq[*task] {
	return func(yield func(*task) bool) {
		for _, tasks := range [...][]*task{q.taken, q.tasks} {
			for _, t := range tasks {
				if t.touches(key) && !yield(t) {
					return
				}
			}
		}
	}
}

func (q *queue) busyWith(key chunkKey) bool {
	for range q.touching(key) {
		return true
	}
	return false
}

func (s *Store) enqueueLocked(t *task) error {
	q := &s.queue
	if q.closed {
		return ErrFailed
	}
	if err := s.failure(); err != nil {
		return err
	}
	if err := s.admit(t); err != nil {
		return err
	}
	if t.Blocks.Empty() {
		t.Data = buf.Buf{}
	}
	t.Data.Retain()
	q.joins.admitted(t)
	q.ahead.admitted(t)
	t.due = q.fair.nextTask(t)
	q.tasks = inRank(q.tasks, t)
	if !t.staging {
		wait.Signal(s.work)
		return nil
	}
	if q.toStage = inRank(q.toStage, t); q.stagers < maxStagers {
		q.stagers++
		s.hands.Go(s.stage)
	}
	return nil
}

// admit finds space for a task, and chooses between its two ways to the disk.
// A whole chunk is staged: written once, to a free slot. So is a large write
// that covers only holes, in its chunk's own slot, and a large or streamed overwrite, in a second one.
// Anything else, and an overwrite where there is no space for a second copy, goes through the journal.
func (s *Store) admit(t *task) error {
	if t.Kind == join {
		t.likelySlot = t.place.slot
		return s.admitJoin(t)
	}
	var placed bool
	var c chunk
	var claimed int64
	if !t.Blocks.Empty() {
		c = s.index.lookup(t.Unit, t.chunk())
		claimed = s.queue.useClaim(t.key(), c, t.Blocks)
	}
	if !s.findSpace(t, c, claimed) && !t.Reservation.given {
		return ErrNoSpace
	}
	if !t.Blocks.Empty() {
		growth := t.growthOf(c)
		t.staging = t.whole() && t.creates() && (growth == chunkSize || s.space.lends(chunkSize))
		if t.staging {
			t.borrowed = chunkSize - growth
		}
		if t.Blocks.And(c.blocks).Empty() && t.worthStaging() {
			t.place, placed, t.staging = s.queue.holesFor(t, c)
		}
		if growth == 0 && (s.queue.inStream(t) || t.worthStaging()) {
			placed = s.tryRedirect(t, c)
		}
	}
	// Only when the record is applied is it known whether its chunk is absent,
	// so each record that might need a place brings one.
	if t.creates() && !placed {
		var ok bool
		if t.place, ok = s.slots.take(t.staging && t.whole()); !ok {
			return ErrNoSpace
		}
	}
	if t.likelySlot = t.place.slot; c.hasSlot() && !t.staging {
		t.likelySlot = c.slot
	}
	s.space.promised.Add(t.promised - t.Reservation.bytes)
	s.space.borrowed.Add(t.borrowed)
	return nil
}

// findSpace sets what a task is promised and borrows, and reports whether the store has that.
// If the task has data, c is its chunk, and claimed is the part of its growth that has its space already.
func (s *Store) findSpace(t *task, c chunk, claimed int64) (found bool) {
	found = true
	// A record that outgrows the journal's own space needs more. If it waited for that, so would every op behind it.
	if t.tableSize > maxBatch {
		t.borrowed = int64(framedSize(t.size())) + journalSlack
		found = t.borrowed <= s.space.available()
	}
	if t.cost.takes > t.cost.frees {
		copied := t.Kind == SetChunk && t.Bad.Empty() // one with Bad may precede a write that a primary has ordered
		found = found && s.space.admitsEntries(t.cost, copied)
		t.promised, t.borrowed = t.cost.charge, t.cost.takes-t.cost.charge
	}
	if !t.Blocks.Empty() {
		if t.promised = t.growthOf(c); c.version == 0 && t.chunk() >= layerChunks {
			t.promised += blockSize
		}
		found = found && s.space.admits(s.index.used(), t.promised, claimed, t.Kind == Write && t.Head != cluster.Head{})
	}
	return found
}

// growthOf returns the bytes of the task's blocks that have no space in its chunk yet.
func (t *task) growthOf(c chunk) int64 {
	return int64(t.Blocks.Without(c.backed()).Count()) * blockSize
}

// stage writes tasks to their places, until none is waiting.
func (s *Store) stage() {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.toStage) > 0 {
		t := q.toStage[0]
		q.toStage, t.began = q.toStage[1:], time.Now()
		q.mu.Unlock()
		if s.failure() == nil {
			s.fail(s.withSpace(func() error { return s.blocks.stage(&t.record) }))
		}
		q.mu.Lock()
		t.staging = false
		q.passing.ended(t)
		wait.Signal(s.work)
	}
	q.stagers--
}

// take appends the next batch. A task that is staging holds back the later
// ones of its unit, and barriers, but no others. So does one whose effort the batch has no more time for.
func (q *queue) take(batch []*task) (_ []*task, drained bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	left, size := q.tasks[:0], 0
	var held []*task // one for each unit that is held back
	var effort int64
	putOff := map[cluster.UnitID]bool{}
	for i, t := range q.tasks {
		if putOff[t.Unit] || slices.ContainsFunc(held, func(h *task) bool { return h.Unit == t.Unit }) {
			left = append(left, t)
			continue
		}
		if t.staging || t.Kind == Barrier && len(held) > 0 {
			held, left = append(held, t), append(left, t)
			continue
		}
		heavy := t.cost.effort > lightEffort
		tooMuch := heavy && effort > 0 && effort+t.cost.effort > maxEffort
		if tooMuch || (heavy || t.Kind == Barrier) && len(putOff) > 0 { // heavy ones keep their order
			putOff[t.Unit], left = true, append(left, t)
			continue
		}
		if heavy {
			effort += t.cost.effort
		}
		if size += t.size(); size > maxBatch && len(batch) > 0 {
			left = append(left, q.tasks[i:]...)
			break
		}
		batch, q.fair.now = append(batch, t), max(q.fair.now, t.due)
	}
	q.passing.took(batch, held)
	clear(q.tasks[len(left):])
	if q.tasks, q.taken = left, batch; len(left) == 0 {
		clear(q.fair.last)
	}
	return batch, q.closed && len(left) == 0 && len(batch) == 0
}

// SyncTime returns how long the journal's writes have lately taken.
func (s *Store) SyncTime() time.Duration {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	return s.queue.streams.syncTime
}

// committed ends the batch that take returned. Its tasks have done all that they do to the block files.
func (q *queue) committed(syncTime time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken, q.streams.syncTime = nil, syncTime
	q.passing.committed()
}
