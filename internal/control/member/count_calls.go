package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Round numbers a process's rounds, from 1.
type Round uint64

// countCalls makes the calls of CountRounds. Each manager has one in flight at most, so a lost one
// costs nothing more. One that answers an earlier round is then told the present one.
type countCalls struct {
	member *Member
	// enough is signalled when most managers have answered.
	enough chan struct{}
	// number is the present Round, and carried the last that most managers answered. They change under mu.
	number, carried atomic.Uint64

	mu      sync.Mutex
	calling map[string]func() // each cancels a call
	// lacking is how many answers the present round still needs.
	lacking int
}

func newCountCalls(m *Member) *countCalls {
	return &countCalls{member: m, enough: make(chan struct{}, 1), calling: map[string]func(){}}
}

func (r *countCalls) begun() Round        { return Round(r.number.Load()) }
func (r *countCalls) lastAnswered() Round { return Round(r.carried.Load()) }

// gap is the least time between two rounds.
func (r *countCalls) gap() time.Duration { return r.member.QuorumGap() }

// tell begins a round, and ends the last.
func (r *countCalls) tell() {
	view := r.member.View()
	r.mu.Lock()
	defer r.mu.Unlock()
	wait.Happened(r.enough) // too late for the last round
	r.number.Add(1)
	r.lacking = len(view.Managers)/2 + 1
	for name, cancel := range r.calling {
		if !view.hasManager(name) {
			cancel()
			delete(r.calling, name)
		}
	}
	for _, manager := range view.Managers {
		if r.calling[manager.Name] == nil {
			r.call(manager.Name)
		}
	}
}

// ping has each manager send a packet, if it can.
func (r *countCalls) ping() {
	for _, manager := range r.member.View().Managers {
		r.member.peer(manager.Name).Probe()
	}
}

// call needs r.mu.
func (r *countCalls) call(manager string) {
	number, peer := r.number.Load(), r.member.peer(manager)
	id := peer.Call(wire.KindRemember, wire.Marshal(wire.Remember{}), buf.Buf{}, func(wire.Code, []byte, buf.Buf) {
		r.answered(manager, number) // even a refusal shows that the count has arrived
	})
	r.calling[manager] = func() { peer.Cancel(id) }
}

func (r *countCalls) answered(manager string, number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.calling, manager)
	switch {
	case !r.member.View().hasManager(manager):
	case number != r.number.Load():
		r.call(manager)
	case r.lacking > 0:
		r.lacking--
		if r.lacking == 0 {
			r.carried.Store(number)
			wait.Signal(r.enough)
		}
	}
}

// heard waits for most managers to answer the round.
// It counts ticks, so that a pause of this process, as for a snapshot, is not held against the managers.
func (r *countCalls) heard(ctx context.Context, within time.Duration) bool {
	ticks := time.NewTicker(timing.Stall)
	defer ticks.Stop()
	for range within / timing.Stall {
		select {
		case <-r.enough:
			return true
		case <-ctx.Done():
			return false
		case <-ticks.C:
		}
	}
	return false
}
