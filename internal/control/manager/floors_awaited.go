package manager

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// Why a manager that is away hides no write.
//
// Any one manager may be alone in knowing of a write: its server reached no other before it died. Silence does not
// show that the manager knows nothing. So if one does not give its floors as a server joins, that server's copies wait
// for it just as they do for a gateway (replica/trust.go). The wait ends when the manager answers, is removed, or is
// excused by `managers release`. A copy for which a running partner vouches does not wait.

// excuses has the managers that an operator has said to go on without. Each stays only until it next answers,
// since it may hear of new writes from then on. A restart forgets them, which errs towards waiting.
type excuses struct {
	names sync.Map
	added chan struct{}
}

func (e *excuses) without(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, excused := e.names.Load(name)
		return excused
	})
}

// excuseSilent excuses every manager. reviewExcuses at once takes that back for those that answer.
func (m *Manager) excuseSilent() {
	for _, member := range m.log.Status().Members {
		m.excused.names.Store(member.Name, true)
	}
	wait.Signal(m.excused.added)
}

// reviewExcuses runs until the manager stops.
func (m *Manager) reviewExcuses() {
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-m.log.Done():
			return
		case <-m.excused.added:
		case <-again:
		}
		again = nil
		members, replies := m.askAll(context.Background(), peerCall{})
		for i, member := range members {
			if replies[i] != nil {
				m.excused.names.Delete(member.Name)
			} else if _, excused := m.excused.names.Load(member.Name); excused {
				again = time.After(gatherEvery)
			}
		}
	}
}

// floorsOf gives a server the floors of its units, once they include what every manager knows.
func (l *leader) floorsOf(ctx context.Context, from cluster.Identity, _ struct{}) (answer wire.AllFloors, err error) {
	// Many servers may ask again and again, so the last gathering answers for as long as it says no.
	if silent := l.silent.Load(); silent != nil {
		answer.Awaited = l.excused.without(*silent)
	}
	if len(answer.Awaited) == 0 {
		answer.Awaited = l.askForFloors()
	}
	if len(answer.Awaited) > 0 {
		return answer, nil
	}
	if err := l.commitFloors(); err != nil {
		return answer, err
	}
	// The managers have forgotten whatever a later leader has committed.
	if err := l.log.Confirm(ctx, l.term); err != nil {
		return answer, err
	}
	l.View(func(s *placement.State) {
		n, code := caller(s, from)
		if code != wire.OK {
			err = code
			return
		}
		for _, u := range s.Held(n.ID) {
			answer.Floors = append(answer.Floors, wire.Floor{Unit: u.ID, Epoch: u.Floor.Epoch, Seq: u.Floor.Seq})
		}
	})
	return answer, err
}
