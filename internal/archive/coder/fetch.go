package coder

import (
	"context"
	"slices"
	"time"

	"causeway/internal/archive/code"
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

const (
	// A fetch is looked at after a share of its age, between a timing.Tick and slowestLook.
	lookShare   = 8
	slowestLook = 100 * time.Millisecond
)

// fetch gets a range of one shard for a client: from its server, or else from the same range of the others.
// One goroutine runs it.
type fetch struct {
	*Coder
	q              *Read
	set            *cluster.ShardSet
	wanted         int
	offset, length int64
	// onward may let the wanted shard's data stay sealed.
	onward link.Onward
	began  time.Time

	// party is alone, unless it shares its calls.
	party   *party
	alone   party
	asks    [cluster.MaxShards]ask
	replies chan reply
	// row is nil until the fetch has begun to decode.
	row code.Row
}

// ask is a fetch's call to one shard's server.
type ask struct {
	server
	stage  stage
	sentAt time.Time
	// shared is set if another fetch has sent the call.
	late, shared bool
	data         buf.Buf
}

type stage uint8

const (
	unasked stage = iota
	asked
	refused
	answered
)

func (c *Coder) newFetch(q *Read, set *cluster.ShardSet, shard int, offset, length int64) *fetch {
	return &fetch{Coder: c, q: q, set: set, wanted: shard, offset: offset, length: length, began: time.Now(),
		replies: make(chan reply, len(set.Servers))}
}

// run returns Stale if the set has a new record.
func (f *fetch) run(ctx context.Context) Answer {
	f.mu.Lock()
	patience, avoids := f.policy.Patience(), f.avoidsWanted(ctx)
	if avoids || f.began.Sub(f.decodedAt) < timing.Retry { // its neighbours may need its data
		f.onward = link.Onward{}
	}
	f.joinParty()
	f.mu.Unlock()
	if avoids {
		f.widen()
	} else {
		f.ask(f.wanted)
	}
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for {
		select {
		case r := <-f.replies:
			if answer, ended := f.take(r); ended {
				return answer
			}
		case <-ctx.Done():
			return Answer{Code: wire.TimedOut}
		case now := <-timer.C:
			if outcome := f.look(ctx, now); outcome != wire.OK {
				return Answer{Code: outcome}
			}
			timer.Reset(min(max(now.Sub(f.began)/lookShare, timing.Tick), slowestLook))
		}
	}
}

func (f *fetch) request(shard int) wire.ShardRead {
	return wire.ShardRead{ShardRef: wire.RefOf(f.set, shard), Offset: f.offset, Length: f.length, Judged: f.q.Judged, Demand: f.q.Demand}
}

// serverOf needs f.mu.
func (f *fetch) serverOf(shard int) server {
	if a := &f.asks[shard]; a.Node == nil {
		a.server = f.server(f.view, f.set.Servers[shard], link.Main)
	}
	return f.asks[shard].server
}

func (f *fetch) ask(shard int) {
	a, q := &f.asks[shard], f.request(shard)
	if a.sentAt, a.stage, a.late = time.Now(), refused, false; a.Node == nil {
		return
	}
	c, isNew := f.party.await(f, shard, a.peer)
	if a.stage, a.sentAt, a.shared = asked, c.sentAt, !isNew; a.shared {
		return
	}
	onward, party := link.Onward{}, f.party
	if shard == f.wanted {
		onward = f.onward
	}
	var space [wire.ShardReadSize]byte
	c.id = a.peer.Pass(onward, wire.KindShardRead, q.Append(space[:0]), buf.Buf{}, func(outcome wire.Code, header []byte, body buf.Buf) {
		party.take(c, parseReply(shard, q.Length, outcome, header, body))
	})
}

func (f *fetch) take(r reply) (_ Answer, ended bool) {
	a := &f.asks[r.shard]
	a.stage, a.data = refused, r.data
	switch {
	case r.code == wire.Fenced:
		return Answer{Code: wire.Fenced}, true
	case r.code == wire.Rejudge && f.q.Judged.Epoch != 0:
		judged, outcome := f.q.Client.Rejudge(r.access)
		if outcome != wire.OK {
			return Answer{Code: outcome}, true
		}
		f.q.Judged = judged
		f.ask(r.shard)
		return Answer{}, false
	case r.sound() && r.shard == f.wanted && a.shared: // its times are another's
		return Answer{Data: a.data.Retain()}, true
	case r.sound() && r.shard == f.wanted:
		a.stage = answered
		f.noteAnswered(a)
		return Answer{Data: a.data.Retain(), Timed: r.timed, SentAt: a.sentAt}, true
	case r.code == wire.OK && f.onward.Passes() && r.shard == f.wanted: // its good blocks may be needed, and are still sealed
		a.data.Release()
		a.data, f.onward = buf.Buf{}, link.Onward{}
		f.ask(r.shard)
		a.late = true
	case r.code == wire.OK:
		a.stage = answered
		f.decoding()[r.shard] = code.Part{Data: r.data.B, Bad: r.bad}
	}
	switch row := f.decoding(); {
	case row.Gives(f.wanted):
		return f.decode(a.sentAt), true
	case row.Lost(f.wanted):
		return Answer{Code: wire.Corrupt}, true
	}
	f.widen()
	return Answer{}, false
}

func (f *fetch) decoding() code.Row {
	if f.row == nil {
		f.row = make(code.Row, len(f.set.Servers))
	}
	return f.row
}

// decode takes the time at which the last shard that it needed was asked.
func (f *fetch) decode(lastAsked time.Time) Answer {
	data := buf.Get(int(f.length))
	if f.row.Decode(f.wanted, data.B) != nil {
		data.Release()
		return Answer{Code: wire.Corrupt}
	}
	f.counts.decoded.Add(1)
	f.noteOutrun(lastAsked)
	return Answer{Data: data}
}

// widen asks further shards, until those that have answered or are about to are enough to decode.
// If none is left to ask, that includes the wanted one, however late it has been.
func (f *fetch) widen() {
	row, lacking := f.decoding(), f.set.Code().Data()
	for i := range row {
		if a := &f.asks[i]; i != f.wanted && (row[i].Sound() || a.stage == asked && !a.late) {
			lacking--
		}
	}
	if lacking <= 0 {
		return
	}
	f.mu.Lock()
	sources := f.unaskedSources()
	f.mu.Unlock()
	for _, shard := range sources[:min(lacking, len(sources))] {
		f.ask(shard)
	}
	if lacking > len(sources) && f.asks[f.wanted].stage == unasked {
		f.ask(f.wanted)
	}
}

// look runs while no answer has come. Any code but OK ends the fetch.
func (f *fetch) look(ctx context.Context, now time.Time) wire.Code {
	f.mu.Lock()
	_, readable := f.readable[f.q.Archive]
	changed := !readable || f.sets[f.set.ID] != f.set
	widens := f.judgeLate(now)
	f.mu.Unlock()
	atWork := f.serversAtWork()
	if outcome := f.q.outcomeOfWait(ctx, atWork); outcome != wire.OK {
		return outcome
	}
	if changed && !atWork {
		return wire.Stale
	}
	if widens {
		f.widen()
	}
	if f.serversAtWork() || now.Sub(f.began) < timing.Queue {
		return wire.OK
	}
	f.askRefusedAgain(now)
	return f.q.Client.Stalled()
}

// serversAtWork reports whether the calls under way will do, if their servers are only slow.
func (f *fetch) serversAtWork() bool {
	atWork := func(a *ask) bool { return a.stage == asked && !a.silent() }
	expected := 0
	for i := range f.set.Servers {
		if a := &f.asks[i]; atWork(a) || a.stage == answered && f.row[i].Sound() {
			expected++
		}
	}
	return atWork(&f.asks[f.wanted]) || expected >= f.set.Code().Data()
}

// askRefusedAgain is for a server that has just started, or has just had its shard rebuilt.
func (f *fetch) askRefusedAgain(now time.Time) {
	for i := range f.set.Servers {
		if a := &f.asks[i]; a.stage == refused && now.Sub(a.sentAt) >= slowestLook {
			f.mu.Lock()
			f.serverOf(i)
			f.mu.Unlock()
			f.ask(i)
		}
	}
}

// end gives up the calls that are under way, and releases all data.
func (f *fetch) end() {
	f.party.leave(f)
	f.mu.Lock()
	f.party.fetches--
	last := f.party.fetches == 0
	if last && f.party != &f.alone {
		delete(f.parties, partyKey{f.set, f.offset, f.length})
	}
	if f.row != nil {
		f.leaveRace()
	}
	f.mu.Unlock()
	if last {
		f.party.end()
	}
	for len(f.replies) > 0 {
		(<-f.replies).data.Release()
	}
	for i := range f.set.Servers {
		f.asks[i].data.Release()
	}
}

// leaveRace needs f.mu.
func (f *fetch) leaveRace() {
	id := f.set.Servers[f.wanted]
	if f.racing[id] = slices.DeleteFunc(f.racing[id], func(other *fetch) bool { return other == f }); len(f.racing[id]) == 0 {
		delete(f.racing, id)
	}
}
