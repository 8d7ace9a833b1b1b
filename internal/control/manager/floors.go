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

// floorBatch holds the floors that servers have reported to the leader and that are not yet
// committed. Losing it loses nothing: a server repeats each floor until it hears that the log has it.
type floorBatch struct {
	mu     sync.Mutex
	floors map[cluster.UnitID]wire.Floor
}

// takeFloors returns those of a server's floors that the log already has. The leader keeps the rest for its next batch.
func (m *Manager) takeFloors(s *placement.State, from cluster.NodeID, floors []wire.Floor) (logged []wire.Floor) {
	l := m.leader.Load()
	for _, f := range floors {
		switch u := s.Unit(f.Unit); {
		case u == nil || s.Restoring() || from != u.Primary && from != u.Secondary:
		case f.Head().Compare(u.Floor) <= 0:
			logged = append(logged, f)
		case l != nil && u.Raises(f.Head()) && s.Knows(f.Epoch):
			l.floors.add(f)
		}
	}
	return logged
}

func (b *floorBatch) add(f wire.Floor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.floors == nil {
		b.floors = map[cluster.UnitID]wire.Floor{}
	}
	if f.Head().Compare(b.floors[f.Unit].Head()) > 0 {
		b.floors[f.Unit] = f
	}
}

func (b *floorBatch) list() []wire.Floor {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Values(b.floors))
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

// logFloors runs for the whole term. It adds no entry while nothing is written.
func (l *leader) logFloors() {
	for wait.Sleep(l.ctx, floorsEvery) {
		if err := l.commitFloors(); err != nil {
			l.cfg.Log.Debug("floors were not committed", "error", err)
		}
	}
}

// commitFloors returns once every floor that has been reported to this leader is in the log.
func (l *leader) commitFloors() error {
	for floors := range slices.Chunk(l.floors.list(), floorsPerEntry) {
		if _, err := l.propose(l.ctx, &placement.Command{Floors: floors}); err != nil {
			return err
		}
		l.floors.remove(floors)
	}
	return nil
}
