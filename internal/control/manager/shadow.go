package manager

import (
	"sync"
	"time"

	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
)

// A failover needs the state's lock a dozen times, and no entry is applied while anybody reads. A plan, a status or a
// snapshot of 400,000 units reads for a tenth of a second or more. So a manager keeps the state and the matrix twice.
// The log, the nodes' calls and the failovers use the first, and hold it only for as long as their own work takes.
// All that walks the units uses the second, the shadow, which is given the same entries and reports in the same order.
//
// A change is queued for the shadow before anybody can see it in the first, and a reader begins by making all that are
// queued. So a reader sees what View would have shown as it began. Only the log may move on before it ends.
// See journal/design/the-leaders-shadow.md.

// shadow is the second state and matrix.
type shadow struct {
	// mu guards the three below, and the leader's planner. Take no other lock of the manager's first.
	mu     sync.Mutex
	state  *placement.State
	replay *placement.Replay
	matrix *matrix.Matrix

	queueMu sync.Mutex
	queued  []func(*shadow)
}

func newShadow() *shadow {
	state := placement.New()
	return &shadow{state: state, replay: placement.NewReplay(state), matrix: matrix.New()}
}

// follow queues a change. It waits for no reader.
func (s *shadow) follow(change func(*shadow)) {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	if s.queued = append(s.queued, change); len(s.queued) == 1 {
		go s.catchUp()
	}
}

func (s *shadow) catchUp() { s.read(func(time.Time) {}) }

// read runs f with the shadow locked. The shadow then has every change from before the time that f is given.
func (s *shadow) read(f func(asOf time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueMu.Lock()
	changes, asOf := s.queued, time.Now()
	s.queued = nil
	s.queueMu.Unlock()
	for _, change := range changes {
		change(s)
	}
	f(asOf)
}

// apply takes an entry that the first state has taken. Any error was that one's too, and has stopped the manager.
// The entry is decoded again, since a state keeps parts of its commands.
func (s *shadow) apply(index uint64, entry []byte) {
	if c, err := placement.Decode(entry); err == nil {
		_, _ = s.replay.Apply(index, c)
	}
}

// changeMatrix makes a change to both matrices. It needs evidenceMu.
func (m *Manager) changeMatrix(change func(*matrix.Matrix)) {
	change(m.matrix)
	m.shadow.follow(func(s *shadow) { change(s.matrix) })
}

// withShadow gives f the shadow. It does not advance the matrix, and leaves the planner out.
func (m *Manager) withShadow(f func(Evidence)) {
	m.shadow.read(func(asOf time.Time) {
		f(Evidence{State: m.shadow.state, Matrix: m.shadow.matrix, Now: asOf.Sub(m.started)})
	})
}

// withPlanner is withShadow with the planner, which nothing else may use.
func (l *leader) withPlanner(f func(Evidence)) {
	l.withShadow(func(e Evidence) {
		e.Planner = l.shadowPlanner
		f(e)
	})
}

// Survey is View for a reader whose work grows with the cluster. The log advances meanwhile, though f does not see that.
func (m *Manager) Survey(f func(*placement.State)) {
	m.inspectMu.Lock()
	defer m.inspectMu.Unlock()
	m.viewShadow(f)
}

// viewShadow is Survey ahead of the operators' questions.
func (m *Manager) viewShadow(f func(*placement.State)) {
	m.withShadow(func(e Evidence) { f(e.State) })
}
