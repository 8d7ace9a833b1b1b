package server

import (
	"context"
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
	races := map[[2]cluster.NodeID][]*unit{}
	for _, id := range ids {
		u := s.unit(id)
		if u == nil {
			continue
		}
		if rec := u.record(); rec.CanSpareOne() && rec.Current(s.id) {
			others := [2]cluster.NodeID(rec.OtherCopies(s.id))
			races[others] = append(races[others], u)
		}
	}
	for others, units := range races {
		a, b := s.partner(others[0]), s.partner(others[1])
		if a == nil || b == nil || !s.spares.races.Allow() {
			continue
		}
		s.spawn(func() {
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
	patience := max(raceTimes*took, host{s}.LagPatience()/2, loser.patience())
	for waited := time.Since(began); waited < patience; waited += timing.Tick {
		select {
		case <-pending:
			return nil
		case <-time.After(min(timing.Tick, patience-waited)):
		}
	}
	s.log.Debug("a partner lost a race", "partner", loser.id, "winner_took", took, "patience", patience)
	return loser
}

// echo joins the one that is on its way, if there is one. Its value is how long it took.
func (s *Server) echo(p *partner) <-chan singleflight.Result {
	return p.echoes.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(s.ctx, timing.Retry)
		defer cancel()
		began, answer := time.Now(), make(chan wire.Code, 1)
		if !p.main.Reach(ctx) { // a silent server is sent no body
			return time.Since(began), wire.TimedOut
		}
		call := p.main.Call(wire.KindRace, nil, buf.Buf{B: raceBody}, func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
		code := wire.TimedOut
		select {
		case code = <-answer:
		case <-ctx.Done():
			p.main.Cancel(call)
		}
		if code != wire.OK {
			return time.Since(began), code
		}
		return time.Since(began), nil
	})
}

// handleRace answers once the disk has finished a write, if it has any to do.
func (s *Server) handleRace(call *link.Request) {
	syncs := &s.watchdog.syncs
	finished := syncs.finished.Load()
	s.spawn(func() {
		for pause := time.Millisecond / 2; syncs.busy() && syncs.finished.Load() == finished && pause < timing.Recent; pause += pause / 4 {
			wait.Sleep(s.ctx, pause)
		}
		call.Reply(wire.OK, nil, buf.Buf{B: raceBody})
	})
}

// foundLate has some units ask to go on without a server, and with them all that have lately been written.
// A client with few requests in flight would otherwise come to one after another, and wait at each.
func (s *Server) foundLate(p *partner, units []*unit) {
	p.toldLate.Do(func() { units = append(units, s.tails.listed()...) })
	for _, u := range units {
		u.do(func(r *replica.Replica) { r.FoundLate(time.Now(), p.id) })
	}
}
