package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// fixedHop is a router whose servers never answer, so that a test can.
type fixedHop struct {
	nowhere
	to hop
}

func (f fixedHop) route(*piece) (hop, wire.Code) { return f.to, wire.OK }

func TestAPieceIsReusedOnlyIfNoReplyCanFollow(t *testing.T) {
	answer := func(x *exchange) { x.onPrimary(wire.OK, nil, buf.Buf{}) }
	data := func(x *exchange) { x.dataCame(wire.Sessions{}, preamble{}, nil, buf.Buf{}) }
	vouch := func(x *exchange) { x.confirmerReplied(0, wire.OK, nil) }
	hedge := func(x *exchange) { x.p.hedging.tries++ }
	resendAndAnswer := func(x *exchange) {
		x.d.recall(x.p)
		_ = x.d.place(x.p) // its router fails nothing
		x.d.answer(x.p, x.p.attempt, preamble{}, wire.OK, nil, buf.Buf{})
	}
	expire := func(x *exchange) {
		x.d.stopped = true
		x.d.review(true)
	}
	type steps []func(*exchange)
	for name, c := range map[string]struct {
		parallel, reused bool
		steps            steps
	}{
		"answered":                             {reused: true, steps: steps{answer}},
		"data, then confirmation":              {parallel: true, reused: true, steps: steps{data, vouch}},
		"confirmation, then data":              {parallel: true, reused: true, steps: steps{vouch, data}},
		"confirmed by the primary after all":   {parallel: true, steps: steps{answer}},
		"hedged":                               {steps: steps{hedge, answer}},
		"hedged, then confirmed":               {parallel: true, steps: steps{hedge, data, vouch}},
		"answered at its second attempt":       {steps: steps{resendAndAnswer}},
		"answered again for its first attempt": {steps: steps{resendAndAnswer, answer}},
		"answered after it has failed":         {steps: steps{expire, answer}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g1 := cluster.Identity{Name: "g1", Role: cluster.Gateway}
				node := link.New(link.Config{Self: g1, Network: simnet.New(1).Host("g1"), Security: simnet.Security{Identity: g1}})
				defer node.Close()
				to := hop{peer: node.Peer("s1", link.Main), kind: wire.KindIO}
				if c.parallel {
					to.confirmers[0] = node.Peer("s2", link.Main)
				}
				p, ends := sparePiece(), 0
				p.io, p.began = wire.IO{Op: wire.Read, Length: 512}, time.Now()
				p.done = func(wire.Code, []byte, buf.Buf) { ends++ }
				newDispatcher(fixedHop{to: to}).submit(p)
				for _, step := range c.steps {
					step(&p.reusable.first)
				}
				if reused := p.done == nil; reused != c.reused || ends != 1 {
					t.Errorf("it ended %d times; reused: %v", ends, reused)
				}
			})
		})
	}
}
