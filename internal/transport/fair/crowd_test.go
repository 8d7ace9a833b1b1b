package fair_test

import (
	"testing"

	"causeway/internal/transport/fair"
)

// queueReads gives each of some new clients a deep queue of small reads, to a unit of its own.
func (r *rig) queueReads(clients, each int) {
	for i := range clients {
		c := new(fair.Client[int])
		for n := range int64(each) {
			c.Begin(r.now, fair.Block)
			r.Add(c, uint64(i), fair.Work[int]{Of: i, Offset: n * 2 * fair.Block, Length: fair.Block, Since: r.now})
		}
	}
}

func TestEveryLineOfACrowdGetsTurns(t *testing.T) {
	const clients = 200
	r, served := newRig(), map[int]bool{}
	r.queueReads(clients, 2000)
	for range 5 * clients {
		r.pump()
		served[r.out[0].Of] = true
		r.answer(0, fair.Answer{Trip: fair.Trip{Sent: ms}})
	}
	if len(served) != clients {
		t.Errorf("only %d of %d clients were served", len(served), clients)
	}
}

func TestALightClientPassesACrowd(t *testing.T) {
	r := newRig()
	r.queueReads(200, 2000)
	r.pump()
	light := new(fair.Client[int])
	light.Begin(r.now, fair.Block)
	r.Add(light, 0, fair.Work[int]{Of: -1, Length: fair.Block, Since: r.now})
	if left := r.pump(); len(left) != 1 || left[0].Of != -1 {
		t.Errorf("%d pieces left, and not its read alone", len(left))
	}
}

func TestThousandsOfStalledLinesEachSendAFewPieces(t *testing.T) {
	const clients = 2000
	r, sent := newRig(), map[int]bool{}
	r.queueReads(clients, 300)
	for range 100 {
		for _, p := range r.pump() {
			sent[p.Of] = true
		}
		r.tick()
	}
	if len(sent) != clients || len(r.out) > 16*clients {
		t.Errorf("%d of %d lines have sent %d pieces", len(sent), clients, len(r.out))
	}
}
