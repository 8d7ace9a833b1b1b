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

	mu       sync.Mutex
	calling  map[string]func() // each cancels a call
	question []byte
	// lacking is how many answers the present round still needs, and logLag the least in those that it has.
	lacking int
	logLag  time.Duration
}

func newCountCalls(m *Member) *countCalls {
	return &countCalls{member: m, enough: make(chan struct{}, 1), calling: map[string]func(){}}
}

func (r *countCalls) begun() Round        { return Round(r.number.Load()) }
func (r *countCalls) lastAnswered() Round { return Round(r.carried.Load()) }

// gap is the least time between two rounds.
func (r *countCalls) gap() time.Duration { return r.member.QuorumGap() }

// tell begins a round, and ends the last.
func (r *countCalls) tell(floors []wire.Floor) {
	view := r.member.View()
	r.mu.Lock()
	defer r.mu.Unlock()
	wait.Happened(r.enough) // too late for the last round
	r.number.Add(1)
	r.question, r.lacking, r.logLag = wire.Marshal(wire.Remember{Floors: floors}), len(view.Managers)/2+1, maxLogLag+longestHold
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
	id := peer.Call(wire.KindRemember, r.question, buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
		var a wire.Remembered
		if code != wire.OK || wire.Unmarshal(header, &a) != nil {
			a = wire.Remembered{} // even a refusal shows that the count has arrived
		}
		r.answered(manager, number, a)
	})
	r.calling[manager] = func() { peer.Cancel(id) }
}

func (r *countCalls) answered(manager string, number uint64, a wire.Remembered) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.calling, manager)
	switch {
	case !r.member.View().hasManager(manager):
	case number != r.number.Load():
		r.call(manager)
	case r.lacking > 0:
		r.lacking, r.logLag = r.lacking-1, min(r.logLag, a.LogLag)
		if r.lacking == 0 {
			r.carried.Store(number)
			wait.Signal(r.enough)
		}
	}
}

// heard waits for most managers to answer the round, and returns the least lag of the log that any of those has found.
// It counts ticks, so that a pause of this process, as for a snapshot, is not held against the managers.
func (r *countCalls) heard(ctx context.Context, within time.Duration) (logLag time.Duration, ok bool) {
	ticks := time.NewTicker(timing.Stall)
	defer ticks.Stop()
	for range within / timing.Stall {
		select {
		case <-r.enough:
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.logLag, true
		case <-ctx.Done():
			return 0, false
		case <-ticks.C:
		}
	}
	return 0, false
}
