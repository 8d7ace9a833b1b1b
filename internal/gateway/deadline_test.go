package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A piece waits, and is reviewed, while others of its flow or of its peer are answered.
func TestWhenAPieceFails(t *testing.T) {
	const deadline, s, ms = 15 * time.Second, time.Second, time.Millisecond
	for name, c := range map[string]struct {
		heldUntil time.Duration // by a peer that is heard from; it is then refused for good
		// Other pieces are answered one after another for a time, each after took.
		from, until, took time.Duration
		ofAnotherFlow     bool
		fails             time.Duration
	}{
		"refused all along":                      {heldUntil: 10 * ms, fails: deadline},
		"held until the primary's watchdog acts": {heldUntil: 3 * s, fails: deadline},
		"held in a long queue":                   {heldUntil: 40 * s, fails: 40*s + deadline},
		"held for ever":                          {heldUntil: time.Hour, fails: deadline + timing.LongestWait},
		"an instant of service":                  {heldUntil: 10 * ms, from: 12 * s, until: 12100 * ms, took: 10 * ms, fails: deadline},
		"a slow answer just before the deadline": {heldUntil: 10 * ms, from: 12 * s, until: 14 * s, took: 3500 * ms, fails: deadline},
		"steady service":                         {heldUntil: 10 * ms, until: 60 * s, took: 10 * ms, fails: 60*s + deadline},
		"its peer serves others promptly":        {heldUntil: 10 * ms, until: 60 * s, took: 10 * ms, ofAnotherFlow: true, fails: deadline},
		"its peer was held up once":              {heldUntil: 10 * ms, from: 10 * s, until: 12 * s, took: 4 * s, ofAnotherFlow: true, fails: deadline},
		"its peer was held up twice":             {heldUntil: 10 * ms, from: 10 * s, until: 14 * s, took: 2 * s, ofAnotherFlow: true, fails: deadline},
		"its peer is far behind":                 {heldUntil: 10 * ms, until: 60 * s, took: 5 * s, ofAnotherFlow: true, fails: 60*s + deadline},
	} {
		synctest.Test(t, func(t *testing.T) {
			ds, peer, began := newDispatcher(nowhere{}).deadlines, new(link.Peer), time.Now()
			p := &piece{began: began, deadline: began.Add(deadline), flow: new(flow), to: hop{peer: peer, kind: wire.KindIO}}
			var age time.Duration
			for ; !ds.overdue(p, time.Now()); age = time.Since(began) {
				if age >= c.heldUntil {
					p.to, p.refusedAt = hop{}, time.Now()
				}
				if c.from < age && age <= c.until && age%c.took == 0 {
					other := &piece{began: began, deadline: p.deadline, flow: p.flow, watch: watch{peer: peer, heldSince: time.Now().Add(-c.took)}}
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
