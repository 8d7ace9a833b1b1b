package server

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A server behind a narrow port is never silent, and need not lag: as a primary it makes both secondaries equally late,
// and gateways soon keep its queue to themselves. So when a gateway says that a write is late, each of the unit's three
// copies has the other two echo a large body, which a hung disk holds up too. One that loses by far is overdue.
// Each of two copies races the other against the server that would be its deputy.
// In an overload, or at the narrow server itself, both are slow, and neither loses.

const (
	// raceTimes is how many times as long as the winner the loser must take.
	raceTimes = 4
	// Races may take so many milliseconds of each second, by their winners' times, and so many can be saved up.
	raceRate, raceBurst = 50, 100
)

// raceBody takes 20 ms there and back at 25 MiB/s. Nothing writes to it.
var raceBody = make([]byte, 256<<10)

// raceCopies takes the units for which a gateway's writes are late.
func (s *Server) raceCopies(ids []cluster.UnitID) {
	races := map[replica.Rivals][]*unit{}
	for _, id := range ids {
		u := s.unit(id)
		if u == nil {
			continue
		}
		if rivals := look(u, (*replica.Replica).Rivals); rivals.Servers[1] != 0 {
			races[rivals] = append(races[rivals], u)
		}
	}
	for rivals, units := range races {
		a, b := s.partner(rivals.Servers[0]), s.partner(rivals.Servers[1])
		if a == nil || b == nil || !s.spares.races.Allow() {
			continue
		}
		s.spawn(func() {
			if rivals.SecondIsDeputy && !s.spares.testPorts(s.ctx, b)() { // the bodies would choke a bystander, who would pass for dead
				return
			}
			// A server that was paused gets the hint together with the news of its drop, which that test has given time to arrive.
			stillRivals := func(u *unit) bool { return look(u, (*replica.Replica).Rivals) == rivals }
			if rivals.SecondIsDeputy && !slices.ContainsFunc(units, stillRivals) {
				return
			}
			if loser := s.race(a, b); loser != nil {
				s.foundLate(loser, units)
			}
		})
	}
}

// race returns the server that has lost by far, or nil.
func (s *Server) race(a, b *partner) *partner {
	began, echoA, echoB := time.Now(), s.echo(a), s.echo(b)
	loser, pending := b, echoB
	var first singleflight.Result
	select {
	case first = <-echoA:
	case first = <-echoB:
		loser, pending = a, echoA
	}
	took := first.Val.(time.Duration)
	s.spares.races.ReserveN(time.Now(), min(int(took.Milliseconds()), raceBurst))
	if first.Err != nil {
		return nil
	}
	// The wait is counted in sleeps, so that a pause of this process counts against nobody.
	// The winner's disk may be idle, so the loser's must also be far slower than this server's own.
	least := max(raceTimes*took, s.spares.pingPatience(), loser.patience())
	tolerated := loser.tolerated.worst()
	patience := func() time.Duration { return max(least, raceTimes*max(tolerated, s.watchdog.writeTimes.longest())) }
	for waited := time.Since(began); waited < patience(); waited += timing.Tick {
		select {
		case <-pending:
			if waited >= least {
				loser.Tolerate(tolerated)
			}
			return nil
		case <-time.After(min(timing.Tick, patience()-waited)):
		}
	}
	// An operator's long patience ends for a race and for a ping at once. A silent server is left to the ping, which calls the
	// probers too. A drop that came just before would end the wait that the ping measures, and so put the verdict off.
	if asked := loser.patience(); asked > timing.Stall && loser.main.Evidence().Unanswered >= max(asked/2, timing.Stall) {
		return nil
	}
	s.log.Debug("a partner lost a race", "partner", loser.id, "winner_took", took, "patience", patience())
	return loser
}

// echo joins the one that is on its way, if there is one. Its value is how long it took.
func (s *Server) echo(p *partner) <-chan singleflight.Result {
	return p.echoes.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(s.ctx, timing.Retry)
		defer cancel()
		began := time.Now()
		if !p.main.Reach(ctx) { // a silent server is sent no body
			return time.Since(began), wire.TimedOut
		}
		err := exchange(ctx, p, raceBody)
		return time.Since(began), err
	})
}

// exchange sends a server a body, and waits for one as long.
func exchange(ctx context.Context, p *partner, body []byte) error {
	answer := make(chan wire.Code, 1)
	call := p.main.Call(wire.KindRace, nil, buf.Buf{B: body}, func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
	select {
	case code := <-answer:
		if code != wire.OK {
			return code
		}
		return nil
	case <-ctx.Done():
		p.main.Cancel(call)
		return wire.TimedOut
	}
}

// handleRace answers once the disk has finished a write, if it has any to do. A shorter body tests only the ports.
func (s *Server) handleRace(call *link.Request) {
	if size := len(call.Body.B); size < len(raceBody) {
		call.Reply(wire.OK, nil, buf.Buf{B: raceBody[:size]})
		return
	}
	syncs := &s.watchdog.syncs
	finished := syncs.finished.Load()
	s.spawn(func() {
		for pause := time.Millisecond / 2; syncs.busy() && syncs.finished.Load() == finished && pause < timing.Recent; pause += pause / 4 {
			wait.Sleep(s.ctx, pause)
		}
		call.Reply(wire.OK, nil, buf.Buf{B: raceBody})
	})
}

// Tolerate implements replica.Peer. That lapses some seconds after the server has stopped losing races.
func (p *partner) Tolerate(lag time.Duration) { p.tolerated.note(lag) }

// foundLate has some units ask to go on without a server, and with them all that have lately been written.
// A client with few requests in flight would otherwise come to one after another, and wait at each.
func (s *Server) foundLate(p *partner, units []*unit) {
	p.toldLate.Do(func() { units = append(units, s.tails.listed()...) })
	s.asker.batches.run(func() {
		for _, u := range units {
			u.do(func(r *replica.Replica) { r.FoundLate(time.Now(), p.id) })
		}
	})
}
