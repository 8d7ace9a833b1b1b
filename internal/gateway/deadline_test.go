package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A piece is held, and then refused again and again, while its unit works for a time.
func TestWhenAPieceFails(t *testing.T) {
	const deadline, s, ms = 15 * time.Second, time.Second, time.Millisecond
	for name, c := range map[string]struct {
		heldUntil time.Duration // by a peer that is heard from
		sentEvery time.Duration // again, meanwhile
		// From some time the refusals say that the copies are in step, unless every is zero. They finish something so often, until some time.
		from, every, until time.Duration
		alter              func(*wire.Stall)
		afterWork          bool
		// Other pieces of its flow are answered one after another for a time, each after took.
		servedFrom, servedUntil, took time.Duration
		waited                        time.Duration // each of those, since it left
		ofAnotherFlow                 bool          // at the same peer
		// The link allows so much for queues, until some time.
		allowed, allowedUntil time.Duration
		fails                 time.Duration
	}{
		"refused all along":                      {heldUntil: 10 * ms, fails: deadline},
		"held until the primary's watchdog acts": {heldUntil: 3 * s, fails: deadline},
		"held in a long queue":                   {heldUntil: 40 * s, fails: 40*s + deadline},
		"sent again before each refusal":         {heldUntil: 12 * s, sentEvery: 2 * s, fails: deadline},
		"held for ever":                          {heldUntil: time.Hour, fails: deadline + timing.LongestWait},
		"a slow answer just before the deadline": {heldUntil: 10 * ms, servedFrom: 12 * s, servedUntil: 14 * s, took: 3500 * ms, fails: deadline},
		"an instant of service":                  {heldUntil: 10 * ms, servedFrom: 12 * s, servedUntil: 12100 * ms, took: 10 * ms, fails: deadline},
		"steady service":                         {heldUntil: 10 * ms, servedUntil: 60 * s, took: 10 * ms, fails: 60*s + deadline},
		"a spell of service between two outages": {heldUntil: 10 * ms, servedFrom: 8 * s, servedUntil: 13 * s, took: 10 * ms, fails: deadline},
		"copies that meet, and stop again":       {heldUntil: 10 * ms, from: 9 * s, every: 8 * s, until: 8 * s, fails: deadline},
		"held while newer ones pass":             {heldUntil: time.Hour, servedUntil: time.Hour, took: s, waited: 20 * s, fails: deadline + timing.LongestWait},
		"held in a queue of minutes":             {heldUntil: time.Hour, servedFrom: 110 * s, servedUntil: 150 * s, took: s, waited: 140 * s, fails: 150*s + deadline},
		"its peer serves others promptly":        {heldUntil: 10 * ms, servedUntil: 60 * s, took: 10 * ms, ofAnotherFlow: true, fails: deadline},
		"its peer was held up once":              {heldUntil: 10 * ms, servedFrom: 10 * s, servedUntil: 12 * s, took: 4 * s, ofAnotherFlow: true, fails: deadline},
		"its peer was held up twice":             {heldUntil: 10 * ms, servedFrom: 10 * s, servedUntil: 14 * s, took: 2 * s, ofAnotherFlow: true, fails: deadline},
		"its peer is far behind":                 {heldUntil: 10 * ms, every: 5 * s, until: 60 * s, servedUntil: 60 * s, took: 5 * s, ofAnotherFlow: true, fails: 60*s + deadline},
		"disks that have hung":                   {heldUntil: s, every: s, fails: deadline},
		"slow disks that then hang":              {heldUntil: s, every: 10 * s, until: 60 * s, fails: 60*s + deadline},
		"slow disks that never come to it":       {heldUntil: s, every: 10 * s, until: time.Hour, fails: deadline + timing.LongestWait},
		"slow disks below level 7":               {heldUntil: s, every: 10 * s, until: 60 * s, alter: func(t *wire.Stall) { t.Primary = 0 }, fails: 60*s + deadline},
		"a primary that keeps being paused":      {heldUntil: s, every: 8 * s, until: 60 * s, alter: func(t *wire.Stall) { t.Ended = 0 }, fails: deadline},
		"slow disks whose primary changes":       {heldUntil: s, every: 10 * s, until: 60 * s, alter: func(t *wire.Stall) { t.Primary, t.Ended = t.Primary+cluster.NodeID(t.Ended), 0 }, afterWork: true, fails: 60*s + deadline},
		"one stuck primary after another":        {heldUntil: s, every: 8 * s, until: 60 * s, alter: func(t *wire.Stall) { t.Primary += cluster.NodeID(t.Ended) }, fails: deadline},
		"held while newer ones pass slowly":      {heldUntil: time.Hour, servedUntil: 10 * time.Minute, took: s, waited: 35 * s, fails: timing.LongestWait + 36*s},
		"a queue that has gone":                  {heldUntil: 10 * ms, allowed: 7 * s, allowedUntil: s, fails: deadline + 7*s},
		"a queue that stays":                     {heldUntil: 10 * ms, allowed: 7 * s, allowedUntil: time.Hour, fails: deadline + 7*s},
		"steady service, and a queue":            {heldUntil: 10 * ms, servedUntil: 60 * s, took: 10 * ms, allowed: 7 * s, allowedUntil: s, fails: 67*s + deadline},
	} {
		synctest.Test(t, func(t *testing.T) {
			ds, began := newDispatcher(nowhere{}).deadlines, time.Now()
			links := link.New(link.Config{})
			defer links.Close()
			p := &piece{terms: terms{}.lasting(began, deadline), flow: new(flow), to: hop{peer: links.Peer("s1", link.Main), kind: wire.KindIO}}
			p.lane = p.to.peer
			var age time.Duration
			for ; !ds.overdue(p, time.Now()); age = time.Since(began) {
				if age < c.allowedUntil {
					ds.allowances.note(time.Now(), c.allowed)
				} else {
					ds.allowances.note(time.Now(), 0)
				}
				if c.sentEvery > 0 {
					p.attempt = int(age / c.sentEvery)
				}
				if age >= c.heldUntil {
					p.to, p.refusedAt = hop{}, time.Now()
				}
				if age >= max(c.heldUntil, c.from) && c.every > 0 {
					worked := min(age.Truncate(c.every), c.until)
					told := wire.Stall{For: age - worked, Primary: 1, Ended: uint32(worked / c.every), AfterWork: c.afterWork}
					if c.alter != nil {
						c.alter(&told)
					}
					ds.refused(p, true, told.Append(nil, cluster.NewestLevel), time.Now())
				}
				if c.servedFrom < age && age <= c.servedUntil && age%c.took == 0 {
					other := &piece{terms: terms{began: began, deadline: p.deadline}, flow: p.flow}
					other.watch = watch{since: time.Now().Add(-c.waited), heldSince: time.Now().Add(-c.took)}
					if c.ofAnotherFlow {
						other.flow = new(flow)
					}
					ds.answered(other)
				}
				time.Sleep(reviewEvery)
			}
			if (age - c.fails).Abs() > 2*reviewEvery {
				t.Errorf("%s: the piece failed after %v, want %v", name, age, c.fails)
			}
		})
	}
}

func TestAForwardedPiecesWaitEarnsOthersNoMoreThanItsLength(t *testing.T) {
	ds, began := newDispatcher(nowhere{}).deadlines, time.Now()
	p := &piece{terms: terms{}.lasting(began, turnOf(ds.stallAfter)), flow: new(flow), source: forwarder}
	const held = 6 * time.Second
	ds.served(p, began, began.Add(held))
	if ds.works(p.flow, began.Add(2*held), usualDeadline) {
		t.Errorf("a wait of %v has put the deadline off by more", held)
	}
}
