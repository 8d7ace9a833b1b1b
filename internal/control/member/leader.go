package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// The pause between rounds of a search for the leader starts at firstRetry and
// doubles up to a limit. Writes wait on an urgent call.
const (
	firstRetry   = 60 * time.Millisecond
	urgentRetry  = firstRetry
	patientRetry = 750 * time.Millisecond
)

// fleetSecondOpinions is how often in a second the fleet may ask all managers although the leader's link answers.
const fleetSecondOpinions = 200

// askLeader makes a call that only the leader answers. It starts with the last
// known leader, and after a short wait asks every manager without giving up on
// those that have not answered, so a silent one costs only that wait. Two
// leaders may thus both get the call: each kind must be safe to repeat.
func askLeader[A any](ctx context.Context, m *Member, kind wire.Kind, q any, maxPause time.Duration) (A, error) {
	type reply struct {
		from   string
		code   wire.Code
		header []byte
	}
	var (
		answer  A
		request = wire.Marshal(q)
		replies = make(chan reply, maxOpen)
		open    = map[string]link.CallID{}
		asked   = map[string]bool{} // in this round
	)
	defer func() {
		for name, id := range open {
			m.peer(name).Cancel(id)
		}
	}()
	ask := func(name string) {
		if asked[name] || open[name] != 0 || len(open) == maxOpen || !m.View().hasManager(name) {
			return
		}
		asked[name] = true
		open[name] = m.peer(name).Call(kind, request, buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
			replies <- reply{name, code, slices.Clone(header)}
		})
	}
	askAll := func() {
		for _, a := range m.View().Managers {
			ask(a.Name)
		}
	}

	newLeader := m.newLeader.Next()
	if ask(*m.leader.Load()); len(open) == 0 {
		askAll()
	}
	pause := firstRetry
	round := time.NewTimer(pause)
	defer round.Stop()
	for {
		select {
		case <-ctx.Done():
			return answer, ctx.Err()
		case <-m.ctx.Done():
			return answer, m.ctx.Err()
		case <-newLeader:
			newLeader = m.newLeader.Next()
			clear(asked)
			ask(*m.leader.Load())
		case <-round.C:
			clear(asked)
			leader := *m.leader.Load()
			deciding := open[leader] != 0 && !m.peer(leader).Evidence().Overdue()
			if !deciding || m.View().Spend(&m.secondOpinions, fleetSecondOpinions) {
				askAll()
			}
			pause = min(2*pause, maxPause)
			round.Reset(jitter(pause))
		case r := <-replies:
			delete(open, r.from)
			switch r.code {
			case wire.Busy:
			case wire.NotLeader:
				var hint wire.Redirect
				if wire.Unmarshal(r.header, &hint) == nil {
					if kind == wire.KindJoin {
						m.meetManagers(hint.Managers)
					}
					ask(hint.Leader)
				}
			case wire.OK:
				m.heardLeader(r.from)
				if err := wire.Unmarshal(r.header, &answer); err != nil {
					return answer, fmt.Errorf("unreadable answer from %s: %w", r.from, err)
				}
				return answer, nil
			default:
				_ = wire.Unmarshal(r.header, &answer) // a refusal need not carry an answer
				return answer, r.code
			}
		}
	}
}

func (m *Member) heardLeader(name string) {
	now := time.Now()
	m.leader.Store(&name)
	m.ledAt.Store(&now)
}

// HearsLeader reports whether a leader has answered lately. An election, or one lost report, is over too soon to count.
func (m *Member) HearsLeader() bool { return !m.LostLeaderBefore(0) }

// LostLeaderBefore reports whether HearsLeader was already false so long ago, and has been since.
func (m *Member) LostLeaderBefore(ago time.Duration) bool {
	return time.Since(*m.ledAt.Load())-ago >= 2*wire.ReportEvery+wire.ReportEvery/4
}

// meetManagers adds managers that the node's settings lack. Only Join calls it,
// before anything else changes the view.
func (m *Member) meetManagers(managers []cluster.Address) {
	next := *m.View()
	for _, a := range managers {
		if !next.hasManager(a.Name) && len(next.Managers) < maxOpen {
			next.Managers = append(slices.Clip(next.Managers), a)
			m.cfg.Link.Learn(a)
		}
	}
	m.view.Store(&next)
}

// maxOpen bounds one search's unanswered calls, so that no reply waits for room.
const maxOpen = 16

// jitter returns between three quarters of d and d.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/4+1) }
