package manager

import (
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

const (
	// floorsEvery is the pause between the leader's batches of floors. An acknowledged
	// write is in the log after wire.ReportEvery, this, and two commits at most.
	floorsEvery = 200 * time.Millisecond
	// floorsPerEntry keeps an entry to about 150 KiB, so that an approval behind it hardly waits.
	floorsPerEntry = 8192
)

// floorBatch holds the floors that servers have reported and that are not yet committed. A server repeats each until it hears that
// the log has it, but may die first. So every manager keeps them, and whichever leads commits them before it admits that server again.
// However far the log is behind, a disk that was reverted is then held against all that this manager has heard.
type floorBatch struct {
	mu     sync.Mutex
	floors map[cluster.UnitID]wire.Floor
	early  earlyFloors
	// left is how many there were after the last prune.
	left int
}

// takeFloors returns those of a server's floors that the log already has. It keeps the rest for the next batch.
func (m *Manager) takeFloors(s *placement.State, from cluster.NodeID, floors []wire.Floor) (logged []wire.Floor) {
	for _, f := range floors {
		if u := s.Unit(f.Unit); u != nil && !s.Restoring() && u.HasCopy(from) && f.Head().Compare(u.Floor) <= 0 {
			logged = append(logged, f)
		} else {
			m.floors.take(s, from, f)
		}
	}
	return logged
}

// take keeps a floor that the log may lack. It reports whether the log is known to lack it.
func (b *floorBatch) take(s *placement.State, from cluster.NodeID, f wire.Floor) (unlogged bool) {
	switch {
	case s.Restoring():
	case f.Epoch > s.Epoch():
		b.addEarly(earlyFloor{from, f})
	case raises(s, f) && s.Unit(f.Unit).HasCopy(from):
		b.add(f)
		unlogged = true
	}
	if b.hasDoubled() {
		b.prune(s)
	}
	return unlogged
}

// addBelieved takes the floors of receipts, whose senders need no judging.
func (b *floorBatch) addBelieved(s *placement.State, floors []wire.Floor) {
	for _, f := range floors {
		if f.Epoch > s.Epoch() {
			b.addEarly(earlyFloor{believed, f})
		} else {
			b.add(f)
		}
	}
}

func (b *floorBatch) add(f wire.Floor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.raise(f)
}

func (b *floorBatch) addEarly(e earlyFloor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.early == nil {
		b.early = earlyFloors{}
	}
	b.early.add(e)
}

func (b *floorBatch) listEarly() []earlyFloor {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.early.list()
}

// raise needs b.mu.
func (b *floorBatch) raise(f wire.Floor) {
	if b.floors == nil {
		b.floors = map[cluster.UnitID]wire.Floor{}
	}
	if f.Head().Compare(b.floors[f.Unit].Head()) > 0 {
		b.floors[f.Unit] = f
	}
}

// hasDoubled paces the pruning on a manager that does not lead, and so commits nothing.
func (b *floorBatch) hasDoubled() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.floors) > max(2*b.left, floorsPerEntry)
}

// prune forgets the floors that would raise nothing, and returns the rest but for the early ones.
func (b *floorBatch) prune(s *placement.State) []wire.Floor {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken, stillEarly := judgeEarly(s, b.early.list())
	clear(b.early)
	for _, e := range stillEarly {
		b.early.add(e)
	}
	for _, f := range taken {
		b.raise(f)
	}
	maps.DeleteFunc(b.floors, func(_ cluster.UnitID, f wire.Floor) bool { return !raises(s, f) })
	b.left = len(b.floors)
	return slices.AppendSeq(make([]wire.Floor, 0, b.left), maps.Values(b.floors))
}

// raises reports whether a floor is of this state's history, and above its unit's.
func raises(s *placement.State, f wire.Floor) bool {
	u := s.Unit(f.Unit)
	return u != nil && !s.Restoring() && u.Raises(f.Head()) && s.Knows(f.Epoch)
}

// remove forgets committed floors, unless they have risen since.
func (b *floorBatch) remove(committed []wire.Floor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range committed {
		if b.floors[f.Unit] == f {
			delete(b.floors, f.Unit)
		}
	}
}

// unloggedFloors returns those that the log lacks, but for the early ones.
func (m *Manager) unloggedFloors() (all []wire.Floor) {
	m.View(func(s *placement.State) { all = m.collectFloors(s) })
	return all
}

func (m *Manager) collectFloors(s *placement.State) []wire.Floor {
	m.receipts.handOverFloors(s, &m.floors)
	return m.floors.prune(s)
}

// logFloors runs for the whole term. It adds no entry while nothing is written.
func (l *leader) logFloors() {
	for wait.Sleep(l.ctx, floorsEvery) {
		if err := l.commitFloors(); err != nil {
			l.cfg.Log.Debug("floors were not committed", "error", err)
		}
	}
}

// commitFloors returns once every floor that has been reported to this manager is in the log.
func (l *leader) commitFloors() error {
	for floors := range slices.Chunk(l.unloggedFloors(), floorsPerEntry) {
		if _, err := l.propose(l.ctx, &placement.Command{Floors: floors}); err != nil {
			return err
		}
		l.floors.remove(floors)
	}
	return nil
}
