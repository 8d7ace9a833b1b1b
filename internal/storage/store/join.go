package store

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

// A split chunk is joined in the background, so that no chunk lastingly takes more space, RAM or seeks. The slot with
// more of its blocks stays, and the others are copied there. After a stream has passed, there is nothing to copy.
// No join copies more than was redirected.
//
// A join changes no content and no version. It is submitted only if no op on its chunk has been unfinished since
// before its blocks were read, so they are still current. A read that it overtakes is made again.
const (
	// joinLook is the pause between two looks at the split chunks.
	joinLook = 100 * time.Millisecond
	// A chunk with blocks to copy is joined once it has had no redirected write for joinAfter.
	// While more than half of maxSplit are in use, joinLook is enough if most of it has been rewritten.
	joinAfter = 2 * time.Second
	// joinRetry is the pause after a join has failed, for bad blocks or a lack of space.
	joinRetry = time.Minute
)

type chunkKey struct {
	unit   cluster.UnitID
	number int64
}

// joins is under queue.mu.
type joins struct {
	// written has every chunk that is split or is about to be, and when a write was last redirected there.
	written map[chunkKey]time.Time
	wake    chan struct{}
	// reading is the chunk whose blocks are being read for a join, until an op touches it.
	reading *chunkKey
}

func (j *joins) note(key chunkKey, written time.Time) {
	if len(j.written) == 0 {
		wait.Signal(j.wake)
	}
	j.written[key] = written
}

// admitted takes each task as it enters the queue.
func (j *joins) admitted(t *task) {
	if j.reading != nil && t.touches(*j.reading) {
		j.reading = nil
	}
	if t.Kind != Relink {
		return
	}
	if written, split := j.written[t.key()]; split {
		j.note(chunkKey{t.Unit, t.target()}, written)
	}
}

// joinsIn lists the chunks that a start finds split.
func joinsIn(x *index) joins {
	j := joins{written: map[chunkKey]time.Time{}, wake: make(chan struct{}, 1)}
	for id, u := range x.units {
		for n, r := range u.regions {
			for index := range r.splits {
				j.note(chunkKey{id, n*RegionChunks + int64(index)}, time.Now())
			}
		}
	}
	return j
}

// keepJoining runs until Close.
func (s *Store) keepJoining() {
	q := &s.queue
	for s.failure() == nil {
		select {
		case <-q.joins.wake:
		case <-s.quit:
			return
		}
		select {
		case <-time.After(joinLook):
		case <-s.quit:
			return
		}
		q.mu.Lock()
		keys := slices.Collect(maps.Keys(q.joins.written))
		q.mu.Unlock()
		for _, key := range keys {
			if s.closing() {
				return
			}
			s.joinIfDue(key)
			wait.Signal(q.joins.wake)
		}
	}
}

// joinIfDue waits for a join that copies. The others share a commit.
func (s *Store) joinIfDue(key chunkKey) {
	q := &s.queue
	q.mu.Lock()
	t := s.planJoin(key)
	q.mu.Unlock()
	if t == nil {
		return
	}
	data, err := s.readForJoin(t)
	defer data.Release()
	done := make(chan struct{})
	t.Data, t.Done = data, func(error) { close(done) }

	q.mu.Lock()
	current := q.joins.reading != nil
	q.joins.reading = nil
	if current && err == nil {
		err = s.enqueueLocked(t)
	}
	if current && err != nil {
		q.joins.note(key, time.Now().Add(joinRetry))
	}
	q.mu.Unlock()
	if current && err == nil && len(data.B) > 0 {
		<-done
	}
}

// planJoin returns a chunk's join without its data, or nil if none is due. The caller holds the queue's lock.
func (s *Store) planJoin(key chunkKey) *task {
	j := &s.queue.joins
	if s.queue.busyWith(key) {
		return nil
	}
	c := s.index.lookup(key.unit, key.number)
	if c.split == nil {
		delete(j.written, key)
		return nil
	}
	first, second := c.blocks.Without(c.split.homed), c.blocks.And(c.split.homed)
	stays, copied, patience := c.place, second, joinAfter
	switch {
	case first.Empty():
		stays, copied, patience = c.split.place, first, 0
	case first.Count() < second.Count() && s.space.ample(): // only the first slot is sure to have its space already
		stays, copied = c.split.place, first
		if len(j.written) > maxSplit/2 {
			patience = joinLook
		}
	}
	if time.Since(j.written[key]) < patience {
		return nil
	}
	j.reading = &key
	op := Op{Kind: join, Unit: key.unit, Offset: key.number * chunkSize, Length: chunkSize, Blocks: copied, Changed: copied}
	return &task{record: record{Op: op, place: stays, packed: true}}
}

// readForJoin returns a join's Blocks, end to end. The caller releases them, even after an error.
func (s *Store) readForJoin(t *task) (buf.Buf, error) {
	data := buf.Get(t.Blocks.Count() * blockSize)
	rest := data.B
	for first, n := range t.Blocks.Runs() {
		if err := s.ReadOnce(t.Unit, t.Offset+int64(first)*blockSize, rest[:n*blockSize]); err != nil {
			return data, err
		}
		rest = rest[n*blockSize:]
	}
	return data, nil
}

// admitJoin stages a join of one large run in a full chunk. Any other goes through the journal, and punches the holes.
// A join into the first slot is an overwrite, so it goes on when the disk is full, which is when its space is wanted back.
func (s *Store) admitJoin(t *task) error {
	c, size := s.index.lookup(t.Unit, t.chunk()), int64(len(t.Data.B))
	room := s.space.utmost()
	if t.place != c.place || s.space.copyOnWrite.Load() {
		room, t.borrowed = s.space.available(), size
	}
	if size > 0 && room <= 2*t.borrowed {
		return ErrNoSpace
	}
	first, end := t.Blocks.Bounds()
	t.staging = size >= minStaged && end-first == t.Blocks.Count() && c.blocks == fullMask
	s.space.borrowed.Add(t.borrowed)
	return nil
}

// effectOfJoin is carried out before the index takes the join, since reads do not wait for one.
// The slot that stays has old blocks, with checksums that fit them, where the join copies and where the chunk has holes.
func (x *index) effectOfJoin(r *record) effect {
	return effect{place: r.place, present: true, holes: x.get(r.Unit, r.chunk()).blocks.not()}
}

// overtaken reports whether a chunk has lost a slot to a join since c was looked up. joined was read before that.
func (x *index) overtaken(key chunkKey, c *chunk, joined uint64) bool {
	if x.joined.Load() == joined {
		return false
	}
	now := x.lookup(key.unit, key.number)
	return now.place != c.place || c.split != nil && now.second() != c.second()
}

// join takes a join.
func (x *index) join(r *record, free func(slot)) effect {
	u := x.touch(r.Unit)
	c := u.get(r.chunk())
	if r.place == c.place {
		free(c.split.slot)
	} else {
		free(c.slot)
	}
	c.place, c.split = r.place, nil
	x.set(u, r.chunk(), c)
	x.joined.Add(1)
	return x.effectOfJoin(r)
}
